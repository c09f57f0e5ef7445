#include "harness/checker/metrics/resume_wait.hpp"

namespace cedarline::harness::checker {

void ResumeWait::handle_run_record(const record::DirectoryFaultChanged& /*change*/) {
  const bool has_quorum = state_.get_quorum_loss_time() == infinite_future;
  if (!std::exchange(has_quorum_, has_quorum) && has_quorum) {
    for (auto& [index, start_time] : start_times_) {
      start_time = state_.get_reachable_time(*state_.find_device(index));
    }
  }
}

void ResumeWait::handle_record(const Device& device, const record::AttemptStarted& attempt) {
  if (attempt.kind == overlay::AttemptKind::password_sign_in) {
    start_times_.erase(device.index);
  } else if (attempt.kind == overlay::AttemptKind::resume &&
             state_.get_phase() == Phase::measurement) {
    start_times_.try_emplace(device.index, state_.get_reachable_time(device));
  }
}

void ResumeWait::handle_record(const Device& device, const record::ResumeGranted& /*grant*/) {
  close_sample(device, true);
}

void ResumeWait::handle_record(const Device& device, const record::SignInRefused& refusal) {
  if (!is_retryable(refusal.error)) {
    start_times_.erase(device.index);
  }
}

void ResumeWait::handle_record(const Device& device, const record::Superseded& /*superseded*/) {
  start_times_.erase(device.index);
}

void ResumeWait::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  close_sample(device, false);
}

void ResumeWait::close_samples() {
  for (const DeviceIndex index : get_sorted_keys(start_times_)) {
    close_sample(*state_.find_device(index), false);
  }
}

void ResumeWait::close_sample(const Device& device, bool is_granted) {
  if (const auto entry = start_times_.extract(device.index); entry && has_quorum_) {
    waits_.push_back({.duration = to_seconds(state_.get_reachable_time(device) - entry.mapped()),
                      .is_censored = !is_granted});
  }
}

void ResumeWait::add_findings(Findings& findings) const {
  findings.metrics["resume_wait_p50"] = compute_wait_quantile(waits_, 500);
  findings.metrics["resume_wait_max"] = compute_wait_quantile(waits_, 1000);
}

}  // namespace cedarline::harness::checker
