#pragma once

#include <deque>

#include "link/port.hpp"
#include "supernode/host/client_table.hpp"

namespace cedarline::supernode {

/// Sends a primary client the heartbeats that fill the interval until its next keepalive. They show
/// it that this supernode lives, with half the datagrams of pings. Each keepalive draws a fixed
/// number, so a client that has stopped is sent none for long.
class HeartbeatSender {
 public:
  HeartbeatSender(link::Port& port, const ClientTable& clients) : port_(port), clients_(clients) {}

  /// Call it for each request of a client.
  void record_request(TimePoint now) { request_time_ = now; }
  /// Starts the heartbeats of `entry`, which has just been renewed. Its next renewal ends them.
  void start_heartbeats(TimePoint now, const ClientTable::Entry& entry);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return queue_.empty() ? no_deadline : queue_.front().time; }

 private:
  struct Heartbeat {
    TimePoint time;
    UserId user{};
    /// That of the client's entry, which each renewal changes.
    TimePoint expiry;
    int remaining_count = 0;
  };

  void schedule_heartbeat(TimePoint now, Heartbeat heartbeat);
  bool is_receiving(TimePoint now) const;

  link::Port& port_;
  const ClientTable& clients_;
  /// In the order of their times.
  std::deque<Heartbeat> queue_;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
