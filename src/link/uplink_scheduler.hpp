#pragma once

#include <array>
#include <deque>

#include "base/lazy.hpp"
#include "base/node.hpp"

namespace cedarline::link {

/// Paces everything that an eligible peer sends to just under its uplink's rate. The queue then
/// forms here, where it is ordered by traffic class and bounded by age, and not in the router,
/// where it would delay audio and make every timer retransmit.
class UplinkScheduler final : public Transport {
 public:
  /// A datagram that has waited longer is dropped: its sender is about to repeat it.
  static constexpr Duration queue_delay_max = 200ms;

  /// `uplink_kbps` outlives the scheduler.
  UplinkScheduler(Transport& transport, const std::uint32_t& uplink_kbps)
      : transport_(transport), uplink_kbps_(uplink_kbps) {}

  /// Sends the queued datagrams that are due. Call before each input of the peer.
  void advance_time(TimePoint now);
  TimePoint poll_timeout() const;

  /// Sends at once, at the expense of the queued classes.
  void send(const Endpoint& destination, ByteView datagram) override;
  void send_in_class(const Endpoint& destination, ByteView datagram,
                     TrafficClass traffic_class) override;

  /// Sets the rate that is set aside for TrafficClass::relayed_audio.
  void set_reserved_kbps(double kbps) { reserved_kbps_ = kbps; }
  bool has_backlog(TrafficClass traffic_class) const;

 private:
  struct Datagram {
    Endpoint destination;
    TimePoint expiry;
    Bytes bytes;
  };
  struct Queue {
    double weight = 0;
    /// The bytes sent over the weight. The backlogged queue with the lowest value sends next.
    double virtual_time = 0;
    Lazy<std::deque<Datagram>> datagrams;
  };

  Transport& transport_;
  const std::uint32_t& uplink_kbps_;
  double reserved_kbps_ = 0;
  TimePoint now_;
  /// When the uplink will have transmitted everything sent so far.
  TimePoint idle_time_ = TimePoint::min();
  /// Of the queue that sent last.
  double virtual_time_ = 0;
  std::size_t queued_count_ = 0;
  /// Indexed by TrafficClass. Strict priority would let a flood of signals end every attachment.
  std::array<Queue, 3> queues_{{{.weight = 4}, {.weight = 3}, {.weight = 3}}};
};

}  // namespace cedarline::link
