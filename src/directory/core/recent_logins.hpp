#pragma once

#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace cedarline::directory {

/// When users gave the commands for their latest password sign-ins, in log time. A sign-in that was
/// cut off before its first challenge has no generation to be conditional on, so this is what keeps
/// its retries from displacing a newer login.
class RecentLogins {
 public:
  void record_login(Duration log_time, UserId user, Duration command_time) {
    if (log_time >= rotation_time_) {
      rotation_time_ = log_time + retention_min;
      previous_ = std::exchange(current_, {});
    }
    current_[user] = command_time;
  }

  bool has_login_after(UserId user, Duration command_time) const {
    const auto& logins = current_.contains(user) ? current_ : previous_;
    const auto match = logins.find(user);
    return match != logins.end() && match->second > command_time;
  }

 private:
  /// Above the longest retry-after.
  static constexpr Duration retention_min = 15min;

  Duration rotation_time_{};
  absl::flat_hash_map<UserId, Duration> current_;
  absl::flat_hash_map<UserId, Duration> previous_;
};

}  // namespace cedarline::directory
