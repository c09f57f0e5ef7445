#include "directory/recovery/reconfiguration.hpp"

#include <algorithm>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/lag_detector.hpp"

namespace cedarline::directory::recovery {
namespace {

/// Sets of replicas, by the state of their members. A placeholder is in none.
struct MemberSummary {
  ReplicaSet with_member;
  ReplicaSet with_voter;
  ReplicaSet with_running_voter;
  /// Running voters whose disk holds the current configuration. They have applied every
  /// membership change before it.
  ReplicaSet with_configuration;
  /// Voters without it, unless they are known to be stopped.
  ReplicaSet outdated;

  bool is_stored_by_quorum(const Membership& membership) const {
    return Quorum::from_voter_count(membership.count_voters())
        .is_reached_by(with_configuration.count());
  }
};

MemberSummary summarize_members(const Membership& membership, const ClusterView& view) {
  MemberSummary summary;
  for (const Member& member : membership.members) {
    if (member.is_placeholder()) {
      continue;
    }
    const std::uint32_t index = member.address.replica_index;
    summary.with_member.set(index);
    if (member.is_learner) {
      continue;
    }
    summary.with_voter.set(index);
    const ReplicaStatus* const status = view.find_status(index);
    if (status != nullptr && status->member().member_id() == member.id) {
      summary.with_running_voter.set(index);
      summary.with_configuration[index] =
          !is_older(status->member().generation().configuration(), membership.configuration);
    }
    summary.outdated[index] = status == nullptr || status->member().role() == ROLE_VOTER ||
                              summary.with_running_voter[index];
  }
  summary.outdated &= ~summary.with_configuration;
  return summary;
}

ReplicaSet find_leaving_replicas(const Membership& membership, const ClusterView& view,
                                 ReplicaSet absent_replicas) {
  return absent_replicas |
         ~make_replica_range(std::max(membership.configuration.replica_count(),
                                      view.get_own_status().target_replica_count()));
}

std::optional<MembershipStep> plan_member_removal(const Membership& membership,
                                                  const ClusterView& view,
                                                  const MemberSummary& summary,
                                                  ReplicaSet leaving) {
  // Removing a running voter while a stopped one or the placeholder remains could end the quorum.
  const ReplicaSet stopped = leaving & summary.with_member & ~summary.with_running_voter;
  if (const auto placeholder = std::ranges::find_if(membership.members, &Member::is_placeholder);
      placeholder != membership.members.end() && stopped.none() &&
      may_remove_voter(membership, view)) {
    return claim_removal(membership, placeholder->id);
  }
  for (const Member& member : membership.members) {
    const std::uint32_t index = member.address.replica_index;
    if (member.is_placeholder() || !(stopped.any() ? stopped : leaving)[index]) {
      continue;
    }
    if (member.is_learner || may_remove_voter(membership, view)) {
      return claim_removal(membership, member.id);
    }
    if (!membership.has_spare_voter() &&
        membership.get_quorum().is_reached_by(summary.with_running_voter.count())) {
      return plan_placeholder(membership);
    }
  }
  return std::nullopt;
}

/// Whether enough of the `replica_count` first replicas ask for that count, and could serve alone.
/// A reduction needs them all, with the newest keys: only the others may know which are retired.
/// An addition needs the added ones, and the voters of the new count: while it waited for an absent
/// replica, the previous count would let the voters shrink to a minority.
bool is_ready_for_replica_count(const ClusterView& view, const Configuration& configuration,
                                const MemberSummary& summary, std::uint32_t replica_count) {
  const bool is_reduction = replica_count < configuration.replica_count();
  const ReplicaSet replicas = make_replica_range(replica_count);
  ReplicaSet ready =
      replicas & summary.with_configuration & ReplicaSet(configuration.initial_voters());
  for (const std::uint32_t index : list_indexes(ready)) {
    const ReplicaStatus& status = *view.statuses[index];
    ready[index] = status.target_replica_count() == replica_count &&
                   is_up_to_date(status.store()) && status.store().is_verified() &&
                   (!is_reduction || has_newest_keys(view, status.store()));
  }
  if (is_reduction) {
    return replica_count > 1 && ready == replicas;
  }
  return is_subset(replicas & ~make_replica_range(configuration.replica_count()), ready) &&
         ready.count() >= Quorum::from_replica_count(replica_count).get_voter_count_min();
}

Configuration choose_next_configuration(const Membership& membership, const ClusterView& view,
                                        const MemberSummary& summary, ReplicaSet leaving) {
  const Configuration& current = membership.configuration;
  const Quorum quorum = membership.get_quorum();
  Configuration next = current;
  if (ReplicaSet initial_voters =
          (ReplicaSet(current.initial_voters()) & ~leaving) | summary.with_voter;
      quorum.is_reached_by(initial_voters.count())) {
    // An even count keeps an absent replica rather than the need for each of the others.
    const ReplicaSet replicas = make_replica_range(current.replica_count());
    for (const auto index : list_indexes(replicas & ReplicaSet(current.initial_voters()))) {
      if (quorum.get_missing_count_max() > 0 &&
          (initial_voters & replicas).count() <= quorum.get_size()) {
        initial_voters.set(index);
      }
    }
    next.set_initial_voters(initial_voters.to_ulong());
  }
  // A configuration without a claim follows every removal in the log.
  next.clear_removed_member_id();
  // One that was inherited may have successors on disks that were rolled back since.
  next.set_generation_number(view.get_own_status().member().generation().number());
  if (next.SerializeAsString() != current.SerializeAsString()) {
    return next;
  }

  const std::uint32_t target_count = view.get_own_status().target_replica_count();
  const bool is_even_reduction =
      target_count < current.replica_count() && quorum.get_missing_count_max() > 0;
  if (target_count != current.replica_count() &&
      is_ready_for_replica_count(view, current, summary, target_count)) {
    // A formation that lacked a participant could miss every write of the smaller quorum.
    const bool is_announced =
        current.needs_all_participants() && summary.is_stored_by_quorum(membership);
    next.set_needs_all_participants(is_even_reduction && !is_announced);
    if (!next.needs_all_participants()) {
      next.set_replica_count(target_count);
      next.set_resize_count(current.resize_count() + 1);
    }
  } else if (summary.outdated.none() && quorum.is_reached_by(summary.with_configuration.count()) &&
             membership.count_voters() >= quorum.get_voter_count_min()) {
    next.set_needs_all_participants(current.needs_all_participants() && is_even_reduction);
    next.set_participants(current.participants() &
                          (ReplicaSet(current.initial_voters()) | summary.with_member).to_ulong());
  }
  return next;
}

}  // namespace

ReplicaSet find_present_replicas(const ClusterView& view) {
  ReplicaSet present = view.get_reachable_replicas();
  for (const std::uint32_t index : list_active_voters(view)) {
    present |= view.statuses[index]->member().reachable_replicas();
  }
  return present;
}

ReplicaSet AbsenceDetector::detect_absent_replicas(TimePoint now, const ClusterView& view) {
  const ReplicaSet present = find_present_replicas(view);
  // A replica that is cut off itself learns nothing about the others.
  const bool has_leader = view.get_own_status().member().has_leader();
  ReplicaSet absent;
  for (std::size_t index = 0; index < deadlines_.size(); ++index) {
    std::optional<TimePoint>& deadline = deadlines_[index];
    if (present[index] || !has_leader) {
      deadline.reset();
    } else {
      deadline = deadline.value_or(now + absence_timeout);
      absent[index] = now >= *deadline;
    }
  }
  return absent;
}

bool RemovalArbiter::is_left_to_claimant(TimePoint now, const Membership& membership,
                                         const ClusterView& view, ReplicaSet absent_replicas) {
  const auto member = std::ranges::find(membership.members,
                                        membership.configuration.removed_member_id(), &Member::id);
  if (member == membership.members.end() || member->is_placeholder() ||
      find_leaving_replicas(membership, view, absent_replicas)[member->address.replica_index]) {
    return false;
  }
  if (std::exchange(member_id_, member->id) != member->id) {
    deadline_ = now + claim_timeout;
  }
  return now < deadline_;
}

std::optional<MembershipStep> plan_reconfiguration_step(const Membership& membership,
                                                        const ClusterView& view,
                                                        ReplicaSet absent_replicas) {
  if (auto step = plan_claimed_removal(membership)) {
    return step;
  }
  const MemberSummary summary = summarize_members(membership, view);
  const ReplicaSet leaving = find_leaving_replicas(membership, view, absent_replicas);
  if (leaving[view.own_index]) {
    for (const std::uint32_t index : list_active_voters(view)) {
      if (!leaving[index]) {
        return TransferLeadership{view.statuses[index]->member().member_id()};
      }
    }
    return std::nullopt;
  }
  if (auto step = plan_member_removal(membership, view, summary, leaving)) {
    return step;
  }
  const Configuration next = choose_next_configuration(membership, view, summary, leaving);
  if (next.SerializeAsString() == membership.configuration.SerializeAsString()) {
    return std::nullopt;
  }
  return WriteConfiguration{next};
}

std::optional<MembershipStep> plan_promotion_step(const Membership& membership,
                                                  const ClusterView& view, const Member& learner) {
  if (membership.configuration.removed_member_id() == learner.id) {
    return RemoveMember{learner.id};
  }
  // Even for a participant: the write fails a concurrent one that saw no member of this replica.
  if (membership.configuration.promoted_member_id() != learner.id) {
    Configuration next = membership.configuration;
    next.set_promoted_member_id(learner.id);
    next.set_participants(
        ReplicaSet(next.participants()).set(learner.address.replica_index).to_ulong());
    return WriteConfiguration{next};
  }
  const MemberSummary summary = summarize_members(membership, view);
  // An initial voter has been a participant since a quorum stored its last return, so a voter that
  // cannot write its configuration does not delay it.
  const bool is_return_stored =
      ReplicaSet(membership.configuration.initial_voters())[learner.address.replica_index];
  if (!is_return_stored && !summary.is_stored_by_quorum(membership)) {
    return std::nullopt;
  }
  // After `recover`, the third voter of five replicas would let any two commit.
  const std::size_t voting_count =
      ReplicaSet(summary.with_voter).set(learner.address.replica_index).count();
  if (Quorum::from_voter_count(membership.count_voters() + 1).get_size() <
      membership.get_quorum().get_copy_count(voting_count)) {
    return plan_placeholder(membership);
  }
  return PromoteLearner{learner.id};
}

std::vector<std::string> list_missing_peer_addresses(const ClusterView& view) {
  // Until the own disk is inspected, a rolled-back one's configuration can look like the newest.
  if (const MemberStatus& own = view.get_own_status().member();
      !own.has_offer() && !own.has_generation()) {
    return {};
  }
  const ReplicaSet participants(find_newest_configuration(view).participants());
  if ((participants >> view.get_replica_count()).none()) {
    return {};
  }
  for (const auto& status : view.statuses) {
    if (status && (participants >> status->peer_addresses_size()).none()) {
      return {status->peer_addresses().begin() + view.get_replica_count(),
              status->peer_addresses().end()};
    }
  }
  return {};
}

}  // namespace cedarline::directory::recovery
