#pragma once

#include <deque>
#include <vector>

#include "supernode/uplink/path_delay.hpp"

namespace cedarline::uplink {

struct Congestion {
  Duration queue_delay{};
  /// What this peer sent while the queue stood, and the rate at which that left the uplink.
  double sent_kbps = 0;
  double delivered_kbps = 0;
  /// Some probes met no queue.
  bool is_intermittent = false;
};

/// Detects a queue in this peer's own uplink: probes are late on their way out, to
/// several reflectors and for some time. Loss alone, or silence, is never congestion. It sends
/// nothing itself.
class QueueMonitor {
 public:
  static constexpr std::size_t reflectors_max = 6;

  bool needs_reflectors() const { return reflectors_.size() < reflectors_max; }
  /// Returns whether enough reflectors are known to detect a queue.
  bool can_detect_congestion() const;
  /// Ignores a known `address`, and any beyond reflectors_max.
  void add_reflector(const Address& address);
  /// Returns the reflectors that have answered, except those with an overdue probe.
  std::vector<Address> get_responsive_reflectors(TimePoint now) const;

  /// Records a probe and returns its destination, or nothing without a reflector.
  /// `sent_byte_count` covers everything that the peer has sent.
  std::optional<Address> start_probe(TimePoint now, std::uint64_t token,
                                     std::uint64_t sent_byte_count);
  /// Returns false unless `echo` answers an open probe.
  bool handle_echo(TimePoint arrival_time, const Datagram& echo);
  /// This process ran `delay` late, so the open probes may have left that much later than recorded.
  void record_scheduling_delay(Duration delay);

  /// Judges the probes that were sent at or after `start_time`.
  std::optional<Congestion> detect_congestion(TimePoint start_time);

  /// Returns whether the last answered probe was late, or the last few are overdue.
  bool is_suspicious(TimePoint now) const;
  /// Returns the answered share of the probes to answering reflectors since `start_time`.
  double get_echo_share(TimePoint start_time) const;

 private:
  struct Reflector {
    Address address;
    PathDelay delay;
    Duration rtt{};
    /// Consecutive samples that were late in both directions.
    int symmetric_sample_count = 0;
    /// Since its last echo.
    int unanswered_count = 0;
    TimePoint first_unanswered_time;
  };

  struct Probe {
    std::uint64_t token = 0;
    Address reflector;
    TimePoint send_time;
    std::uint64_t sent_byte_count = 0;
    Duration scheduling_delay{};
    bool is_answered = false;
    /// Its reflector has answered a later probe.
    bool is_lost = false;
    /// Of the way out.
    std::optional<Duration> excess;
  };

  static bool is_overdue(TimePoint now, const Reflector& reflector);
  /// Returns the excess delay that jitter does not explain.
  Duration get_late_threshold() const;
  /// Returns the least forward excess of the last `count` samples, or 0 without any.
  Duration get_recent_delay(int count) const;
  Congestion measure_congestion(const Probe& oldest, const Probe& newest) const;

  std::vector<Reflector> reflectors_;
  std::size_t next_reflector_index_ = 0;
  /// The newest first.
  std::deque<Probe> probes_;
  /// The mean difference between simultaneous probes.
  Duration jitter_ = 10ms;
};

}  // namespace cedarline::uplink
