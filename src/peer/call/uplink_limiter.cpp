#include "peer/call/uplink_limiter.hpp"

#include <utility>

namespace cedarline::peer {
namespace {

/// Two packets of the low rate a second.
constexpr double limit_kbps_min = call::low_rate_kbps / 4;
constexpr Duration persistent_ramp_duration = 14s;
constexpr Duration transient_ramp_duration = 3s;
constexpr Duration transient_duration_max = 1500ms;
/// A report this long after the return to the full rate starts a new series.
constexpr Duration series_timeout = 16s;
constexpr Duration drained_duration_min = 4s;
/// A failed return can lose a second of speech, whereas the low rate loses only quality.
constexpr Backoff return_delay{24s, 48s};

}  // namespace

void UplinkLimiter::add_frame(std::size_t size) {
  constexpr double gain = 1.0 / 16;
  const double kbps = static_cast<double>(call::get_audio_wire_size(size)) * 8 / 1000 /
                      to_seconds(audio_frame_interval);
  full_rate_kbps_ += (full_rate_kbps_ == 0 ? 1 : gain) * (kbps - full_rate_kbps_);
}

void UplinkLimiter::handle_backlog(TimePoint now, std::uint32_t delivered_kbps) {
  // A queue that the low rate had drained, and that is back, is the call's own and will overflow.
  const bool had_drained =
      std::exchange(queue_time_, now) + drained_duration_min <= low_rate_expiry_;
  const bool has_just_returned = !is_low_rate(now) && now < low_rate_expiry_ + series_timeout;
  if (delivered_kbps >= unlimited_backlog_kbps && !(has_just_returned && had_drained)) {
    return;
  }
  initial_kbps_ = std::max(std::min(delivered_rate_share * delivered_kbps,
                                    get_limit_kbps(now).value_or(full_rate_kbps_)),
                           limit_kbps_min);
  if (has_just_returned) {
    ++failed_return_count_;
  } else if (!is_low_rate(now)) {
    first_report_time_ = now;
    failed_return_count_ = 0;
  }
  report_time_ = now;
  low_rate_expiry_ =
      now + (failed_return_count_ == 0 ? get_ramp_duration()
                                       : return_delay.get_limit(failed_return_count_ - 1));
}

bool UplinkLimiter::is_backlog_persistent() const {
  return report_time_ >= first_report_time_ + transient_duration_max;
}

Duration UplinkLimiter::get_ramp_duration() const {
  return is_backlog_persistent() ? persistent_ramp_duration : transient_ramp_duration;
}

std::optional<double> UplinkLimiter::get_limit_kbps(TimePoint now) const {
  if (!is_low_rate(now)) {
    return std::nullopt;
  }
  const double progress = to_seconds(now - report_time_) / to_seconds(get_ramp_duration());
  const double kbps = initial_kbps_ + full_rate_kbps_ * progress * progress;
  return kbps < full_rate_kbps_ ? std::optional(kbps) : std::nullopt;
}

}  // namespace cedarline::peer
