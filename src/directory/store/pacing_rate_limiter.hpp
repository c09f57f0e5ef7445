#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>

#include <rocksdb/rate_limiter.h>

#include "base/time.hpp"

namespace cedarline::directory {

/// RocksDB's own limiter waits for a time of the wall clock, so a backward step stalls its callers.
/// Requests of a priority above IO_LOW do not wait for the others. Thread-safe.
class PacingRateLimiter final : public rocksdb::RateLimiter {
 public:
  /// Nothing waits once a stop is requested.
  PacingRateLimiter(std::int64_t bytes_per_second, Duration burst_duration, Mode mode,
                    std::stop_token stop_token = {});

  using RateLimiter::Request;
  void Request(std::int64_t size, rocksdb::Env::IOPriority priority) override;
  void SetBytesPerSecond(std::int64_t bytes_per_second) override;
  std::int64_t GetBytesPerSecond() const override { return bytes_per_second_; }
  std::int64_t GetSingleBurstBytes() const override;
  /// No statistics are kept.
  std::int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority) const override { return 0; }
  std::int64_t GetTotalRequests(rocksdb::Env::IOPriority) const override { return 0; }

 private:
  std::atomic<std::int64_t> bytes_per_second_;
  const Duration burst_duration_;
  const std::stop_token stop_token_;

  std::mutex mutex_;
  /// Until when the earlier requests use up the rate: all of them, and those of high priority.
  TimePoint busy_time_;
  TimePoint high_priority_busy_time_;
};

}  // namespace cedarline::directory
