#include "directory/store/pacing_rate_limiter.hpp"

#include <cmath>

#include "runtime/clock.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {

PacingRateLimiter::PacingRateLimiter(std::int64_t bytes_per_second, Duration burst_duration,
                                     Mode mode, std::stop_token stop_token)
    : RateLimiter(mode),
      bytes_per_second_(bytes_per_second),
      burst_duration_(burst_duration),
      stop_token_(std::move(stop_token)) {}

void PacingRateLimiter::Request(std::int64_t size, rocksdb::Env::IOPriority priority) {
  const Duration cost =
      from_seconds(static_cast<double>(size) / static_cast<double>(bytes_per_second_));
  const TimePoint now = runtime::read_boot_clock();
  const auto reserve_time = [&](TimePoint& busy_time) {
    return busy_time = std::max(busy_time, now - burst_duration_) + cost;
  };
  std::unique_lock lock(mutex_);
  TimePoint end_time = reserve_time(busy_time_);
  if (priority != rocksdb::Env::IO_LOW) {
    end_time = reserve_time(high_priority_busy_time_);
  }
  lock.unlock();
  if (end_time > now) {
    runtime::sleep_unless_stopped(stop_token_, end_time - now);
  }
}

void PacingRateLimiter::SetBytesPerSecond(std::int64_t bytes_per_second) {
  bytes_per_second_ = bytes_per_second;
}

std::int64_t PacingRateLimiter::GetSingleBurstBytes() const {
  return std::llround(static_cast<double>(bytes_per_second_) * to_seconds(burst_duration_));
}

}  // namespace cedarline::directory
