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
  if (target == DirectoryTarget::all) {
    return replicas;
  }
  std::ranges::sort(replicas, {}, [&](std::uint32_t replica) {
    const bool is_leader = roles[replica] == ReplicaRole::leader;
    const bool has_wrong_role =
        target != DirectoryTarget::minority && is_leader != (target == DirectoryTarget::leader);
    return std::tuple(has_wrong_role, roles[replica] == ReplicaRole::down,
                      hash_integers(scenario.seed, Stream::victim, event_index, replica));
  });
  replicas.resize(target == DirectoryTarget::minority ? (roles.size() - 1) / 2 : 1);
  return replicas;
}

}  // namespace cedarline::harness
