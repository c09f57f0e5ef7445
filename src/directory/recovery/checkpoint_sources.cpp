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
    if (get_history_number(own.member().generation()) > get_history_number(generation) &&
        voters.size() < get_majority_size(generation.configuration())) {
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
  CheckpointSources sources{
      .is_store_abandoned = own.store().has_closed_position() &&
                            !contains_entries(member->generation(), own.store().closed_position())};
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    const auto& status = view.statuses[index];
    if (status && !view.relay_indexes.contains(index) && status->store().is_verified() &&
        !is_foreign(status->store().position().network_id(), view.network_id) &&
        can_follow_log(status->store(), *member)) {
      sources.indexes.push_back(index);
    }
  }
  // A copy of a store that differs would give it a second vote. Digests are compared through the
  // log.
  if (std::ranges::any_of(sources.indexes, [&](std::uint32_t index) {
        return view.statuses[index]->member().has_leader();
      })) {
    std::erase_if(sources.indexes, [&](std::uint32_t index) {
      return view.statuses[index]->store().is_comparison_pending();
    });
  }
  return sources;
}

bool is_copy_confirmed(const ClusterView& view) {
  const StoreStatus& store = view.get_own_status().store();
  return store.is_confirmed() &&
         std::ranges::none_of(list_indexes(store.differing_replicas()), [&](std::uint32_t index) {
           const ReplicaStatus* const other = view.find_status(index);
           return other != nullptr && other->store().is_confirmed();
         });
}

bool is_undisputed_single_replica(const ClusterView& view) {
  return view.get_own_status().member().generation().configuration().replica_count() == 1 &&
         std::ranges::none_of(view.statuses, [](const auto& status) {
           return status && status->store().differing_replicas() != 0;
         });
}

}  // namespace cedarline::directory::recovery
