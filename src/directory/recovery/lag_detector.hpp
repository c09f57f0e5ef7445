#pragma once

#include "base/time.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// Whether a client that is redirected to the replica would be answered promptly.
bool is_up_to_date(const StoreStatus& store);

/// Whether no replica of this network that answers has a higher serial than `store`'s replica.
bool has_newest_keys(const ClusterView& view, const StoreStatus& store);

/// Returns the other voters that are up to date in the own store's generation.
std::vector<const ReplicaStatus*> list_up_to_date_peers(const ClusterView& view);

/// Detects that this replica applies the log later than a majority of the replicas. A log that is
/// slow or stopped for all of them is no lag.
class LagDetector {
 public:
  /// The own store must have applied a majority's revision this long after learning of it, plus
  /// ClusterView::rtt_max: the news may take a shorter path than the entry.
  static constexpr Duration lag_max = 100ms;
  /// A replica that is slow only under load would otherwise take its clients back at once.
  static constexpr Duration hold_duration = 1s;

  /// Called periodically. Returns whether the replica lags.
  bool detect_lag(TimePoint now, const ClusterView& view);

 private:
  std::uint64_t expected_revision_ = 0;
  TimePoint deadline_ = TimePoint::min();
  TimePoint lag_end_time_ = TimePoint::min();
};

}  // namespace cedarline::directory::recovery
