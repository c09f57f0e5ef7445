#include "directory/core/login_order.hpp"

namespace cedarline::directory {
namespace {

/// About 35 years, which cannot overflow a Duration.
constexpr std::uint64_t command_age_ms_max = std::uint64_t{1} << 40;
/// No replica's log clock leads another's by this much, so a date that is further ahead is forged.
constexpr Duration clock_lead_max = 10s;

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
    return tl::unexpected(ErrorCode::superseded);
  }
  const Duration missed_time = stored->missed_time.value_or(0s);
  // For a first challenge, the log's delay covers the lag of this replica's clock, so a command
  // that follows a grant is never refused. A renewal loses a tie, or two logins could displace each
  // other for ever.
  const bool is_newer = is_renewal
                            ? date.time + missed_time > stored_time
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
