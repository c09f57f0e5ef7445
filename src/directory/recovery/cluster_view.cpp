#include "directory/recovery/cluster_view.hpp"

#include <algorithm>

#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {

std::vector<std::uint32_t> list_indexes(ReplicaSet replicas) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index]) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::optional<std::uint32_t> find_first_index(ReplicaSet replicas) {
  return replicas.any() ? std::optional(list_indexes(replicas).front()) : std::nullopt;
}

Quorum ClusterView::get_service_quorum() const {
  const Configuration& stored = get_own_status().member().generation().configuration();
  return Quorum::from_replica_count(std::max(get_replica_count(), stored.replica_count()));
}

std::uint32_t ClusterView::get_used_address_count() const {
  const ReplicaStatus* const own = find_status(own_index);
  return own != nullptr && own->used_address_count() != 0
             ? std::min(own->used_address_count(), get_replica_count())
             : get_replica_count();
}

const ReplicaStatus* ClusterView::find_status(std::uint32_t index) const {
  return index < statuses.size() && statuses[index] ? &*statuses[index] : nullptr;
}

ReplicaSet ClusterView::get_relayed_replicas() const {
  ReplicaSet relayed;
  for (const auto& [index, relay_index] : relay_indexes) {
    relayed.set(index);
  }
  return relayed;
}

std::vector<std::uint32_t> list_active_voters(const ClusterView& view) {
  std::vector<std::uint32_t> voters;
  std::pair<std::uint32_t, std::uint64_t> newest_rank;
  for (const std::uint32_t index : list_indexes(view.select_members(&MemberStatus::has_leader))) {
    const MemberStatus& member = view.statuses[index]->member();
    const std::pair rank(member.generation().history_number(), member.generation().number());
    if (member.role() != ROLE_VOTER || rank < newest_rank ||
        find_superseding_replica(view, member.generation())) {
      continue;
    }
    if (rank > newest_rank) {
      newest_rank = rank;
      voters.clear();
    }
    voters.insert(member.is_leader() ? voters.begin() : voters.end(), index);
  }
  return voters;
}

ReplicaSet find_generation_voters(const ClusterView& view) {
  const std::uint64_t generation_id = view.get_own_status().member().generation().id();
  return view.select_members([&](const MemberStatus& member) {
    return member.role() == ROLE_VOTER && member.generation().id() == generation_id;
  });
}

bool are_connected(const ClusterView& view, ReplicaSet replicas) {
  return is_subset(replicas, view.select_members([&](const MemberStatus& member) {
    return member.role() != ROLE_VOTER || is_subset(replicas, member.reachable_replicas());
  }));
}

bool is_prefix_of(const StorePosition& position, const Generation& generation) {
  if (position.revision() < generation.revision_base()) {
    return false;
  }
  return position.generation_id() == generation.id() ||
         std::ranges::any_of(generation.ancestors(), [&](const StorePosition& ancestor) {
           return position.generation_id() == ancestor.generation_id() &&
                  position.revision() <= ancestor.revision();
         });
}

bool can_follow_log(const StoreStatus& store, const MemberStatus& member) {
  return store.has_position() && store.position().revision() >= member.trimmed_revision() &&
         is_prefix_of(store.position(), member.generation());
}

bool has_store_for_log(const ClusterView& view, const MemberStatus& member) {
  return view.select_replicas([&](auto& other) { return can_follow_log(other.store(), member); })
      .any();
}

bool is_member(std::uint32_t index, const ReplicaStatus& voter) {
  const std::uint32_t replica_count = voter.member().generation().configuration().replica_count();
  // One replica does not grow in place: its machine alone could be rolled back to a quorum.
  return index < (replica_count == 1 ? 1 : std::max(voter.target_replica_count(), replica_count));
}

bool is_excluded(const Override& operator_override, std::uint32_t replica_index) {
  return std::ranges::count(operator_override.excluded_replicas(), replica_index) > 0;
}

ReplicaSet find_included_replicas(const ClusterView& view, const Override& operator_override) {
  ReplicaSet included;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    included[index] = !is_excluded(operator_override, index);
  }
  return included;
}

}  // namespace cedarline::directory::recovery
