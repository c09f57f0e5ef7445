// The rules for changing the configuration. models/{reconfiguration,resizing}.pml check them.
#pragma once

#include <array>

#include "base/time.hpp"
#include "directory/recovery/admission.hpp"

namespace cedarline::directory::recovery {

inline constexpr Duration absence_timeout = 10s;

/// Returns the replicas that answer the own replica or any voter that has a leader. A replica
/// with one broken link keeps its vote, which the others need if the leader fails.
ReplicaSet find_present_replicas(const ClusterView& view);

class AbsenceDetector {
 public:
  /// Called periodically. Returns the replicas that have not been present for absence_timeout.
  ReplicaSet detect_absent_replicas(TimePoint now, const ClusterView& view);

 private:
  std::array<std::optional<TimePoint>, ReplicaSet().size()> deadlines_;
};

/// etcd ignores a membership change while another is pending, and its caller then times out. So the
/// leader leaves a joining replica's removal to the voter that claimed it, unless that has failed.
class RemovalArbiter {
 public:
  static constexpr Duration claim_timeout = 2s;

  /// Called periodically by the leader, which takes no step while this is true.
  bool is_left_to_claimant(TimePoint now, const Membership& membership, const ClusterView& view,
                           ReplicaSet absent_replicas);

 private:
  std::uint64_t member_id_ = 0;
  TimePoint deadline_;
};

/// Returns the leader's next step toward a configuration of the target_replica_count first
/// replicas without `absent_replicas`, if one is safe now.
std::optional<MembershipStep> plan_reconfiguration_step(const Membership& membership,
                                                        const ClusterView& view,
                                                        ReplicaSet absent_replicas);

/// Returns the next step toward a vote for `learner`, if one is safe now.
std::optional<MembershipStep> plan_promotion_step(const Membership& membership,
                                                  const ClusterView& view, const Member& learner);

/// If the own replica.toml predates an addition, so that it lacks the address of a participant,
/// returns the further addresses that another replica lists.
std::vector<std::string> list_missing_peer_addresses(const ClusterView& view);

}  // namespace cedarline::directory::recovery
