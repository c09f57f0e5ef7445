#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "protocol/presence/record.hpp"

namespace cedarline::presence {

using SharedRecord = std::shared_ptr<const Record>;

/// Interns records, so that the supernodes of one process store equal records once. A caller gets
/// back only the value that it supplied, so no information passes between callers. Thread-safe.
class RecordPool {
 public:
  SharedRecord intern_record(const Record& record);

 private:
  /// Enough that two of 256 threads rarely need the same mutex.
  static constexpr std::size_t shard_count = 1024;

  struct alignas(64) Shard {
    std::mutex mutex;
    /// By the hash of the user and the version.
    absl::flat_hash_map<std::uint64_t, SharedRecord> records;
    /// At this size, the records that only the pool holds are erased.
    std::size_t sweep_size = 0;
  };

  std::vector<Shard> shards_ = std::vector<Shard>(shard_count);
};

/// Returns an immutable copy of `record`, interned in `pool` unless that is null.
SharedRecord share_record(RecordPool* pool, const Record& record);

}  // namespace cedarline::presence
