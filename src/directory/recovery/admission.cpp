#include "directory/recovery/admission.hpp"

#include <algorithm>

namespace cedarline::directory::recovery {

std::uint32_t Membership::count_voters() const {
  return std::ranges::count(members, false, &Member::is_learner);
}

std::optional<MemberAddress> Membership::find_free_address(std::uint32_t replica_index) const {
  for (MemberAddress address{replica_index}; address.slot < member_slot_count; ++address.slot) {
    if (std::ranges::count(members, address, &Member::address) == 0) {
      return address;
    }
  }
  return std::nullopt;
}

std::optional<MembershipStep> plan_placeholder(const Membership& membership) {
  const auto address = membership.find_free_address(placeholder_index);
  return address ? std::optional<MembershipStep>(AddPlaceholder{*address}) : std::nullopt;
}

bool may_remove_voter(const Membership& membership, const ClusterView& view) {
  const std::uint32_t replica_count = membership.configuration.replica_count();
  const ReplicaSet participants(membership.configuration.participants());
  const ReplicaSet with_count = view.select_members([&](const MemberStatus& member) {
    return member.role() == ROLE_VOTER &&
           member.generation().configuration().replica_count() <= replica_count;
  });
  return membership.has_spare_voter() && ((participants >> replica_count).none() ||
                                          Quorum::from_voter_count(membership.count_voters())
                                              .is_reached_by((participants & with_count).count()));
}

WriteConfiguration claim_removal(const Membership& membership, std::uint64_t member_id) {
  WriteConfiguration step{membership.configuration};
  step.configuration.set_removed_member_id(member_id);
  return step;
}

std::optional<MembershipStep> plan_claimed_removal(const Membership& membership) {
  const std::uint64_t member_id = membership.configuration.removed_member_id();
  if (std::ranges::count(membership.members, member_id, &Member::id) == 0) {
    return std::nullopt;
  }
  return RemoveMember{member_id};
}

std::optional<MembershipStep> plan_removal_step(const Membership& membership,
                                                const ClusterView& view,
                                                std::uint32_t replica_index,
                                                std::uint64_t current_member_id) {
  if (auto step = plan_claimed_removal(membership)) {
    return step;
  }
  for (const Member& member : membership.members) {
    if (member.address.replica_index == replica_index && member.id != current_member_id &&
        (member.is_learner || may_remove_voter(membership, view))) {
      return claim_removal(membership, member.id);
    }
  }
  return std::nullopt;
}

std::optional<MembershipStep> plan_admission_step(const Membership& membership,
                                                  const ClusterView& view,
                                                  std::uint32_t replica_index,
                                                  bool may_evict_learner) {
  if (auto step = plan_removal_step(membership, view, replica_index, 0)) {
    return step;
  }
  const std::vector<Member>& members = membership.members;
  if (const auto learner = std::ranges::find_if(members, &Member::is_learner);
      learner != members.end()) {
    const ReplicaStatus* const owner = view.find_status(learner->address.replica_index);
    const bool is_running = owner != nullptr && owner->member().member_id() == learner->id;
    if (may_evict_learner && !is_running) {
      return claim_removal(membership, learner->id);
    }
    return std::nullopt;
  }
  if (const auto address = membership.find_free_address(replica_index)) {
    return AddLearner{*address};
  }
  // It frees one of the replica's two stopped voters.
  return membership.has_spare_voter() ? std::nullopt : plan_placeholder(membership);
}

}  // namespace cedarline::directory::recovery
