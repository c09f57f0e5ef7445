#pragma once

#include <string>

#include "base/time.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// Covers opening the largest store again.
inline constexpr Duration store_wait_timeout = 30s;

/// Stops a member that has a quorum, if its generation is stale or has no store. The replicas then
/// form another, or report that they wait for an operator.
class DataWatchdog {
 public:
  std::optional<std::string> find_stop_reason(TimePoint now, const ClusterView& view);

 private:
  TimePoint store_deadline_ = no_deadline;
};

}  // namespace cedarline::directory::recovery
