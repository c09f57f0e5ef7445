#include "harness/checker/clock_agreement.hpp"

#include <fmt/format.h>

namespace cedarline::harness::checker {
namespace {

constexpr Duration detectable_difference_max = 10min;

}  // namespace

void ClockAgreement::handle_time() {
  while (!expiry_times_.empty() && expiry_times_.front().first < state_.get_time()) {
    connections_.erase(expiry_times_.front().second);
    expiry_times_.pop_front();
  }
}

void ClockAgreement::handle_record(const Device& device, const record::CallConnected& connected) {
  if (connections_.try_emplace(connected.call, Connection{&device, state_.get_time()}).second) {
    expiry_times_.emplace_back(state_.get_time() + detectable_difference_max, connected.call);
  }
}

void ClockAgreement::handle_record(const Device& device, const record::CallCommandSent& command) {
  const auto entry = connections_.find(command.call);
  if (command.kind != CommandKind::answer || entry == connections_.end()) {
    return;
  }
  const Device& caller = *entry->second.device;
  const Duration difference = state_.get_time() - entry->second.time;
  if (caller.start.host != device.start.host &&
      difference > state_.get_clock_error(device, caller)) {
    difference_max_ = std::max(difference_max_, difference);
  }
}

void ClockAgreement::add_findings(Findings& findings) const {
  if (difference_max_ > 0s) {
    findings.invalid_reasons.push_back(
        fmt::format("two hosts' clocks differ by at least {:.3f} s, which exceeds the sum of their "
                    "bounds; run `check` with a larger --clock-error",
                    to_seconds(difference_max_)));
  }
}

}  // namespace cedarline::harness::checker
