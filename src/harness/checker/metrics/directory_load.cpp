#include "harness/checker/metrics/directory_load.hpp"

#include <numeric>

#include "base/ids.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration attempt_duration_max = 5s;

}  // namespace

void DirectoryLoad::handle_record(const Device& /*device*/, const record::Started& started) {
  if (state_.is_observing() && started.cause != StartCause::harness) {
    ++start_count_;
    add_at_index(starts_, state_.get_second(state_.get_time()));
  }
}

void DirectoryLoad::handle_record(const Device& device, const record::CommandSent& command) {
  // A second device's login counts once: as its start, unless its process had a session before.
  if (state_.is_observing() && command.kind == CommandKind::sign_in && device.has_signed_in() &&
      device.is_replaced() && !device.has_open_login() &&
      device.start.cause != StartCause::harness) {
    ++start_count_;
  }
}

void DirectoryLoad::handle_record(const Device& device, const record::AttemptStarted& attempt) {
  if (device.start.cause == StartCause::harness) {
    return;
  }
  if (device.impairment.is_cut_off) {
    blocked_attempts_[device.index] = {state_.get_time(), attempt.kind};
  } else {
    count_attempt(attempt.kind);
  }
}

void DirectoryLoad::handle_record(const Device& device,
                                  const record::ImpairmentChanged& impairment) {
  if (impairment.is_cut_off) {
    return;
  }
  const auto attempt = blocked_attempts_.extract(device.index);
  if (attempt && state_.get_time() - attempt.mapped().first < attempt_duration_max) {
    count_attempt(attempt.mapped().second);
  }
}

void DirectoryLoad::count_attempt(overlay::AttemptKind kind) {
  if (!state_.is_observing()) {
    return;
  }
  const std::size_t second = state_.get_second(state_.get_time());
  add_at_index(attempts_by_kind_.at(to_underlying(kind)), second);
  add_at_index(all_attempts_, second);
  if (kind != overlay::AttemptKind::reattach) {
    add_at_index(sign_in_attempts_, second);
  }
}

void DirectoryLoad::handle_record(const Device& /*device*/,
                                  const record::SignInRefused& /*refusal*/) {
  if (state_.is_observing()) {
    add_at_index(refusals_, state_.get_second(state_.get_time()));
  }
}

void DirectoryLoad::handle_run_record(const record::AttemptDatagramsSent& datagrams) {
  datagram_count_ += state_.is_observing() ? datagrams.count : 0;
}

void DirectoryLoad::add_findings(Findings& findings) {
  findings.metrics["directory_amplification"] =
      compute_ratio(std::reduce(all_attempts_.begin(), all_attempts_.end()), start_count_);
  findings.metrics["directory_datagrams_per_start"] =
      compute_ratio(static_cast<double>(datagram_count_), start_count_);
  findings.metrics["directory_attempts_per_second_max"] = {
      all_attempts_.empty() ? 0 : std::ranges::max(all_attempts_), all_attempts_.size()};
  for (std::size_t kind = 0; kind < attempts_by_kind_.size(); ++kind) {
    const std::string name(enum_names<overlay::AttemptKind>[kind]);
    const std::vector<double>& attempts = attempts_by_kind_[kind];
    findings.counters["attempts_" + name] =
        static_cast<std::uint64_t>(std::reduce(attempts.begin(), attempts.end()));
    findings.timeline.push_back({"directory_attempts", name, attempts});
  }
  findings.timeline.push_back({"directory_attempts", "refused", refusals_});
  findings.timeline.push_back({"directory_attempts", "process_starts", starts_});
}

}  // namespace cedarline::harness::checker
