#pragma once

#include <string>

#include "base/time.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// How long a member may lack a leader for no visible reason. A snapshot that is still
/// arriving is such a reason.
inline constexpr Duration member_stall_timeout = 60s;
/// How long a quorum may lack a store. It covers opening the largest one again.
inline constexpr Duration store_wait_timeout = 30s;

/// Decides when a running member stops. Stopping is always safe, but it is final: the member's
/// vote is lost. So a member keeps running for as long as a healed network could give it a quorum,
/// unless its generation is stale or has no store.
class MemberWatchdog {
 public:
  std::optional<std::string> find_stop_reason(TimePoint now, const ClusterView& view,
                                              const Override& operator_override);

 private:
  TimePoint store_deadline_ = no_deadline;
  TimePoint stall_deadline_ = no_deadline;
  std::uint64_t incoming_snapshot_size_ = 0;
};

}  // namespace cedarline::directory::recovery
