#pragma once

#include <algorithm>

#include "overlay/services.hpp"

namespace cedarline::supernode {

/// The share of each relay that a pool without enough candidates keeps from new calls, so that it
/// carries every admitted call after a storm has taken a third of it, or its largest member.
class RecoveryReserve {
 public:
  /// Takes each sample of the directory, and returns the share. `largest_uplink_share` is that of
  /// one supernode in the pool.
  double update_share(TimePoint now, const overlay::PoolSample& sample,
                      double largest_uplink_share = 0) {
    // The upper limit bounds what a falsely gossiped uplink can take from new calls.
    const double surviving_share = 1 - std::clamp(largest_uplink_share, 1.0 / 3, 0.5);
    constexpr Duration storm_duration = 20min;
    if (sample.supernode_count >= peak_count_ || now - peak_time_ > storm_duration) {
      peak_count_ = sample.supernode_count;
      peak_time_ = now;
    }
    // The only supernode has no other whose calls it could take.
    if (sample.supernode_count <= 1 || sample.candidate_count >= sample.supernode_count) {
      return 0;
    }
    // The supernodes that the current storm has taken need no reserve any more.
    const double share = 1 - surviving_share * peak_count_ / sample.supernode_count;
    constexpr double rounding_error_max = 1e-9;
    return share > rounding_error_max ? share : 0;
  }

 private:
  TimePoint peak_time_;
  std::uint32_t peak_count_ = 0;
};

}  // namespace cedarline::supernode
