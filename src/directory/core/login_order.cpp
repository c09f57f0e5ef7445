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

tl::expected<CommandDate, ErrorCode> date_command(const LogDate& arrival, Duration skew,
                                                  const proto::ChallengeRequest& request,
                                                  const std::optional<StoredLogin>& stored) {
  const std::chrono::milliseconds age(std::min(request.command_age_ms(), command_age_ms_max));
  const Duration measured_time = arrival.time + skew - age;
  // Only the device knows the order of two commands that it was given together.
  const bool has_preceding = request.preceding_clock_era() == arrival.era;
  const Duration preceding_time =
      std::min(Duration(request.preceding_time_ns()), arrival.time + clock_lead_max);
  const Duration time =
      has_preceding ? std::max(measured_time, preceding_time + 1ns) : measured_time;
  CommandDate date{.latest = {arrival.era, time}, .clock_error = 2 * skew + time - measured_time};
  // Sums with a forged time must not overflow.
  const Duration earlier_time = std::max(Duration(request.command_time_ns()), Duration::min() / 4);
  if (request.clock_era() == arrival.era) {
    date.latest.time = std::min(time, earlier_time);
  }
  if (!stored || stored->date.time > arrival.time + clock_lead_max ||
      (has_preceding && stored->date == LogDate{arrival.era, preceding_time})) {
    return date;
  }
  const auto [stored_era, stored_time] = stored->date;
  const auto refuse_command = [&](Duration latest_time, bool is_comparable) {
    const bool is_older = is_comparable && latest_time < stored_time - stored->error &&
                          !is_within_drift(age, latest_time, stored_time);
    return tl::unexpected(is_older ? ErrorCode::superseded : ErrorCode::login_order_unknown);
  };
  // Time is only ever missing between two eras. So a time that is later than one of an earlier era
  // proves the order, and a time that is earlier proves nothing.
  const bool is_renewal = request.clock_era() != 0;
  if (is_renewal && request.clock_era() < arrival.era && request.clock_era() <= stored_era &&
      earlier_time < stored_time) {
    return refuse_command(earlier_time, /*is_comparable=*/true);
  }
  const Duration latest_time = date.latest.time + stored->missed_time.value_or(0s);
  if (is_within_drift(age, latest_time, stored_time)) {
    return tl::unexpected(ErrorCode::login_order_unknown);
  }
  if (is_renewal && request.clock_era() >= stored_era && request.clock_era() < arrival.era &&
      earlier_time > stored_time &&
      earlier_time >= stored_time - login_order_resolution + request.date_error_ms() * 1ms) {
    return date;
  }
  // A renewal loses a tie, or two logins could displace each other for ever.
  if (latest_time < stored_time || (is_renewal && latest_time == stored_time)) {
    return refuse_command(latest_time, stored->missed_time.has_value());
  }
  date.error_max = latest_time - stored_time + login_order_resolution;
  return date;
}

}  // namespace cedarline::directory
