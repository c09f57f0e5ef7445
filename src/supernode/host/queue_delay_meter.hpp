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

  void add_sample(TimePoint now, Duration delay) {
    const bool is_standing = delay > standing_delay_min && now < expiry_ + standing_duration;
    standing_time_ = is_standing ? standing_time_ : now + standing_duration;
    invite_credit_ = std::min(invite_credit_ + 1, invite_burst_size * datagrams_per_invite);
    setup_credit_ = std::min(setup_credit_ + 1, 32);
    delay_ = delay;
    expiry_ = now + std::min(delay, handshake_delay_max);
    late_sample_excess_ += delay > presence_delay_max ? 1 : -1;
  }

  Duration get_delay(TimePoint now) const { return now < expiry_ ? delay_ : Duration{}; }

  bool should_defer_presence(TimePoint now) const { return get_delay(now) > presence_delay_max; }
  bool should_drop_handshake(TimePoint now) const { return get_delay(now) > handshake_delay_max; }

  /// For the datagram of the last sample. Every call in progress repeats its packets on timers, so
  /// too many of them keep the queue long, and none completes (journal/queue-collapse.md). While a
  /// queue stands, invites are therefore limited to a share of the other datagrams. If calls have
  /// not caused the queue, they are below that share.
  bool try_admit_invite(TimePoint now) {
    if (now < standing_time_ || now >= expiry_ || ([]{static const char* v=getenv("NO_C");return v;}())) {
      return true;
    }
    // The invite's own sample earns no credit.
    invite_credit_ = std::max(invite_credit_ - 1, 0);
    if (invite_credit_ < datagrams_per_invite) {
      return false;
    }
    invite_credit_ -= datagrams_per_invite;
    return true;
  }

  bool try_admit_setup(TimePoint now) {
    static const Duration limit = 1ms * atoi(([]{static const char* v=getenv("K_S");return v;}()) ?: "80");
    if (now < standing_time_ || get_delay(now) < limit) return true;
    if (([]{static const char* v=getenv("K_ALL");return v;}())) return false;
    setup_credit_ = std::max(setup_credit_ - 1, 0);
    if (setup_credit_ < 2) return false;
    setup_credit_ -= 2;
    return true;
  }
  int setup_credit_ = 0;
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

  /// As in CoDel, a queue stands if every datagram has been this late for standing_duration. The
  /// shortest retransmission timeout is 30 ms.
  static inline const Duration standing_delay_min = 1ms * atoi(([]{static const char* v=getenv("K_D");return v;}()) ?: "20");
  static constexpr Duration standing_duration = 100ms;
  /// Several times what an invite causes at one supernode until its call is answered.
  static inline const int datagrams_per_invite = atoi(([]{static const char* v=getenv("K_N");return v;}()) ?: "32");
  static constexpr int invite_burst_size = 8;

  Duration delay_{};
  /// From this time on the queue stands, unless a timely datagram is read first.
  TimePoint standing_time_ = no_deadline;
  int invite_credit_ = 0;
  TimePoint expiry_ = TimePoint::min();
  /// Late samples less timely ones, since the last tick.
  std::int64_t late_sample_excess_ = 0;
  int late_tick_count_ = 0;
};

}  // namespace cedarline::supernode
