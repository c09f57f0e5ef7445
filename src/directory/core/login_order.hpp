// Decides whether a sign_in command is newer than the stored login. A command's date is an
// interval, which is given as its latest time and its error. models/login_intervals.pml has the
// rule for two intervals, and models/logins.pml those for retries and eras.
#pragma once

#include <tl/expected.hpp>

#include "directory/core/log_entry.hpp"

namespace cedarline::directory {

/// A login never displaces one whose command is later by more than this, apart from clock drift.
/// Without it, the jitter of one reply could refuse a login that follows another's grant.
inline constexpr Duration login_order_resolution = 250ms;

struct StoredLogin {
  LogDate date;
  /// What the log clock has missed since the era of `date`, if that is known.
  std::optional<Duration> missed_time;
  Duration error{};
};

struct CommandDate {
  LogDate latest;
  /// The error of `latest`, apart from the transit of the request, which the device measures.
  Duration clock_error{};
  /// The command is proven newer than the stored login only if its whole error is at most this.
  std::optional<Duration> error_max;
};

/// The error is `superseded` if the command is provably before `stored`, and `login_order_unknown`
/// if it cannot be proven after it. The request arrived at `arrival`, on a clock that leads or lags
/// the leader's by up to `skew`.
tl::expected<CommandDate, ErrorCode> date_command(const LogDate& arrival, Duration skew,
                                                  const proto::ChallengeRequest& request,
                                                  const std::optional<StoredLogin>& stored);

}  // namespace cedarline::directory
