#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "base/lazy.hpp"
#include "base/node.hpp"
#include "base/rate_limiter.hpp"

namespace cedarline::link {

inline constexpr std::size_t udp_header_size = 28;

/// Averages over the last few seconds.
struct SentRates {
  double total_kbps = 0;
  /// TrafficClass::relay_setup, call_setup and attachment.
  double signalling_kbps = 0;
  double presence_kbps = 0;
};

/// Paces everything that a supernode sends to just under its uplink's rate. The queue then
/// forms here, where it is ordered by traffic class and bounded by age, and not in the router,
/// where it would delay audio and make every timer retransmit.
class UplinkScheduler final : public Transport {
 public:
  using SendObserver = std::function<void(TimePoint now, const Endpoint&, ByteView datagram)>;

  /// A datagram that has waited longer is dropped: its sender is about to repeat it.
  static constexpr Duration queue_delay_max = 200ms;

  /// The rest of the uplink covers the error of its estimate.
  static constexpr double paced_share = 0.98;
  /// Of the paced rate. The queued classes keep it whatever the rest takes.
  static constexpr double queued_share_min = 0.2;

  UplinkScheduler(Transport& transport, std::uint32_t uplink_kbps)
      : transport_(transport), uplink_kbps_(uplink_kbps) {}

  /// Sends the queued datagrams that are due. Call before each input of the peer.
  void advance_time(TimePoint now);
  TimePoint poll_timeout() const;

  /// Sends at once, at the expense of the queued classes.
  void send(const Endpoint& destination, ByteView datagram) override;
  void send_in_class(const Endpoint& destination, ByteView datagram,
                     TrafficClass traffic_class) override;

  /// `observer` sees each datagram as it leaves. It may be empty, and must not send.
  void set_send_observer(SendObserver observer) { send_observer_ = std::move(observer); }

  /// A peer that does not serve sends only its owner's traffic, which need not yield.
  void set_pacing(bool is_pacing) { is_pacing_ = is_pacing; }
  void set_uplink_kbps(std::uint32_t kbps) { uplink_kbps_ = kbps; }
  std::uint32_t get_uplink_kbps() const { return uplink_kbps_; }
  /// With IP and transport headers.
  std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  std::uint64_t get_relayed_byte_count() const { return relayed_byte_count_; }
  /// Of the datagrams that found their queue full, or expired in it.
  std::uint64_t get_shed_datagram_count() const { return shed_datagram_count_; }
  const SentRates& get_sent_rates() const { return sent_rates_; }

  /// The rate that would clear a lasting backlog of presence, or 0. The relay leaves it free.
  void set_presence_demand_kbps(double kbps) { presence_demand_kbps_ = kbps; }
  double get_presence_demand_kbps() const { return presence_demand_kbps_; }

  bool is_idle() const { return queued_count_ == 0; }
  bool has_backlog(TrafficClass traffic_class) const;
  /// Returns the age of the oldest queued datagram of the class, or 0.
  Duration get_queue_delay(TrafficClass traffic_class) const;

 private:
  struct Datagram {
    Endpoint destination;
    TimePoint expiry;
    Bytes bytes;
  };
  struct Share {
    double weight = 0;
    /// The bytes sent over the weight. The backlogged share with the lowest value sends next.
    double virtual_time = 0;
  };
  struct Queue {
    std::size_t share_index = 0;
    Lazy<std::deque<Datagram>> datagrams;
  };

  bool has_signalling_backlog() const;
  Duration get_burst_duration() const;
  Duration get_transmit_time(std::size_t wire_size) const;
  void charge_unpaced(std::size_t wire_size);
  /// Returns the size on the wire.
  std::size_t transmit_datagram(const Endpoint& destination, ByteView datagram,
                                std::optional<TrafficClass> traffic_class);
  void send_paced(const Endpoint& destination, ByteView datagram, TrafficClass traffic_class);

  Transport& transport_;
  SendObserver send_observer_;
  std::uint32_t uplink_kbps_;
  RateLimiter unpaced_charge_limiter_;
  bool is_pacing_ = true;
  std::uint64_t sent_byte_count_ = 0;
  std::uint64_t relayed_byte_count_ = 0;
  std::uint64_t shed_datagram_count_ = 0;
  SentRates sent_rates_;
  double presence_demand_kbps_ = 0;
  TimePoint rate_decay_time_;
  TimePoint now_;
  /// When the uplink will have transmitted everything sent so far.
  TimePoint idle_time_ = TimePoint::min();
  /// Of the queue that sent last.
  double virtual_time_ = 0;
  std::size_t queued_count_ = 0;
  /// Strict priority would let a flood of signals end every attachment.
  std::array<Share, 3> shares_{{{.weight = 4}, {.weight = 4}, {.weight = 1}}};
  /// Indexed by TrafficClass. Of two queues with one share, the first has priority.
  std::array<Queue, 4> queues_{
      {{.share_index = 0}, {.share_index = 0}, {.share_index = 1}, {.share_index = 2}}};
};

}  // namespace cedarline::link
