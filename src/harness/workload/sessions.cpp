#include "harness/workload/sessions.hpp"

namespace cedarline::harness {
namespace {

constexpr int seeded_run_count = 10;
/// Stands in for `mean_session` when churn is off.
constexpr Duration stable_session_mean = 24h;

}  // namespace

supernode::UptimeHistory draw_uptime_history(const Workload& workload, DeviceIndex host) {
  using std::chrono::ceil;
  using std::chrono::seconds;
  const PopulationSettings& settings = workload.scenario.population;
  const Duration mean =
      settings.mean_session == Duration{} ? stable_session_mean : settings.mean_session;
  const bool is_flaky = workload.population.get_profile(host).is_flaky;
  SeededRandom random(hash_integers(workload.scenario.seed, Stream::uptime_history, host));
  supernode::UptimeHistory history;
  for (int count = 0; count < seeded_run_count; ++count) {
    const Duration duration = is_flaky ? random.draw_duration(flaky_uptime.min, flaky_uptime.max)
                                       : draw_session(random, mean);
    history.runs.push_back(
        {ceil<seconds>(duration), is_flaky || !random.draw_bernoulli(graceful_departure_share)});
  }
  if (host < settings.online) {
    history.initial_uptime = ceil<seconds>(is_flaky ? random.draw_duration({}, flaky_uptime.min)
                                                    : draw_session_remainder(random, mean));
  }
  return history;
}

}  // namespace cedarline::harness
