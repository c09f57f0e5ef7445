#include "harness/checker/metrics/recovery_time.hpp"

#include <cmath>
#include <numeric>
#include <span>

namespace cedarline::harness::checker {
namespace {

constexpr std::size_t window_seconds = 30;
constexpr double pool_share_min = 0.8;
constexpr double attempt_share_max = 1.2;
constexpr double standard_deviations_max = 3;

double sum_range(std::span<const double> values, std::size_t start, std::size_t count) {
  values = values.subspan(std::min(start, values.size()));
  values = values.first(std::min(count, values.size()));
  return std::reduce(values.begin(), values.end());
}

}  // namespace

void RecoveryTime::update_last_return(bool is_return) {
  if (is_return && state_.is_observing()) {
    last_return_ = state_.get_time();
  }
}

void RecoveryTime::handle_record(const Device& /*device*/, const record::Started& started) {
  update_last_return(started.cause == StartCause::restart);
}

void RecoveryTime::handle_record(const Device& /*device*/, const record::FreezeChanged& freeze) {
  update_last_return(!freeze.is_frozen && !freeze.is_brief);
}

void RecoveryTime::handle_record(const Device& /*device*/,
                                 const record::ImpairmentChanged& impairment) {
  update_last_return(!impairment.is_cut_off && !impairment.is_cut_off_from_directory &&
                     !impairment.is_degraded && !impairment.island);
}

void RecoveryTime::handle_run_record(const record::DirectoryFaultChanged& fault) {
  update_last_return(!fault.is_active);
}

RecoveryTime::Thresholds RecoveryTime::compute_thresholds() const {
  Duration first_event = state_.get_scenario().duration;
  for (const ScenarioEvent& event : state_.get_scenario().events) {
    first_event = std::min(first_event, event.at);
  }
  const auto second_count = static_cast<std::size_t>(first_event / 1s);
  if (second_count == 0) {
    // With no baseline to measure, the level is the scenario's own rate of background starts.
    const Scenario& scenario = state_.get_scenario();
    const double session_seconds = to_seconds(scenario.population.mean_session);
    const double level =
        window_seconds *
        (scenario.population.online * ((session_seconds > 0 ? 1 / session_seconds : 0) +
                                       scenario.traffic.second_device_logins_per_user_hour / 3600));
    return {pool_share_min * pool_.get_initial_size(),
            attempt_share_max * level + standard_deviations_max * std::sqrt(std::max(level, 1.0))};
  }
  const double attempt_count = sum_range(directory_.get_sign_in_attempts(), 0, second_count);
  const double scale = window_seconds / static_cast<double>(second_count);
  // Attempts are a Poisson count. Scaling up a baseline shorter than the window scales its error.
  const double deviation =
      std::sqrt(std::max(attempt_count, 1.0)) * std::max(scale, std::sqrt(scale));
  return {pool_share_min * sum_range(pool_.get_sizes(), 0, second_count) /
              static_cast<double>(second_count),
          attempt_share_max * attempt_count * scale + standard_deviations_max * deviation};
}

bool RecoveryTime::is_recovered(std::size_t start_second, const Thresholds& thresholds) const {
  return std::ranges::min(std::span(pool_.get_sizes()).subspan(start_second, window_seconds)) >=
             thresholds.pool_size_min &&
         sum_range(directory_.get_sign_in_attempts(), start_second, window_seconds) <=
             thresholds.attempts_max;
}

void RecoveryTime::add_findings(Findings& findings) {
  Metric& metric = findings.metrics["recovery_time"];
  if (!last_return_) {
    return;
  }
  const Thresholds thresholds = compute_thresholds();
  const std::size_t second_count = pool_.get_sizes().size();
  std::size_t second = state_.get_second(*last_return_) + 1;
  if (second + window_seconds > second_count) {
    return;
  }
  while (second + window_seconds <= second_count && !is_recovered(second, thresholds)) {
    ++second;
  }
  const double return_seconds =
      to_seconds(*last_return_ - state_.get_phase_start(Phase::measurement));
  const bool has_recovered = second + window_seconds <= second_count;
  metric = {has_recovered ? static_cast<double>(second) - return_seconds : infinity, 1};
  std::uint64_t& relapse_count = findings.counters["recovery_relapse_windows"];
  for (; second + window_seconds <= second_count; second += window_seconds) {
    relapse_count += is_recovered(second, thresholds) ? 0 : 1;
  }
}

}  // namespace cedarline::harness::checker
