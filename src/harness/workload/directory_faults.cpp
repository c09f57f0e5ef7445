#include "harness/workload/directory_faults.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "harness/workload/distributions.hpp"

namespace cedarline::harness {

std::vector<std::uint32_t> select_fault_targets(const Scenario& scenario, std::uint32_t event_index,
                                                std::span<const ReplicaRole> roles) {
  const DirectoryTarget target =
      std::get<DirectoryFaultEvent>(scenario.events[event_index].action).target;
  std::vector<std::uint32_t> replicas(roles.size());
  std::iota(replicas.begin(), replicas.end(), 0);
  std::ranges::sort(replicas, {}, [&](std::uint32_t replica) {
    const bool is_leader = roles[replica] == ReplicaRole::leader;
    const bool has_wrong_role = (target == DirectoryTarget::leader && !is_leader) ||
                                (target == DirectoryTarget::follower && is_leader);
    return std::tuple(has_wrong_role, roles[replica] == ReplicaRole::down,
                      hash_integers(scenario.seed, Stream::victim, event_index, replica));
  });
  replicas.resize(count_fault_targets(target, static_cast<std::uint32_t>(roles.size())));
  return replicas;
}

std::vector<std::uint32_t> list_split_minority(const Scenario& scenario,
                                               const RegionSplitEvent& split) {
  const std::uint32_t replica_count = scenario.directory.replicas;
  std::vector<std::uint32_t> replicas;
  for (std::uint32_t replica = 0; replica < replica_count; ++replica) {
    const std::uint32_t side_size =
        replica < split.replica_count ? split.replica_count : replica_count - split.replica_count;
    if (2 * side_size <= replica_count) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

}  // namespace cedarline::harness
