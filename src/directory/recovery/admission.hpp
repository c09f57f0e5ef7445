// The rules for replacing a replica's member while the other replicas have a quorum.
#pragma once

#include <span>
#include <variant>

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// etcd needs a distinct address for each member, and a replica's stopped member may have to stay
/// in the cluster until its successor votes.
inline constexpr std::uint32_t member_slot_count = 2;

struct MemberAddress {
  std::uint32_t replica_index = 0;
  std::uint32_t slot = 0;

  bool operator==(const MemberAddress&) const = default;
};

struct Member {
  std::uint64_t id = 0;
  MemberAddress address;
  bool is_learner = false;
};

/// Record the member as the one to remove, by compare-and-set in the log.
struct ClaimRemoval {
  std::uint64_t member_id = 0;
};
struct RemoveMember {
  std::uint64_t member_id = 0;
};
struct AddLearner {
  MemberAddress address;
};
/// etcd allows one learner at a time.
struct WaitForLearner {};

using AdmissionStep = std::variant<ClaimRemoval, RemoveMember, AddLearner, WaitForLearner>;

struct Membership {
  std::vector<Member> members;
  /// The only member that may be removed. It was read before `members`.
  std::uint64_t claimed_removal_id = 0;
};

/// Returns the next step toward removing `replica_index`'s members other than `current_member_id`,
/// if one is allowed now. At least all replicas but one stay voters, so that a quorum always spans
/// a majority of all disks.
std::optional<AdmissionStep> plan_removal_step(const Membership& membership,
                                               std::uint32_t replica_count,
                                               std::uint32_t replica_index,
                                               std::uint64_t current_member_id);

/// Returns the next step toward a new learner for `replica_index`, whose members have all stopped.
/// With `may_evict_learner`, another replica's learner is removed unless `view` shows it running.
AdmissionStep plan_admission_step(const Membership& membership, const ClusterView& view,
                                  std::uint32_t replica_index, bool may_evict_learner);

}  // namespace cedarline::directory::recovery
