#pragma once

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "base/constants.hpp"
#include "base/ids.hpp"

namespace cedarline::directory {

/// When each user's ring permits have certainly expired, on this replica's clock. Every replica
/// applies every permit, after the callee sent the request from which it counts the lifetime.
class PermitTable {
 public:
  /// Permits are not stored, so any user may hold one that was applied before `start_time`.
  explicit PermitTable(TimePoint start_time) : initial_expiry_(start_time + permit_wait) {}

  void record_permit(TimePoint now, UserId user) { expiries_[user] = now + permit_wait; }

  TimePoint get_expiry(UserId user) const {
    const auto match = expiries_.find(user);
    return match == expiries_.end() ? initial_expiry_ : std::max(initial_expiry_, match->second);
  }

  void erase_expired(TimePoint now) {
    absl::erase_if(expiries_, [&](const auto& entry) { return entry.second <= now; });
  }

 private:
  TimePoint initial_expiry_;
  absl::flat_hash_map<UserId, TimePoint> expiries_;
};

}  // namespace cedarline::directory
