#include "protocol/presence/record_pool.hpp"

namespace cedarline::presence {

SharedRecord RecordPool::intern_record(const Record& record) {
  const std::uint64_t hash =
      hash_integers(record.get_user(), record.version.epoch, record.version.revision);
  Shard& shard = shards_[hash % shard_count];
  const std::scoped_lock lock(shard.mutex);
  if (shard.records.size() >= shard.sweep_size) {
    absl::erase_if(shard.records, [](const auto& entry) { return entry.second.use_count() == 1; });
    shard.sweep_size = shard.records.size() * 5 / 4 + 1;
  }
  SharedRecord& interned = shard.records[hash];
  if (!interned || *interned != record) {
    interned = std::make_shared<const Record>(record);
  }
  return interned;
}

SharedRecord share_record(RecordPool* pool, const Record& record) {
  return pool != nullptr ? pool->intern_record(record) : std::make_shared<const Record>(record);
}

}  // namespace cedarline::presence
