#include "harness/checker/promises/storm_recovery.hpp"

#include <fmt/format.h>

namespace cedarline::harness::checker {
namespace {

constexpr Duration recovery_time_max = 10min;
constexpr std::uint32_t recovered_permille_min = 950;

}  // namespace

void StormRecovery::handle_record(const Device& device, const record::Started& started) {
  if (started.cause == StartCause::restart && state_.is_observing()) {
    restarted_devices_[device.index] = &device;
  }
}

void StormRecovery::handle_record(const Device& device, const record::SignedIn& /*signed_in*/) {
  if (restarted_devices_.erase(device.index) != 0) {
    add_sample(device, to_seconds(state_.get_time() - device.started_at));
  }
}

void StormRecovery::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  if (restarted_devices_.erase(device.index) == 0 || device.has_ended_session ||
      device.user->current != &device) {
    return;
  }
  const Duration wait = state_.get_time() - device.started_at;
  if (wait > recovery_time_max) {
    add_sample(device, infinity);
  } else if (wait > reply_deadline) {  // Before that, not even an answer was due.
    ++result_.checked_count;
    sign_in_times_.push_back({.duration = to_seconds(wait), .is_censored = true});
    departures_.emplace_back(&device, to_seconds(wait));
  }
}

void StormRecovery::close_samples() {
  for (const DeviceIndex index : get_sorted_keys(restarted_devices_)) {
    if (const Device& device = *restarted_devices_.at(index); device.user->current == &device) {
      add_sample(device, infinity);
    }
  }
  restarted_devices_.clear();
}

void StormRecovery::add_sample(const Device& device, double seconds) {
  ++result_.checked_count;
  sign_in_times_.push_back({.duration = seconds});
  if (seconds > to_seconds(recovery_time_max)) {
    state_.add_violation(result_, device,
                         fmt::format("it restarted at {} and was not signed in {:.0f} s later",
                                     state_.format_time(device.started_at),
                                     to_seconds(state_.get_time() - device.started_at)));
  }
}

void StormRecovery::add_findings(Findings& findings) {
  const Metric quantile = compute_wait_quantile(sign_in_times_, recovered_permille_min);
  findings.metrics["time_to_sign_in_p95"] = quantile;
  findings.counters["restarts_not_signed_in"] = result_.violation_count;
  if (quantile.value <= to_seconds(recovery_time_max)) {
    result_.violation_count = 0;
    result_.examples.clear();
  } else if (result_.violation_count == 0) {
    const auto& [device, seconds] =
        *std::ranges::max_element(departures_, {}, &std::pair<const Device*, double>::second);
    state_.add_violation(result_, *device,
                         fmt::format("it was not signed in when it stopped {:.1f} s after its "
                                     "restart, and no client waited longer",
                                     seconds));
  }
  findings.promises.push_back(result_);
}

}  // namespace cedarline::harness::checker
