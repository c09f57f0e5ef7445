#include "harness/checker/metrics/takeover_wait.hpp"

namespace cedarline::harness::checker {
namespace {

/// A longer wait outlasts the reply to `sign_in`, so the user sees a refusal.
constexpr double delay_threshold_seconds = 5;

}  // namespace

void TakeoverWait::handle_record(const Device& device, const record::CommandSent& command) {
  if (command.kind == CommandKind::sign_in && device.user->owner != nullptr &&
      state_.get_phase() == Phase::measurement) {
    start_times_.try_emplace(device.index, state_.get_reachable_time(device));
  }
}

void TakeoverWait::handle_record(const Device& device, const record::SignedIn& /*signed_in*/) {
  close_sample(device, true);
}

void TakeoverWait::handle_record(const Device& device, const record::SignInRefused& refusal) {
  if (!is_retryable(refusal.error)) {
    start_times_.erase(device.index);
  }
}

void TakeoverWait::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  close_sample(device, false);
}

void TakeoverWait::close_samples() {
  for (const DeviceIndex index : get_sorted_keys(start_times_)) {
    close_sample(*state_.find_device(index), false);
  }
}

void TakeoverWait::close_sample(const Device& device, bool is_granted) {
  const auto entry = start_times_.extract(device.index);
  if (!entry) {
    return;
  }
  const double seconds = to_seconds(state_.get_reachable_time(device) - entry.mapped());
  if (is_granted || seconds > delay_threshold_seconds) {
    waits_.push_back({.duration = seconds, .is_censored = !is_granted});
  }
}

void TakeoverWait::add_findings(Findings& findings) const {
  findings.metrics["takeover_wait_p50"] = compute_wait_quantile(waits_, 500);
  findings.metrics["takeover_wait_p99"] = compute_wait_quantile(waits_, 990);
  findings.metrics["takeover_wait_max"] = compute_wait_quantile(waits_, 1000);
  const auto delayed_count = std::ranges::count_if(
      waits_, [](const WaitSample& wait) { return wait.duration > delay_threshold_seconds; });
  findings.metrics["takeover_delayed_rate"] =
      compute_ratio(static_cast<double>(delayed_count), waits_.size());
}

}  // namespace cedarline::harness::checker
