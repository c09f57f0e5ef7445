#include "directory/recovery/lag_detector.hpp"

#include <algorithm>
#include <functional>

#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {

std::vector<const ReplicaStatus*> list_up_to_date_peers(const ClusterView& view) {
  const std::uint64_t generation_id = view.get_own_status().store().position().generation_id();
  std::vector<const ReplicaStatus*> peers;
  for (const std::uint32_t index : list_active_voters(view)) {
    const ReplicaStatus& status = *view.statuses[index];
    if (index != view.own_index && is_up_to_date(status.store()) &&
        status.store().position().generation_id() == generation_id) {
      peers.push_back(&status);
    }
  }
  return peers;
}

bool is_up_to_date(const StoreStatus& store) {
  return store.is_caught_up() && !store.is_lagging() && !store.is_comparison_pending() &&
         !store.keys().is_retired();
}

bool has_newest_keys(const ClusterView& view, const StoreStatus& store) {
  return std::ranges::none_of(view.statuses, [&](const auto& status) {
    return status && !is_foreign(status->store().keys().network_id(), view.network_id) &&
           status->store().keys().network_serial() > store.keys().network_serial();
  });
}

bool LagDetector::detect_lag(TimePoint now, const ClusterView& view) {
  const StoreStatus& store = view.get_own_status().store();
  const std::vector<const ReplicaStatus*> peers = list_up_to_date_peers(view);
  if (!store.is_caught_up() || !view.get_service_quorum().is_reached_by(peers.size())) {
    // A minority cannot take over the clients of the others.
    *this = {};
    return false;
  }
  if (now >= deadline_) {
    if (store.applied_revision() < expected_revision_) {
      lag_end_time_ = now + hold_duration;
    }
    std::vector<std::uint64_t> revisions;
    revisions.reserve(peers.size());
    for (const ReplicaStatus* peer : peers) {
      revisions.push_back(peer->store().applied_revision());
    }
    std::ranges::sort(revisions, std::greater());
    expected_revision_ = revisions[view.get_service_quorum().get_size() - 1];
    deadline_ = now + lag_max + view.rtt_max;
  }
  return now < lag_end_time_;
}

}  // namespace cedarline::directory::recovery
