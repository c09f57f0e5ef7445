#pragma once

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// The replicas have no quorum, and cannot safely form a generation by themselves.
struct BlockedFormation {
  /// The replicas whose return would end the wait. Empty if the offers allow no plan.
  ReplicaSet missing;
  /// The replicas that an override has to exclude.
  ReplicaSet unreachable;
};

std::optional<BlockedFormation> find_blocked_formation(const ClusterView& view);

}  // namespace cedarline::directory::recovery
