#pragma once

#include <deque>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "link/port.hpp"

namespace cedarline::link {

/// Describes the datagrams that wait in the UDP socket of a peer that is short of CPU time. Without
/// it, that wait causes retransmissions in both directions, which lengthen it
/// (journal/decisions/queue-collapse.md).
class SocketBacklog {
 public:
  /// No retransmission timeout is shorter, so a shorter wait is no backlog.
  static constexpr Duration delay_min = 30ms;

  /// `delay` is how long the next datagram has waited. Datagrams are read in order of arrival.
  void add_sample(TimePoint now, Duration delay) {
    arrival_time_ = now - delay;
    expiry_ = now + std::min(delay, sample_lifetime_max);
    while (!handled_times_.empty() && handled_times_.front().first <= arrival_time_) {
      handled_requests_.erase(handled_times_.front().second);
      handled_times_.pop_front();
    }
  }

  /// Returns the time up to which the datagrams that have arrived have also been read.
  TimePoint get_read_time(TimePoint now) const { return now < expiry_ ? arrival_time_ : now; }

  /// For the datagram of the last sample. Returns false if an earlier copy of its request was
  /// handled while it waited. If that response is lost, a later copy passes.
  bool try_add_request(TimePoint now, const RequestHandle& request) {
    const RequestKey key{request.link, request.request_id};
    if (now >= expiry_) {
      return true;
    }
    if (!handled_requests_.insert(key).second) {
      return false;
    }
    handled_times_.emplace_back(now, key);
    return true;
  }

 private:
  using RequestKey = std::pair<LinkId, std::uint32_t>;

  /// After this time without a datagram, the socket is empty.
  static constexpr Duration sample_lifetime_max = 200ms;

  TimePoint arrival_time_;
  TimePoint expiry_ = TimePoint::min();
  /// Both hold the requests that were handled after `arrival_time_`, so the socket's buffer bounds
  /// their size.
  std::deque<std::pair<TimePoint, RequestKey>> handled_times_;
  absl::flat_hash_set<RequestKey> handled_requests_;
};

}  // namespace cedarline::link
