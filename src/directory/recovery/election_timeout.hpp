#pragma once

#include <algorithm>
#include <span>

#include "base/time.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// A follower campaigns after one to two election timeouts. With a round trip added, that outlasts
/// one TCP retransmission.
inline constexpr Duration election_timeout_min = 300ms;

/// A candidate needs one round trip for each of its two rounds of votes.
inline Duration compute_election_timeout(Duration rtt_max) {
  return std::max(election_timeout_min + rtt_max, 3 * rtt_max);
}

/// A vote also waits for the voter's disk. Returns how long a majority takes to sync, or 0 if
/// election_timeout_min covers that.
Duration find_sync_delay(const ClusterView& view);

/// etcd fixes a member's election timeout at its start. Once the round trip has grown past it, the
/// member wins elections first, but resigns before the first acknowledgement reaches it. This
/// decides when such a member stops, so that one with a longer timeout replaces it.
class ElectionTimeoutPolicy {
 public:
  enum class Action : std::uint8_t { none, transfer_leadership, stop_member };

  /// Longer than a status lasts, so that members which act have seen each other's flag.
  static constexpr Duration confirmation_duration = 5s;
  /// Leaders that each last less than confirmation_duration are tolerated for this long.
  static constexpr Duration election_duration_max = 10s;

  explicit ElectionTimeoutPolicy(Duration initial_rtt_max, Duration initial_sync_delay = {})
      : election_timeout_(compute_election_timeout(initial_rtt_max + initial_sync_delay)),
        has_sync_delay_(initial_sync_delay > 0s) {}

  /// Returns MemberStatus::has_short_election_timeout. Only the nearest majority counts: a member
  /// that stopped for one slow link would make the quorum depend on that link.
  bool is_timeout_short(const ClusterView& view) const;

  /// Called periodically.
  Action choose_action(TimePoint now, const ClusterView& view);

  /// Called periodically. Returns for how long to pause the member, or 0. A member that cannot be
  /// replaced may still be needed as the leader. etcd counts ticks and misses those of a pause, so
  /// pauses lengthen its timeout until a leader has lasted for the timeout that the links need.
  Duration choose_pause(TimePoint now, const ClusterView& view);

  /// etcd abandons a transfer of leadership after the leader's election timeout, in which the
  /// successor must acknowledge the last entry. Returns whether that may be too short, in which
  /// case choose_pause lengthens it, and the caller must not wait for the transfer.
  bool begin_paused_transfer(TimePoint now, const ClusterView& view);
  bool is_transfer_paused(TimePoint now) const { return now < transfer_end_time_; }

 private:
  bool is_within_timeout(Duration rtt) const { return 3 * rtt <= 2 * election_timeout_; }

  /// Whether `replicas` are a majority, and those of them within the timeout's range are not.
  bool is_timeout_short_for(const ClusterView& view, ReplicaSet replicas,
                            std::span<const Duration> rtts) const;

  Duration election_timeout_;
  /// The member is also replaced once the disks are fast, since it would delay a failover.
  bool has_sync_delay_;
  TimePoint confirmation_time_ = no_deadline;
  /// When the present leader will count as lasting.
  TimePoint stability_time_ = no_deadline;
  TimePoint election_deadline_ = no_deadline;
  /// When the others will have voted for confirmation_duration, with this member next in turn.
  TimePoint replacement_time_ = no_deadline;
  TimePoint pause_end_time_ = TimePoint::min();
  TimePoint transfer_end_time_ = TimePoint::min();
  bool has_requested_transfer_ = false;
};

}  // namespace cedarline::directory::recovery
