#include "directory/recovery/blocked_formation.hpp"

#include <algorithm>

#include "directory/recovery/formation.hpp"

namespace cedarline::directory::recovery {

std::optional<BlockedFormation> find_blocked_formation(const ClusterView& view) {
  if (!list_active_voters(view).empty()) {
    return std::nullopt;
  }
  const ReplicaSet reachable = view.get_reachable_replicas();
  const BlockedFormation blocked{
      .missing = find_missing_replicas(view, reachable),
      .unreachable = make_replica_range(view.get_replica_count()) & ~reachable};
  ReplicaSet offering;
  for (const std::uint32_t index : list_indexes(reachable)) {
    offering[index] = view.statuses[index]->member().has_offer();
  }
  const bool has_all_offers =
      ReplicaSet(find_newest_configuration(view).participants())[view.own_index] &&
      find_missing_replicas(view, offering).none();
  // Overrides that differ expire.
  const bool has_override = std::ranges::any_of(view.statuses, [](const auto& status) {
    return status && status->member().offer().has_operator_override();
  });
  if (blocked.missing.any() || (has_all_offers && !has_override && !plan_formation(view))) {
    return blocked;
  }
  return std::nullopt;
}

}  // namespace cedarline::directory::recovery
