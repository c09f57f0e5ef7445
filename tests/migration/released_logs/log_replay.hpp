// Applies a recorded log to a store in memory. It compiles in the tree of each release since 0.2.
#pragma once

#include <filesystem>
#include <fstream>
#include <iterator>
#include <optional>
#include <vector>

#include "directory/core/replicated_state.hpp"
#include "directory/store/state_digest.hpp"
#include "support/memory_key_value_store.hpp"
#include "wire/codec.hpp"

namespace cedarline::test {

/// Each record of the file is a 32-bit size and that many bytes.
inline std::vector<Bytes> read_recorded_log(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const Bytes contents(std::istreambuf_iterator<char>(file), {});
  std::vector<Bytes> entries;
  for (wire::Reader reader(contents); reader.get_remaining_size() > 0 && reader.is_valid();) {
    entries.push_back(to_bytes(reader.read_bytes(reader.read<std::uint32_t>())));
  }
  return entries;
}

class LogReplay {
 public:
  LogReplay() { restart_replica(); }

  /// An `entry` of four bytes is the history number of a loss marker.
  void apply_entry(ByteView entry) {
    const directory::Revision revision{++entry_count_};
    if (entry.size() == sizeof(std::uint32_t)) {
      directory::raise_epoch_floor(store_, wire::Reader(entry).read<std::uint32_t>());
      directory::raise_version_offset(store_);
      restart_replica();
    } else {
      state_->apply_entry({}, revision, entry);
      state_->take_takeovers();
    }
    store_.commit_revision(revision);
  }

  void restart_replica() { state_.emplace(TimePoint{}, store_, 0, 3); }

  /// Returns what replicas compare.
  std::uint64_t compute_digest() const {
    std::uint64_t digest = 0;
    for (const auto& [key, value] : store_.values) {
      if (directory::is_replicated_key(key)) {
        digest += directory::hash_stored_pair(key, as_string_view(value));
      }
    }
    return digest;
  }

  const directory::ReplicatedState& get_state() const { return *state_; }

 private:
  MemoryKeyValueStore store_;
  std::optional<directory::ReplicatedState> state_;
  std::uint64_t entry_count_ = 0;
};

}  // namespace cedarline::test
