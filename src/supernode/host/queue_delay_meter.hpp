#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace cedarline::supernode {

/// Measures a shortage of CPU time by how long datagrams wait in the socket. The thresholds shed
/// work in reverse order of priority, and keep the delay below that of an overdue keepalive.
class QueueDelayMeter {
 public:
  /// Above this delay, the presence index defers its bulk work.
  static constexpr Duration presence_delay_max = 100ms;
  /// Above this delay, handshakes are dropped before their public-key work.
  static constexpr Duration handshake_delay_max = 200ms;
  /// Above this delay, a standing queue drops call signals.
  static constexpr Duration signal_delay_max = 250ms;

  void add_sample(TimePoint now, Duration delay) {
    const bool continues_queue = delay > standing_delay_min && now < expiry_ + standing_duration;
    standing_time_ = continues_queue ? standing_time_ : now + standing_duration;
    invite_credit_ = std::min(invite_credit_ + 1, invite_burst_size * datagrams_per_invite);
    delay_ = delay;
    expiry_ = now + std::min(delay, handshake_delay_max);
    late_sample_excess_ += delay > presence_delay_max ? 1 : -1;
  }

  Duration get_delay(TimePoint now) const { return now < expiry_ ? delay_ : Duration{}; }

  bool should_defer_presence(TimePoint now) const { return get_delay(now) > presence_delay_max; }
  bool should_drop_handshake(TimePoint now) const { return get_delay(now) > handshake_delay_max; }

  /// For the datagram of the last sample. Each call in setup repeats its packets on timers, so too
  /// many of them keep the queue long, and none completes (journal/decisions/queue-collapse.md).
  /// While a queue stands, invites are therefore limited to a share of the datagrams. If calls have
  /// not caused the queue, they are below that share.
  bool try_admit_signal(TimePoint now, bool is_invite) {
    if (now < standing_time_ || now >= expiry_) {
      return true;
    }
    if (delay_ > signal_delay_max) {
      return false;
    }
    if (is_invite && invite_credit_ < datagrams_per_invite) {
      // A dropped invite must not earn the credit for another.
      invite_credit_ = std::max(invite_credit_ - 1, 0);
      return false;
    }
    invite_credit_ -= is_invite ? datagrams_per_invite : 0;
    return true;
  }

  /// Call about once a second.
  void handle_tick() {
    const bool is_late = std::exchange(late_sample_excess_, 0) > 0;
    late_tick_count_ = std::clamp(late_tick_count_ + (is_late ? 1 : -1), 0, late_ticks_max);
  }

  bool is_recently_late() const { return late_tick_count_ > 0 || late_sample_excess_ > 0; }

  /// Returns whether most datagrams have been late for several ticks. One stall is not overload.
  bool is_overloaded() const { return late_tick_count_ >= overload_tick_count; }

 private:
  static constexpr int overload_tick_count = 3;
  static constexpr int late_ticks_max = 2 * overload_tick_count;

  /// As in CoDel, a queue stands once every datagram has been this late for standing_duration, so a
  /// stall is none. The shortest retransmission timeout is 30 ms.
  static constexpr Duration standing_delay_min = 20ms;
  static constexpr Duration standing_duration = 100ms;
  /// Several times the datagrams that one invite causes at an idle supernode.
  static constexpr int datagrams_per_invite = 32;
  static constexpr int invite_burst_size = 8;

  Duration delay_{};
  /// The queue stands from this time on, unless a timely datagram is read first.
  TimePoint standing_time_ = no_deadline;
  int invite_credit_ = 0;
  TimePoint expiry_ = TimePoint::min();
  /// Late samples less timely ones, since the last tick.
  std::int64_t late_sample_excess_ = 0;
  int late_tick_count_ = 0;
};

}  // namespace cedarline::supernode
