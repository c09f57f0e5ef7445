// What `status`, `recover` and `restore` derive from the replicas' statuses. No replica acts on it.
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

/// Returns the count before any pending addition. Only for advice: after a `restore` it comes from
/// the own used_address_count, on which the replicas need not agree.
std::uint32_t find_previous_replica_count(const ClusterView& view);

/// Returns the replica count for `restore` and `recover`. It leaves out the replicas of an addition
/// that no member has admitted. Those that are added to a single replica are there to be restored.
std::uint32_t count_started_replicas(std::uint32_t address_count, std::uint32_t used_address_count);
/// The same, if every running replica agrees that the others have not started.
std::uint32_t count_started_replicas(const ClusterView& view);

}  // namespace cedarline::directory::recovery
