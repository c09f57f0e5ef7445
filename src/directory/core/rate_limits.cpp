#include "directory/core/rate_limits.hpp"

#include <cmath>

#include "base/random.hpp"

namespace cedarline::directory {
namespace {

constexpr std::size_t sweep_threshold_min = 1024;
constexpr double concurrent_caller_count_max = 256;

}  // namespace

RateLimiter& KeyedRateLimiter::get_bucket(TimePoint now, std::uint64_t key) {
  if (buckets_.size() >= sweep_threshold_) {
    absl::erase_if(buckets_, [&](const auto& entry) { return entry.second.is_full(now); });
    sweep_threshold_ = std::max({2 * buckets_.size(), sweep_threshold_ / 2, sweep_threshold_min});
    buckets_.rehash(0);
  }
  return buckets_[key];
}

bool KeyedRateLimiter::try_consume(TimePoint now, std::uint64_t key) {
  const std::scoped_lock lock(mutex_);
  return get_bucket(now, key).try_consume(now, rate_);
}

void KeyedRateLimiter::consume_units(TimePoint now, std::uint64_t key, double units) {
  const std::scoped_lock lock(mutex_);
  get_bucket(now, key).try_consume(
      now,
      {rate_.units_per_second, rate_.burst_units + concurrent_caller_count_max * std::abs(units)},
      units);
}

bool KeyedRateLimiter::is_exhausted(TimePoint now, std::uint64_t key) const {
  const std::scoped_lock lock(mutex_);
  const auto match = buckets_.find(key);
  return match != buckets_.end() && !RateLimiter(match->second).try_consume(now, rate_);
}

std::optional<Duration> GuessLimiter::find_retry_after(TimePoint now, UserId user,
                                                       std::uint32_t ip) const {
  if (per_account_and_source_.is_exhausted(now, hash_integers(user, ip))) {
    return per_account_and_source_.get_refill_interval();
  }
  if (per_account_.is_exhausted(now, to_underlying(user)) &&
      !known_sources_.contains_source(user, ip)) {
    return per_account_.get_refill_interval();
  }
  if (per_account_and_exhausted_source_.is_exhausted(now, hash_integers(user, ip))) {
    return per_account_and_exhausted_source_.get_refill_interval();
  }
  return std::nullopt;
}

void GuessLimiter::count_wrong_guess(TimePoint now, UserId user, std::uint32_t ip) {
  per_account_and_source_.consume_units(now, hash_integers(user, ip));
  per_account_.consume_units(now, to_underlying(user));
  if (!per_source_.try_consume(now, ip)) {
    per_account_and_exhausted_source_.consume_units(now, hash_integers(user, ip));
  }
}

}  // namespace cedarline::directory
