#pragma once

#include <span>
#include <vector>

#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

enum class ReplicaRole : std::uint8_t { leader, follower, down };

/// Returns the indexes of the replicas that the `directory_fault` event hits, given the current
/// `roles` of all replicas. If no replica has the target's role, another one is hit. The
/// first `lost_count` of them never return.
std::vector<std::uint32_t> select_fault_targets(const Scenario& scenario, std::uint32_t event_index,
                                                std::span<const ReplicaRole> roles);

/// Returns the replicas on each side of the split that holds no majority.
std::vector<std::uint32_t> list_split_minority(const Scenario& scenario,
                                               const RegionSplitEvent& split);

}  // namespace cedarline::harness
