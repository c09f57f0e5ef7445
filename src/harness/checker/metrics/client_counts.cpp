#include "harness/checker/metrics/client_counts.hpp"

namespace cedarline::harness::checker {

void ClientCounts::handle_time() {
  const std::size_t second = state_.get_second(state_.get_time());
  if (state_.is_observing() && second > available_counts_.size()) {
    available_counts_.resize(second, available_count_);
    online_counts_.resize(second, online_count_);
    attached_counts_.resize(second, attached_count_);
  }
}

void ClientCounts::handle_run_record(const record::PhaseStarted& started) {
  if (started.phase == Phase::measurement && state_.get_phase() == Phase::warm_up) {
    initial_online_count_ = online_count_;
  }
}

void ClientCounts::handle_status(const Device& device, DeviceStatus previous) {
  available_count_ += int{device.status.is_available} - int{previous.is_available};
  online_count_ += int{device.status.is_online} - int{previous.is_online};
  attached_count_ += int{device.status.is_attached} - int{previous.is_attached};
}

void ClientCounts::add_findings(Findings& findings) {
  findings.counters["clients_signed_in_at_start"] = initial_online_count_;
  findings.timeline.push_back({"clients", "running", available_counts_});
  findings.timeline.push_back({"clients", "signed_in", online_counts_});
  findings.timeline.push_back({"clients", "attached_to_live_primary", attached_counts_});
}

}  // namespace cedarline::harness::checker
