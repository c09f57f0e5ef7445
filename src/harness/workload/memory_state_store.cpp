#include "harness/workload/memory_state_store.hpp"

#include <numeric>
#include <utility>

namespace cedarline::harness {
namespace {

/// Replacing a small record copies all small ones.
constexpr std::size_t small_record_size_max = 8192;

}  // namespace

using overlay::StateKey;

std::size_t MemoryStateStore::get_offset(StateKey key) const {
  return std::accumulate(sizes_.begin(), sizes_.begin() + to_underlying(key), std::size_t{0});
}

std::optional<Bytes> MemoryStateStore::load_record(StateKey key) {
  if (key == StateKey::contacts && contacts_) {
    return contacts_->encode_record();
  }
  if (!is_stored_[to_underlying(key)]) {
    return std::nullopt;
  }
  if (const auto entry = large_records_->find(key); entry != large_records_->end()) {
    return entry->second;
  }
  return to_bytes(ByteView(records_).subspan(get_offset(key), sizes_[to_underlying(key)]));
}

bool MemoryStateStore::store_record(StateKey key, ByteView record) {
  if (key == StateKey::contacts) {
    contacts_.reset();
  }
  if (record.size() > small_record_size_max) {
    large_records_.get_mutable()[key] = to_bytes(std::exchange(record, {}));
  } else if (large_records_->contains(key)) {
    large_records_.get_mutable().erase(key);
  }
  const ByteView prefix = ByteView(records_).first(get_offset(key));
  const ByteView suffix = ByteView(records_).subspan(prefix.size() + sizes_[to_underlying(key)]);
  Bytes records;
  records.reserve(prefix.size() + record.size() + suffix.size());
  for (const ByteView part : {prefix, record, suffix}) {
    records.insert(records.end(), part.begin(), part.end());
  }
  records_ = std::move(records);
  sizes_[to_underlying(key)] = record.size();
  is_stored_[to_underlying(key)] = true;
  return true;
}

bool MemoryStateStore::store_shared_record(
    StateKey key, const std::shared_ptr<const overlay::EncodableRecord>& record) {
  if (key != StateKey::contacts) {
    return StateStore::store_shared_record(key, record);
  }
  contacts_ = record;
  return true;
}

}  // namespace cedarline::harness
