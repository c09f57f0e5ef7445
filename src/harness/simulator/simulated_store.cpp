#include "harness/simulator/simulated_store.hpp"

#include <utility>

#include "base/ids.hpp"

namespace cedarline::harness {
namespace {

constexpr std::uint64_t revisions_per_checkpoint = 500;

}  // namespace

std::optional<Bytes> SimulatedStore::get_value(ByteView key) {
  const auto entry = writes_.find(std::string(as_string_view(key)));
  return entry == writes_.end() ? get_imported_value_(key) : entry->second;
}

void SimulatedStore::write_value(ByteView key, std::optional<Bytes> value) {
  const auto [entry, is_new] = writes_.try_emplace(std::string(as_string_view(key)));
  undo_log_.push_back({entry->first, !is_new, std::exchange(entry->second, std::move(value))});
  if (!entry->second && !get_imported_value_(key)) {
    writes_.erase(entry);
  }
}

void SimulatedStore::scan_prefix(ByteView prefix, const Visitor& visitor) {
  const std::string prefix_text(as_string_view(prefix));
  for (auto entry = writes_.lower_bound(prefix_text);
       entry != writes_.end() && entry->first.starts_with(prefix_text); ++entry) {
    if (entry->second) {
      visitor(as_byte_view(entry->first), *entry->second);
    }
  }
}

void SimulatedStore::commit_revision(directory::Revision revision) {
  revision_ = revision;
  if (to_underlying(revision_) >= to_underlying(checkpoint_revision_) + revisions_per_checkpoint) {
    checkpoint_revision_ = revision_;
    undo_log_.clear();
  }
}

void SimulatedStore::revert_to_checkpoint() {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    UndoEntry& entry = undo_log_.back();
    if (entry.was_written) {
      writes_[entry.key] = std::move(entry.value);
    } else {
      writes_.erase(entry.key);
    }
  }
  revision_ = checkpoint_revision_;
}

}  // namespace cedarline::harness
