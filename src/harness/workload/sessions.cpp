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

// The joint density of age and remainder depends only on their sum, so a long remainder goes with a
// long age, as it does in a run that has lasted for days.
Duration draw_session_age(const Workload& workload, DeviceIndex host) {
  const Duration mean = workload.scenario.population.mean_session;
  if (mean == Duration{} || workload.population.get_profile(host).is_flaky) {
    return draw_uptime_history(workload, host).initial_uptime;
  }
  SeededRandom churn_random = make_churn_random(workload, host);
  const Duration remainder = draw_session_remainder(churn_random, mean);
  SeededRandom random(hash_integers(workload.scenario.seed, Stream::session_age, host));
  return draw_lomax(random, session_shape,
                    to_seconds(mean) * (session_shape - 1) + to_seconds(remainder));
}

}  // namespace cedarline::harness
