#pragma once

#include <algorithm>

#include "overlay/services.hpp"

namespace cedarline::supernode {

/// The share of each relay that a pool without enough candidates keeps from new calls, so that it
/// carries every admitted call after a storm has taken a third of it.
class RecoveryReserve {
 public:
  /// Takes each sample of the directory, and returns the share.
  double update_share(TimePoint now, const overlay::PoolSample& sample) {
    constexpr double surviving_share = 2.0 / 3;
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
    return std::max(1 - surviving_share * peak_count_ / sample.supernode_count, 0.0);
  }

 private:
  TimePoint peak_time_;
  std::uint32_t peak_count_ = 0;
};

}  // namespace cedarline::supernode
