#pragma once

#include "base/time.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

/// A leader whose disk or CPU is slow delays every replica's entries, so it resigns if another
/// replica is clearly faster.
class LeaderTransferPolicy {
 public:
  /// Longer than the effect of a single stall.
  static constexpr Duration slow_duration_min = 2s;

  /// Returns MemberStatus::stall_share after a status request from `start_time` to `now`.
  double record_status_request(TimePoint start_time, TimePoint now);

  /// Called periodically. Returns the etcd member that should lead instead of the own one, if any.
  std::optional<std::uint64_t> choose_successor(TimePoint now, const ClusterView& view);

 private:
  double stall_share_ = 0;
  TimePoint last_answer_time_;
  TimePoint transfer_time_ = no_deadline;
};

}  // namespace cedarline::directory::recovery
