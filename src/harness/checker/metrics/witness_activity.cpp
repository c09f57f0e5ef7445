#include "harness/checker/metrics/witness_activity.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration directory_permit_time_max = 3s;

}  // namespace

void WitnessActivity::handle_record(const Device& /*device*/,
                                    const record::WitnessSampled& sample) {
  // A sample that begins in the warm-up holds some of its traffic.
  if (sample.interval_ms == 0 ||
      !state_.is_measured(state_.get_time() - std::chrono::milliseconds(sample.interval_ms))) {
    return;
  }
  ++sample_count_;
  sent_bits_ += 8.0 * sample.sent_bytes;
  sampled_milliseconds_ += sample.interval_ms;
  kbps_max_ = std::max(kbps_max_, 8.0 * sample.sent_bytes / sample.interval_ms);
  floor_acknowledgement_count_ += sample.floor_acknowledgement_count;
}

void WitnessActivity::handle_record(const Device& /*device*/,
                                    const record::WitnessRolledBack& /*rollback*/) {
  ++rollback_count_;
}

bool WitnessActivity::is_without_directory(const Device& device) const {
  Duration outage_start = state_.get_quorum_loss_time();
  if (device.status.is_isolated && device.impairment.is_cut_off_from_directory) {
    outage_start = std::min(outage_start, device.isolations.back().min);
  }
  return state_.get_time() > outage_start + directory_permit_time_max;
}

void WitnessActivity::handle_record(const Device& device, const record::CallDialed& dial) {
  const auto is_stale = [&](const Device* end) {
    return end->is_replaced() && !end->has_ended_session && end->status.is_reachable &&
           !are_separated(device, *end);
  };
  const User* callee = state_.find_user(dial.user);
  if (is_without_directory(device) &&
      (is_stale(&device) ||
       (callee != nullptr && std::ranges::any_of(callee->devices, is_stale)))) {
    ++stale_dial_count_;
  }
}

void WitnessActivity::handle_record(const Device& device, const record::Ringing& /*ringing*/) {
  ring_count_ += is_without_directory(device) ? 1 : 0;
}

void WitnessActivity::add_findings(Findings& findings) const {
  findings.metrics["witness_kbps_mean"] = {
      sample_count_ == 0 ? 0 : sent_bits_ / sampled_milliseconds_, sample_count_};
  findings.metrics["witness_kbps_max"] = {kbps_max_, sample_count_};
  findings.counters["witness_floor_acknowledgements"] = floor_acknowledgement_count_;
  findings.counters["witness_rollbacks"] = rollback_count_;
  findings.counters["rings_without_directory"] = ring_count_;
  findings.counters["stale_dials_without_directory"] = stale_dial_count_;
}

}  // namespace cedarline::harness::checker
