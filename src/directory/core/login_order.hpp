// Decides whether a sign_in command is newer than the stored login. models/logins.pml has the
// rules.
#pragma once

#include <tl/expected.hpp>

#include "directory/core/log_entry.hpp"

namespace cedarline::directory {

struct StoredLogin {
  LogDate date;
  /// What the log clock has missed since the era of `date`, if that is known.
  std::optional<Duration> missed_time;
};

/// Returns the latest date at which the user can have given the command, if that is provably after
/// `stored`. The error is `superseded` if it is provably before, or else `login_order_unknown`. The
/// request arrived `log_delay` before `now`.
tl::expected<LogDate, ErrorCode> date_command(const LogDate& now, Duration log_delay,
                                              const proto::ChallengeRequest& request,
                                              const std::optional<StoredLogin>& stored);

inline bool is_dated_after(const LogDate& date, const StoredLogin& stored) {
  return date.time + stored.missed_time.value_or(0s) > stored.date.time;
}

/// Whether the command that date_command has dated at `date` may yet have preceded `stored`.
inline bool has_uncertain_order(const LogDate& date, const proto::ChallengeRequest& request,
                                const StoredLogin& stored) {
  return request.date_error_ms() != 0 &&
         date.time + stored.missed_time.value_or(0s) - request.date_error_ms() * 1ms <
             stored.date.time;
}

}  // namespace cedarline::directory
