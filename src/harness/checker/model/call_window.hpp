#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "base/time.hpp"
#include "cedarline/types.hpp"

namespace cedarline::harness::checker {

/// Collects what both ends record about each call, and yields it a fixed time after its first
/// record. Judging a call then needs no assumption about the order of records from two hosts.
template <typename Call>
class CallWindow {
 public:
  explicit CallWindow(Duration length) : length_(length) {}

  Call& get_or_add(CallId id, Duration now) {
    const auto [entry, is_new] = calls_.try_emplace(id);
    if (is_new) {
      expiries_.emplace_back(now + length_, id);
    }
    return entry->second;
  }

  const Call* find_call(CallId id) const {
    const auto entry = calls_.find(id);
    return entry == calls_.end() ? nullptr : &entry->second;
  }

  /// Removes each call whose window ended before `time`, and calls visitor(id, call), which may add
  /// the call again.
  template <typename Visitor>
  void remove_expired(Duration time, const Visitor& visitor) {
    while (!expiries_.empty() && expiries_.front().first < time) {
      const auto entry = calls_.extract(expiries_.front().second);
      expiries_.pop_front();
      visitor(entry.key(), entry.mapped());
    }
  }

 private:
  Duration length_;
  absl::flat_hash_map<CallId, Call> calls_;
  std::deque<std::pair<Duration, CallId>> expiries_;
};

}  // namespace cedarline::harness::checker
