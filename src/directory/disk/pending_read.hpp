#pragma once

#include <atomic>

#include "base/time.hpp"

namespace cedarline::directory {

/// Spans one read from the disk, so that another thread can tell whether it hangs. Lock-free.
class PendingRead {
 public:
  PendingRead();
  PendingRead(const PendingRead&) = delete;
  PendingRead& operator=(const PendingRead&) = delete;
  ~PendingRead();

 private:
  /// Null if all slots were taken. The reads in them then stand for this one.
  std::atomic<TimePoint>* start_time_ = nullptr;
};

/// Returns for how long the oldest PendingRead of the process has existed, or 0.
Duration get_read_wait_duration();

}  // namespace cedarline::directory
