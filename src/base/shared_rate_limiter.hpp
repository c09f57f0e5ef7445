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
  /// `sender` identifies an account or an IP address. The accounts at one nonzero `ip` together get
  /// the reserve at half of the rate.
  bool try_consume(TimePoint now, const Rate& rate, std::uint64_t sender, double units = 1,
                   std::uint32_t ip = 0) {
    if (total_.try_consume(now, {rate.units_per_second, 0.75 * rate.burst_units}, units)) {
      return true;
    }
    const auto try_consume_share = [&](Shares& shares, std::uint64_t key, double rate_divisor) {
      return shares.get_mutable()[mix_bits(key) % shares->size()].try_consume(
          now, {rate.units_per_second / rate_divisor, rate.burst_units / 8}, units);
    };
    return try_consume_share(shares_, sender, 8) &&
           (ip == 0 || try_consume_share(ip_shares_, ip, 2)) &&
           total_.try_consume(now, rate, units);
  }

 private:
  /// Indexed by a hash of the sender.
  using Shares = Lazy<std::array<RateLimiter, 256>>;

  RateLimiter total_;
  Shares shares_;
  Shares ip_shares_;
};

}  // namespace cedarline
