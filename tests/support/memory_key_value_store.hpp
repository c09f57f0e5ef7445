#pragma once

#include <atomic>
#include <map>
#include <string>

#include "base/check.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::test {

/// A copy made between two inputs of the directory is a checkpoint.
class MemoryKeyValueStore final : public directory::KeyValueStore {
 public:
  std::optional<Bytes> get_value(ByteView key) override {
    ++std::atomic_ref(read_count);
    const auto match = values.find(std::string(as_string_view(key)));
    return match == values.end() ? std::nullopt : std::optional(match->second);
  }
  void put_value(ByteView key, ByteView value) override {
    values[std::string(as_string_view(key))] = to_bytes(value);
  }
  void erase_value(ByteView key) override { values.erase(std::string(as_string_view(key))); }

  void scan_prefix(ByteView prefix, const Visitor& visitor) override {
    for (const auto& [key, value] : values) {
      if (key.starts_with(as_string_view(prefix))) {
        visitor(as_byte_view(key), value);
      }
    }
  }

  void commit_revision(directory::Revision new_revision) override {
    CEDARLINE_CHECK(new_revision > revision);
    revision = new_revision;
  }
  directory::Revision get_revision() const override { return revision; }

  std::map<std::string, Bytes> values;
  directory::Revision revision{};
  std::size_t read_count = 0;
};

}  // namespace cedarline::test
