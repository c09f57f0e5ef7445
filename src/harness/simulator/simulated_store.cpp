#include "harness/simulator/simulated_store.hpp"

#include <mutex>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/check.hpp"
#include "base/ids.hpp"
#include "directory/core/account_import.hpp"

namespace cedarline::harness {
namespace {

constexpr std::uint64_t revisions_per_checkpoint = 500;

Bytes copy_bytes(const absl::Cord& value) {
  Bytes bytes;
  bytes.reserve(value.size());
  for (const absl::string_view chunk : value.Chunks()) {
    bytes.insert(bytes.end(), chunk.begin(), chunk.end());
  }
  return bytes;
}

}  // namespace

/// The latest value of each key in any copy of the store. Replicas apply an entry at about the same
/// time, so all but the first find its values here.
class SimulatedStore::ValuePool {
 public:
  absl::Cord share_value(const PaddedKey& key, ByteView value) {
    const absl::string_view text(reinterpret_cast<const char*>(value.data()), value.size());
    const std::scoped_lock lock(mutex_);
    // A Cord holds a short value inline.
    if (value.size() < sizeof(absl::Cord)) {
      values_.erase(key);
      return absl::Cord(text);
    }
    absl::Cord& shared_value = values_[key];
    if (shared_value != text) {
      shared_value = absl::Cord(text);
    }
    return shared_value;
  }

 private:
  std::mutex mutex_;
  absl::flat_hash_map<PaddedKey, absl::Cord> values_;
};

SimulatedStore::SimulatedStore(ImportedValueSource get_imported_value,
                               std::shared_ptr<SummaryIndex> imported_summaries)
    : get_imported_value_(std::move(get_imported_value)),
      imported_summaries_(std::move(imported_summaries)),
      value_pool_(std::make_shared<ValuePool>()) {}

SimulatedStore::PaddedKey SimulatedStore::pad_key(ByteView key) {
  PaddedKey padded_key{};
  CEDARLINE_CHECK(key.size() < padded_key.size());
  std::ranges::copy(key, padded_key.begin());
  padded_key.back() = key.size();
  return padded_key;
}

std::optional<Bytes> SimulatedStore::get_value(ByteView key) {
  ++read_counts_.value_count;
  const auto entry = writes_.find(pad_key(key));
  if (entry == writes_.end()) {
    return get_imported_value_(key);
  }
  return entry->second.empty() ? std::nullopt : std::optional(copy_bytes(entry->second));
}

void SimulatedStore::fill_summaries(UserId reader, std::span<directory::ListPage::Entry> entries) {
  imported_summaries_->fill_summaries(reader, entries);
  for (auto& [user, summary] : entries) {
    if (written_accounts_.contains(user)) {
      summary.reset();
    }
    read_counts_.summary_count += summary ? 1 : 0;
  }
}

void SimulatedStore::put_value(ByteView key, ByteView value) {
  CEDARLINE_CHECK(!value.empty());
  write_value(key, value);
}

void SimulatedStore::write_value(ByteView key, ByteView value) {
  if (const std::optional<UserId> user = directory::parse_account_key(key)) {
    written_accounts_.insert(*user);
  }
  const auto [entry, is_new] = writes_.try_emplace(pad_key(key));
  undo_log_.push_back({entry->first, is_new ? std::nullopt : std::optional(entry->second)});
  entry->second = value_pool_->share_value(entry->first, value);
  if (value.empty() && !get_imported_value_(key)) {
    writes_.erase(entry);
  }
}

void SimulatedStore::scan_prefix(ByteView prefix, const Visitor& visitor) {
  for (auto entry = writes_.lower_bound(pad_key(prefix)); entry != writes_.end(); ++entry) {
    const ByteView key = ByteView(entry->first).first(entry->first.back());
    if (!as_string_view(key).starts_with(as_string_view(prefix))) {
      return;
    }
    if (!entry->second.empty()) {
      visitor(key, copy_bytes(entry->second));
    }
  }
}

void SimulatedStore::commit_revision(directory::Revision revision) {
  revision_ = revision;
  if (to_underlying(revision_) >= to_underlying(checkpoint_revision_) + revisions_per_checkpoint) {
    write_checkpoint();
  }
}

void SimulatedStore::write_checkpoint() {
  checkpoint_revision_ = revision_;
  undo_log_.clear();
}

void SimulatedStore::revert_to_checkpoint() {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    UndoEntry& entry = undo_log_.back();
    if (entry.value) {
      writes_[entry.key] = std::move(*entry.value);
    } else {
      writes_.erase(entry.key);
    }
  }
  revision_ = checkpoint_revision_;
}

}  // namespace cedarline::harness
