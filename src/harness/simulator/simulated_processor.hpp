#pragma once

#include <deque>

#include "harness/workload/host.hpp"

namespace cedarline::harness {

/// The CPU and the socket queue of one host.
class SimulatedProcessor {
 public:
  /// `core_share` is the host's speed relative to one core of the measured machine.
  explicit SimulatedProcessor(double core_share) : core_share_(core_share) {}

  /// Drops the packet if the socket queue is full.
  void enqueue_packet(TimePoint now, const Endpoint& source, ByteView datagram);
  void charge_sent_datagram();

  /// If the CPU is free, runs the due timers of `host` and gives it the next packet.
  void run_host(TimePoint now, Host& host);
  TimePoint poll_timeout(const Host& host) const;

 private:
  struct QueuedPacket {
    TimePoint arrival_time;
    Endpoint source;
    Bytes datagram;
  };

  double core_share_;
  std::deque<QueuedPacket> socket_queue_;
  TimePoint idle_time_ = TimePoint::min();
  /// CPU time at full speed that has not yet advanced idle_time_.
  Duration charged_time_{};
};

}  // namespace cedarline::harness
