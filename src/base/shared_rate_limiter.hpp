#pragma once

#include <array>

#include "base/lazy.hpp"
#include "base/random.hpp"
#include "base/rate_limiter.hpp"

namespace cedarline {

/// A token bucket for many senders, none of which can empty it. The last quarter of the burst is
/// reserved for senders that take at most an eighth of the rate.
class SharedRateLimiter {
 public:
  /// `sender` identifies an account or an IP address.
  bool try_consume(TimePoint now, const Rate& rate, std::uint64_t sender, double units = 1) {
    if (total_.try_consume(now, {rate.units_per_second, 0.75 * rate.burst_units}, units)) {
      return true;
    }
    RateLimiter& share = shares_.get_mutable()[mix_bits(sender) % shares_->size()];
    return share.try_consume(now, {rate.units_per_second / 8, rate.burst_units / 8}, units) &&
           total_.try_consume(now, rate, units);
  }

 private:
  RateLimiter total_;
  /// Indexed by a hash of the sender.
  Lazy<std::array<RateLimiter, 256>> shares_;
};

}  // namespace cedarline
