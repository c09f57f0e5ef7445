#include "directory/recovery/checkpoint_sources.hpp"

#include "directory/recovery/formation.hpp"

namespace cedarline::directory::recovery {
namespace {

/// Returns a member with the log that the own store has to follow, if it cannot.
std::optional<MemberStatus> find_unfollowed_log(const ClusterView& view) {
  const ReplicaStatus& own = view.get_own_status();
  if (const std::vector<std::uint32_t> voters = list_active_voters(view); !voters.empty()) {
    const ReplicaStatus& voter = *view.statuses[voters.front()];
    if (can_follow_log(own.store(), voter.member()) || !is_member(view.own_index, voter)) {
      return std::nullopt;
    }
    // A minority that reports a leader may have been paused while the others were restored.
    const Generation& generation = voter.member().generation();
    if (own.member().generation().history_number() > generation.history_number() &&
        !Quorum::from_configuration(generation.configuration()).is_reached_by(voters.size())) {
      return std::nullopt;
    }
    return voter.member();
  }
  if (!own.member().has_offer()) {
    return std::nullopt;
  }
  const auto plan = plan_formation(view);
  if (!plan || !plan->lacks_store_copies) {
    return std::nullopt;
  }
  MemberStatus member;
  *member.mutable_generation() = *derive_generation(*plan, 0);
  return can_follow_log(own.store(), member) ? std::nullopt : std::optional(member);
}

}  // namespace

CheckpointSources find_checkpoint_sources(const ClusterView& view) {
  const ReplicaStatus& own = view.get_own_status();
  // Before the first offer, nobody knows what the own log holds.
  const bool is_log_inspected = own.member().has_offer() || own.member().role() != ROLE_STOPPED;
  const std::optional<MemberStatus> member = find_unfollowed_log(view);
  if (!member || !is_log_inspected || !view.is_polled || own.member().offer().is_withheld() ||
      find_replacement_objection(own, member->generation(), view.network_id)) {
    return {};
  }
  ReplicaSet sources = ~view.get_relayed_replicas() & view.select_replicas([&](auto& status) {
    const StoreStatus& store = status.store();
    return store.is_verified() && store.differing_replicas() == 0 &&
           !is_foreign(store.position().network_id(), view.network_id) &&
           can_follow_log(store, *member);
  });
  // A source that can read the log first checks itself against the certificates in it. Otherwise
  // the copy does.
  if ((sources & view.select_members(&MemberStatus::has_leader)).any()) {
    sources &=
        view.select_replicas([](auto& other) { return !other.store().is_comparison_pending(); });
  }
  return {list_indexes(sources), judge_entries(own.store().closed_position(),
                                               member->generation()) != DataVerdict::contained};
}

std::uint32_t count_certifying_replicas(const ClusterView& view) {
  const std::uint32_t committed_count =
      view.get_own_status().member().generation().configuration().replica_count();
  return committed_count != 0 ? committed_count : view.get_replica_count();
}

bool has_voting_majority(const ClusterView& view) {
  const std::uint32_t replica_count = count_certifying_replicas(view);
  const ReplicaSet voters = view.select_replicas([](const ReplicaStatus& status) {
    return status.member().has_leader() && status.store().is_caught_up() &&
           !status.store().is_unconfirmed_copy();
  });
  return Quorum::from_replica_count(replica_count)
      .is_reached_by((voters & make_replica_range(replica_count)).count());
}

bool may_be_last_sound_store(const ClusterView& view, std::uint32_t source_index) {
  const StoreStatus& own = view.get_own_status().store();
  const StoreStatus& source = view.statuses[source_index]->store();
  if (!own.has_closed_position()) {
    return own.has_open_failed() && (source.lacks_confirmation() || !has_voting_majority(view));
  }
  const std::uint64_t revision = own.closed_position().revision();
  return revision > 0 && (source.lacks_confirmation() ||
                          (source.certified_revision() < revision && !has_voting_majority(view)));
}

}  // namespace cedarline::directory::recovery
