#include "harness/checker/metrics/missed_call_lag.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration lag_bound = 60s;

}  // namespace

void MissedCallLag::handle_record(const Device& /*device*/, const record::CallDialed& dial) {
  const User* user = state_.find_user(dial.user);
  const Device* callee = user != nullptr ? user->current : nullptr;
  const bool is_sample = state_.get_phase() == Phase::measurement && callee != nullptr &&
                         !callee->is_running() && callee->stop_cause == StopCause::restart;
  open_dials_[dial.call] =
      is_sample ? Dial{dial.user, callee, state_.get_reachable_time(*callee)} : Dial{dial.user};
}

void MissedCallLag::handle_record(const Device& /*device*/, const record::Ringing& ring) {
  open_dials_.erase(ring.call);
}

void MissedCallLag::handle_record(const Device& device, const record::DialReplied& reply) {
  const auto dial = open_dials_.extract(reply.call);
  if (dial && reply.error == ErrorCode::unreachable) {
    failed_dials_[{dial.mapped().callee, device.user->index}].push_back(dial.mapped());
  }
}

void MissedCallLag::handle_record(const Device& device, const record::MissedCallSeen& seen) {
  const auto dials = failed_dials_.find({device.user->index, seen.user});
  if (seen.reason != MissedCallReason::offline || dials == failed_dials_.end()) {
    return;
  }
  if (const Dial& dial = dials->second.front(); dial.device != nullptr) {
    waits_.push_back({to_seconds(state_.get_reachable_time(*dial.device) - dial.reachable_time)});
  }
  dials->second.erase(dials->second.begin());
  if (dials->second.empty()) {
    failed_dials_.erase(dials);
  }
}

void MissedCallLag::add_findings(Findings& findings) const {
  std::vector<WaitSample> waits = waits_;
  std::uint64_t undecided_count = 0;
  for (const auto& [users, dials] : failed_dials_) {
    for (const Dial& dial : dials) {
      if (dial.device == nullptr) {
        continue;
      }
      if (state_.get_reachable_time(*dial.device) - dial.reachable_time > lag_bound) {
        waits.push_back({infinity});
      } else {
        ++undecided_count;
      }
    }
  }
  findings.counters["missed_calls_undecided"] = undecided_count;
  findings.counters["missed_calls_late"] = std::ranges::count_if(
      waits, [](const WaitSample& wait) { return wait.duration > to_seconds(lag_bound); });
  findings.metrics["missed_call_lag_p99"] = compute_wait_quantile(waits, 990);
  findings.metrics["missed_call_lag_max"] = compute_wait_quantile(waits, 1000);
}

}  // namespace cedarline::harness::checker
