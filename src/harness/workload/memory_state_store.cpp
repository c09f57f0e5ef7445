#include "harness/workload/memory_state_store.hpp"

#include <numeric>

#include "base/check.hpp"

namespace cedarline::harness {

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
  return to_bytes(ByteView(records_).subspan(get_offset(key), sizes_[to_underlying(key)]));
}

bool MemoryStateStore::store_record(StateKey key, ByteView record) {
  if (key == StateKey::contacts) {
    contacts_.reset();
  }
  CEDARLINE_CHECK(record.size() <= UINT16_MAX);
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
