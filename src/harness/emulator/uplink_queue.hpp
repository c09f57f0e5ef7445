#pragma once

#include <optional>

#include "base/lazy.hpp"
#include "harness/emulator/link_parameters.hpp"

namespace cedarline::harness {

/// A FIFO bottleneck with a drop-tail buffer. Every packet leaves at the full rate of the link, so
/// other traffic shows only as a backlog that drains more slowly.
class UplinkQueue {
 public:
  explicit UplinkQueue(const AccessLink& access)
      : delay_max_(access.queue_delay_max), rate_kbps_(access.uplink_kbps) {}

  /// Returns the time until the last of `size` bytes has left, or nothing if the buffer is full.
  std::optional<Duration> enqueue_packet(TimePoint now, std::size_t size, Random& random);

  /// The owner's traffic is a fluid that never yields.
  void set_cross_traffic(TimePoint now, double share, Random& random);
  /// Adds `kbps` of voice-sized packets with Poisson arrivals, which a full buffer drops too.
  void set_background_load(TimePoint now, std::uint32_t kbps, Random& random);

 private:
  struct OtherTraffic {
    double cross_traffic_share = 0;
    std::uint32_t background_kbps = 0;
    TimePoint next_background_time = no_deadline;
  };

  void advance_time(TimePoint now, Random& random);
  void drain_backlog(TimePoint now);
  bool try_add_packet(std::size_t size);
  void schedule_background_packet(TimePoint after, Random& random);

  Duration delay_max_;
  /// The transmission time of the buffer's contents at `backlog_time_`.
  Duration backlog_{};
  TimePoint backlog_time_;
  Lazy<OtherTraffic> other_traffic_;
  std::uint32_t rate_kbps_;
};

}  // namespace cedarline::harness
