// What an operator needs to know before `recover`.
#pragma once

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// Returns nothing while the replicas have a quorum, or can safely form a generation by themselves.
/// Otherwise returns those whose return would end the wait: none, if the offers allow no plan.
std::optional<ReplicaSet> find_blocked_formation(const ClusterView& view);

/// Returns on how many of the answering replicas each acknowledged write was stored, at least. It
/// is lost only if that many of their disks were rolled back or damaged unnoticed. With 0, nothing
/// proves that they have it. The own status may be absent.
std::uint32_t count_guaranteed_copies(const ClusterView& view);

/// Returns why even `recover` would form no generation: its source may be of another network.
std::optional<std::string> find_forced_conflict(const ClusterView& view);

}  // namespace cedarline::directory::recovery
