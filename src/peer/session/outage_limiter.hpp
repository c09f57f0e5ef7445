#pragma once

#include <algorithm>

#include "base/rate_limiter.hpp"
#include "overlay/component.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {

/// Bounds what a whole network sends to a directory that its supernodes find silent. The cause may
/// be the clients' own packets: replicas whose links are full lose their quorum, and admission
/// never sees that load. Unlike RetransmissionBudget, it also covers first transmissions.
class OutageLimiter {
 public:
  static constexpr double network_datagrams_per_second = 10'000;
  /// One request on urgent_schedule, for a device that reaches a directory that its supernode does
  /// not.
  static constexpr double burst_datagrams = 8;
  /// Bounds the effect of a false count of supernodes.
  static constexpr Duration interval_max = 4min;
  /// A connection costs a replica several packets, and the kernel repeats each SYN.
  static constexpr Rate tcp_fallback_rate{.units_per_second = 1.0 / 120, .burst_units = 2};

  void set_route(const overlay::NoticeRoute& route) { route_ = route; }
  overlay::NoticeRoute::State get_route_state() const { return route_.state; }

  bool try_consume_datagram(TimePoint now) {
    const std::uint64_t client_count = std::max<std::uint64_t>(
        attachment::estimate_client_count(route_.supernode_count, route_.primary_client_count), 1);
    const double rate = std::max(network_datagrams_per_second / static_cast<double>(client_count),
                                 1 / to_seconds(interval_max));
    return !is_active() || datagram_limiter_.try_consume(now, {rate, burst_datagrams});
  }

  /// For a datagram over TCP from a device that prefers UDP.
  bool try_consume_tcp_fallback(TimePoint now) {
    return !is_active() || tcp_limiter_.try_consume(now, tcp_fallback_rate);
  }

  void refill() { datagram_limiter_ = tcp_limiter_ = {}; }

 private:
  bool is_active() const { return route_.state == overlay::NoticeRoute::State::directory_silent; }

  overlay::NoticeRoute route_;
  RateLimiter datagram_limiter_;
  RateLimiter tcp_limiter_;
};

}  // namespace cedarline::peer
