#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace cedarline::directory {

/// The requests that an overloaded replica refuses, the lowest priority first. It refuses no other
/// session request.
enum class Priority : std::uint8_t {

  /// Probes, and the first page of a list.
  background,
  new_sign_in,
  booked_sign_in,
  later_list_page
};

/// What a request shows of the queue that it came through.
struct QueueSample {
  /// TCP has no arrival times.
  std::optional<Duration> delay;
  /// The datagrams that the full queue has dropped since the previous request.
  std::uint32_t drop_count = 0;
};

/// Derives a replica's state from the delay and the drops of its sign-in queues
/// (journal/decisions/directory-admission.md). The unit of work is the CPU time of one resume.
class OverloadController {
 public:
  /// Stands for the capacity of a replica that is not saturated.
  static constexpr double capacity_max = 500'000;

  void add_sign_in(TimePoint now, Priority priority, const QueueSample& sample);
  /// For a sign-in that is dropped for its age.
  void set_queue_delay(TimePoint now, Priority priority, Duration delay);
  /// Returns whether there is time to answer the probe. Otherwise it counts as dropped.
  bool add_probe(TimePoint now, std::uint32_t drop_count);
  void add_work(double work) { window_.work += work; }

  /// Returns whether a queue has lately persisted or overflowed.
  bool is_saturated(TimePoint now) const { return now < saturation_end_time_; }
  /// Returns whether refusals are useless: the dropped attempts alone exceed the capacity, or their
  /// clients are probing, and so return as soon as there is time to answer a probe.
  bool is_flooded(TimePoint now) const;
  /// `queue_delay` is the request's own. It also yields to the queues of higher priorities.
  bool is_delay_excessive(TimePoint now, Priority priority, Duration queue_delay) const;

  /// In work per second.
  double get_capacity(TimePoint now) const;
  /// The number of sign-ins that a queue should hold at most; nothing unless saturated.
  std::optional<double> find_queue_limit(TimePoint now) const;
  /// Returns whether a sign-in queue was full in the previous window.
  bool is_overflowing() const { return overflow_delay_ != Duration::max(); }
  /// The share of the recent sign-ins and probes that were dropped. It falls slowly, because
  /// their clients' TCP connections arrive seconds later.
  double get_drop_share(TimePoint now) const;

 private:
  struct Totals {
    double seconds = 0;
    double work = 0;
    double request_count = 0;
    double drop_count = 0;
    double probe_drop_count = 0;

    double count_drops() const { return drop_count + probe_drop_count; }
  };

  struct RecentDelay {
    TimePoint expiry;
    Duration delay{};
  };

  /// The longest current delay of the sign-in queues of at least `priority`.
  Duration get_recent_delay(TimePoint now, Priority priority) const;
  void advance_window(TimePoint now);
  void close_window();

  std::array<RecentDelay, static_cast<std::size_t>(Priority::booked_sign_in) + 1> recent_delays_;
  TimePoint saturation_end_time_ = TimePoint::min();
  TimePoint last_request_time_;
  TimePoint window_end_time_;
  Duration window_delay_min_{};
  Duration window_delay_max_{};
  /// The delay at which a queue overflowed in the previous window.
  Duration overflow_delay_ = Duration::max();
  double drop_share_ = 0;
  Totals window_;
  /// A decaying sum over the saturated windows.
  Totals history_;
};

}  // namespace cedarline::directory
