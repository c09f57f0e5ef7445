#include "directory/recovery/admission.hpp"

#include <algorithm>

namespace cedarline::directory::recovery {

std::optional<AdmissionStep> plan_removal_step(const Membership& membership,
                                               std::uint32_t replica_count,
                                               std::uint32_t replica_index,
                                               std::uint64_t current_member_id) {
  const std::vector<Member>& members = membership.members;
  if (std::ranges::count(members, membership.claimed_removal_id, &Member::id) > 0) {
    return RemoveMember{membership.claimed_removal_id};
  }
  const bool has_spare_voter =
      std::ranges::count(members, false, &Member::is_learner) >= replica_count;
  for (const Member& member : members) {
    if (member.address.replica_index == replica_index && member.id != current_member_id &&
        (member.is_learner || has_spare_voter)) {
      return ClaimRemoval{member.id};
    }
  }
  return std::nullopt;
}

AdmissionStep plan_admission_step(const Membership& membership, const ClusterView& view,
                                  std::uint32_t replica_index, bool may_evict_learner) {
  if (const auto step = plan_removal_step(membership, view.get_replica_count(), replica_index, 0)) {
    return *step;
  }
  const std::vector<Member>& members = membership.members;
  if (const auto learner = std::ranges::find_if(members, &Member::is_learner);
      learner != members.end()) {
    const auto& owner = view.statuses.at(learner->address.replica_index);
    const bool is_running = owner && owner->member().member_id() == learner->id;
    if (may_evict_learner && !is_running) {
      return ClaimRemoval{learner->id};
    }
    return WaitForLearner{};
  }
  for (std::uint32_t slot = 0; slot < member_slot_count; ++slot) {
    const MemberAddress address{replica_index, slot};
    if (std::ranges::count(members, address, &Member::address) == 0) {
      return AddLearner{address};
    }
  }
  return WaitForLearner{};
}

}  // namespace cedarline::directory::recovery
