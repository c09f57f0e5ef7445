#include "directory/recovery/configuration.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {
namespace {

const Generation* find_disk_generation(const ClusterView& view, std::uint32_t index) {
  if (!view.statuses[index]) {
    return nullptr;
  }
  const MemberStatus& member = view.statuses[index]->member();
  if (member.has_offer()) {
    return member.offer().has_generation() ? &member.offer().generation() : nullptr;
  }
  return member.has_generation() ? &member.generation() : nullptr;
}

}  // namespace

Configuration make_full_configuration(std::uint64_t generation_number,
                                      std::uint32_t replica_count) {
  Configuration configuration;
  configuration.set_generation_number(generation_number);
  configuration.set_replica_count(replica_count);
  configuration.set_participants(make_replica_range(replica_count).to_ulong());
  configuration.set_initial_voters(configuration.participants());
  return configuration;
}

std::optional<std::uint32_t> find_newest_configuration_owner(const ClusterView& view) {
  const auto rank_replica = [&](std::uint32_t index) {
    const Generation& generation = *find_disk_generation(view, index);
    const Configuration& configuration = generation.configuration();
    return std::tuple(
        !generation.is_origin(), generation.history_number(),
        generation.has_configuration() ? configuration.generation_number() : generation.number(),
        configuration.revision());
  };
  std::optional<std::uint32_t> newest_index;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (find_disk_generation(view, index) != nullptr &&
        (!newest_index || rank_replica(*newest_index) < rank_replica(index))) {
      newest_index = index;
    }
  }
  return newest_index;
}

const Generation* find_newest_generation(const ClusterView& view) {
  const auto index = find_newest_configuration_owner(view);
  return index ? find_disk_generation(view, *index) : nullptr;
}

Configuration find_newest_configuration(const ClusterView& view) {
  const Generation* const newest = find_newest_generation(view);
  if (newest != nullptr && newest->has_configuration()) {
    return newest->configuration();
  }
  return make_full_configuration(newest != nullptr ? newest->number() : 0,
                                 view.get_replica_count());
}

ReplicaSet find_needed_participants(const ClusterView& view) {
  const Configuration configuration = find_newest_configuration(view);
  const Quorum quorum = Quorum::from_configuration(configuration);
  const ReplicaSet participants(configuration.participants());
  const ReplicaSet present = participants & view.get_reachable_replicas();
  // Before the first log, the missing replica may be the only one with the import.
  const ReplicaSet with_log = view.select_members([](const MemberStatus& member) {
    return member.offer().has_log() || member.role() != ROLE_STOPPED;
  });
  const ReplicaSet voters =
      ReplicaSet(configuration.initial_voters()) &
      view.select_members([](auto& member) { return !member.offer().is_disk_full(); });
  const bool may_lack_absent =
      (participants & ~present).count() <= quorum.get_missing_count_max() &&
      !configuration.needs_all_participants() && (present & with_log).any() &&
      is_subset(participants, make_replica_range(configuration.replica_count())) &&
      quorum.is_reached_by(voters.count());
  return may_lack_absent ? present : participants;
}

bool has_outdated_addresses(const ClusterView& view) {
  const Configuration newest = find_newest_configuration(view);
  const ReplicaSet replicas = make_replica_range(newest.replica_count());
  if (newest.replica_count() >= view.get_replica_count() || !replicas[view.own_index] ||
      !is_subset(newest.participants(), replicas)) {
    return false;
  }
  const ReplicaSet with_short_list = replicas & view.select_replicas([&](auto& status) {
    return std::cmp_equal(status.peer_addresses_size(), newest.replica_count());
  });
  const auto has_newest = [&](std::uint32_t index) {
    const Generation* const generation = find_disk_generation(view, index);
    return generation != nullptr && !is_older(generation->configuration(), newest);
  };
  return Quorum::from_configuration(newest).is_reached_by(with_short_list.count()) &&
         std::ranges::any_of(list_indexes(with_short_list), has_newest);
}

bool is_older(const Configuration& configuration, const Configuration& other) {
  return std::pair(configuration.generation_number(), configuration.revision()) <
         std::pair(other.generation_number(), other.revision());
}

}  // namespace cedarline::directory::recovery
