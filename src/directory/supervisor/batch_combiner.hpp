#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "directory/rpc/control.pb.h"

namespace cedarline::directory {

/// Concatenates the batches that the replicas propose at one tick, because the log's cost is per
/// entry (journal/decisions/log-cost.md). An entry gets at most one batch of each replica.
/// Thread-safe.
class BatchCombiner {
 public:
  /// `append_entry` must not block.
  BatchCombiner(std::size_t replica_count, std::function<void(ByteView)> append_entry);

  /// The batch waits for those of the replicas that have lately sent one, up to a third of its
  /// interval. That covers the difference between their log clocks, and a late timer. A batch whose
  /// replica_index is out of range is dropped.
  void add_batch(const rpc::ScheduledBatch& batch);

 private:
  struct Source {
    Duration next_tick = Duration::max();
    bool is_in_entry = false;
  };

  void flush_entry();
  void flush_late_entries(const std::stop_token& stop_token);

  const std::function<void(ByteView)> append_entry_;
  std::mutex mutex_;
  std::condition_variable_any entry_opened_;
  std::vector<Source> sources_;
  std::string entry_;
  TimePoint deadline_;
  std::jthread thread_;
};

}  // namespace cedarline::directory
