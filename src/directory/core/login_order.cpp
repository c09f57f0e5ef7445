#include "directory/core/login_order.hpp"

#include "base/constants.hpp"

namespace cedarline::directory {
namespace {

/// About 35 years, which cannot overflow a Duration.
constexpr std::uint64_t command_age_ms_max = std::uint64_t{1} << 40;
/// No replica's log clock leads another's by this much, so a date that is further ahead is forged.
constexpr Duration clock_lead_max = 10s;
/// Drift below this is tolerated, like a round trip, which no attempt outlasts.
constexpr Duration tolerated_drift_error = reply_deadline;

/// Returns whether clock drift can have reversed the order of two dates. The command's `age` bounds
/// the time that either of the two was measured over.
bool is_within_drift(Duration age, Duration time, Duration stored_time) {
  const Duration error = age / 1'000'000 * 2 * clock_drift_ppm_max;
  return error > tolerated_drift_error && time >= stored_time - error &&
         time <= stored_time + error;
}

}  // namespace

tl::expected<LogDate, ErrorCode> date_command(const LogDate& now, Duration log_delay,
                                              const proto::ChallengeRequest& request,
                                              const std::optional<StoredLogin>& stored) {
  const std::chrono::milliseconds age(std::min(request.command_age_ms(), command_age_ms_max));
  // Only the device knows the order of two commands that it was given together. Dating the second
  // just after the first adds no error.
  const Duration time_min = request.preceding_clock_era() == now.era
                                ? std::min(Duration(request.preceding_time_ns()), now.time) + 1ns
                                : Duration::min();
  LogDate date{now.era, std::max(now.time - log_delay - age, time_min)};
  const Duration earlier_time(request.command_time_ns());
  if (request.clock_era() == now.era) {
    date.time = std::min(date.time, earlier_time);
  }
  if (!stored || stored->date.time > now.time + clock_lead_max) {
    return date;
  }
  // Time is only ever missing between two eras. So a time that is later than one of an earlier era
  // proves the order, and a time that is earlier proves nothing.
  const auto [stored_era, stored_time] = stored->date;
  const bool is_renewal = request.clock_era() != 0;
  if (is_renewal && request.clock_era() <= stored_era && earlier_time < stored_time) {
    return tl::unexpected(is_within_drift(age, earlier_time, stored_time)
                              ? ErrorCode::login_order_unknown
                              : ErrorCode::superseded);
  }
  const Duration missed_time = stored->missed_time.value_or(0s);
  if (is_within_drift(age, date.time + missed_time, stored_time)) {
    return tl::unexpected(ErrorCode::login_order_unknown);
  }
  // For a first challenge, the log's delay covers the lag of this replica's clock, so a command
  // that follows a grant is never refused. A renewal loses a tie, or two logins could displace each
  // other for ever.
  const bool is_newer = is_renewal
                            ? is_dated_after(date, *stored)
                            : std::max(now.time - age, time_min) + missed_time >= stored_time;
  const bool was_dated_newer = is_renewal && request.clock_era() >= stored_era &&
                               request.clock_era() < now.era && earlier_time > stored_time;
  if (is_newer || was_dated_newer) {
    return date;
  }
  return tl::unexpected(stored->missed_time ? ErrorCode::superseded
                                            : ErrorCode::login_order_unknown);
}

}  // namespace cedarline::directory
