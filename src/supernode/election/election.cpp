#include "supernode/election/election.hpp"

#include <cmath>

namespace cedarline::supernode {
namespace {

/// A third of the pool can then carry every call, and the attachments that a mass failure causes.
constexpr double uplink_utilization_target = 0.3;
constexpr double shortage_uplink_utilization = 0.7;

// Promotion

/// The pool closes its deficit exponentially with this time constant. It must exceed the age of
/// gossiped loads, or the pool overshoots (journal/decisions/promotion-rate.md).
constexpr Duration promotion_time_constant = 4s;
/// Bounds the effect of one supernode's false report.
constexpr double promotion_probability_max = 0.5;
/// Less comes from stale caches even when the pool has free slots.
constexpr double own_demand_min = 0.1;
/// With no supernode to measure the demand, candidates promote at this rate per second. It doubles
/// until someone is found, so the first wave is a few percent of any number of candidates.
constexpr double empty_pool_promotion_rate = 0.015;
constexpr Duration empty_pool_doubling_time = 2s;
/// Repeated reports of one mass failure qualify ever slower uplinks, so few of those peers serve.
constexpr Duration mass_failure_duration = 15s;
constexpr double late_replacement_share = 0.2;

// The reliability threshold

constexpr double proven_threshold = 0.7;
/// Under the greatest deficit, the threshold admits peers without history after 7 s.
constexpr Duration threshold_time_constant = 20s;
/// Peers that are known to crash stay below this. It gives way between the two deficits, which is
/// when clients begin to find no slot at all.
constexpr double unproven_threshold = 0.45;
constexpr double tolerable_deficit = 0.2;
constexpr double severe_deficit = 0.4;
/// A shortage that has exhausted every better peer lowers the threshold this much faster.
constexpr double unproven_decay_factor = 4;
/// Without history_election, the uptime at which the score is 0.5.
constexpr Duration neutral_uptime = 1min;

// The uplink threshold

/// Of the pool's mean. It falls during a shortage, with threshold_time_constant.
constexpr double required_uplink_share = 0.75;
/// A faster uplink holds no more clients.
constexpr std::uint32_t sufficient_uplink_kbps = 5000;
/// After this much shortage an unmeasured uplink will do, and after the second any uplink.
constexpr double unmeasured_shortage_seconds = 4;
constexpr double any_uplink_shortage_seconds = 20;

// Demotion

constexpr double demand_after_demotion_max = 0.95;
/// Longer than the dip between a storm's shutdowns and its first restarts.
constexpr Duration surplus_duration_min = 60s;
constexpr Duration demotion_time_constant = 90s;
/// A shorter term is a flap.
constexpr Duration stable_term_duration = 10min;
constexpr Duration backoff_min = 15s;
constexpr int flap_count_max = 7;

/// A longer gap between evaluations, such as a suspend, is no evidence of anything.
constexpr Duration evaluation_gap_max = 3s;

}  // namespace

double compute_pool_demand(const PoolLoad& mean_load, double waiting_load) {
  return std::max(mean_load.slot_load + waiting_load,
                  mean_load.uplink_utilization / uplink_utilization_target);
}

double compute_shortage_demand(const PoolLoad& mean_load, double waiting_load) {
  return std::max((mean_load.slot_load + waiting_load) / mean_load.shortage_slot_load,
                  mean_load.uplink_utilization / shortage_uplink_utilization);
}

double Election::get_reliability(TimePoint now) const {
  const Duration uptime = uptime_.get_uptime(now);
  return config_.policy.history_election ? compute_reliability(uptime_.get_history().runs, uptime)
                                         : to_seconds(uptime) / to_seconds(uptime + neutral_uptime);
}

bool Election::is_proven(TimePoint now) const { return get_reliability(now) >= proven_threshold; }

bool Election::is_qualified(TimePoint now) const {
  return is_usable(now) && get_reliability(now) >= get_threshold();
}

bool Election::has_required_uplink() const {
  const double required_kbps = required_uplink_share * pool_uplink_kbps_ *
                               std::exp(-shortage_seconds_ / to_seconds(threshold_time_constant));
  return (shortage_seconds_ >= any_uplink_shortage_seconds && deficit_ >= 1) ||
         ((is_uplink_measured_ || pool_uplink_kbps_ == 0 ||
           shortage_seconds_ >= unmeasured_shortage_seconds) &&
          uplink_kbps_ >=
              std::max<double>(required_kbps, compute_serving_kbps_min(pool_uplink_kbps_)));
}

double Election::get_threshold() const {
  const double severity =
      std::clamp((deficit_ - tolerable_deficit) / (severe_deficit - tolerable_deficit), 0.0, 1.0);
  double threshold =
      proven_threshold * std::exp(-shortage_seconds_ / to_seconds(threshold_time_constant));
  if (threshold < unproven_threshold) {
    threshold =
        unproven_threshold * std::pow(threshold / unproven_threshold, unproven_decay_factor);
  }
  return std::max(unproven_threshold * (1 - severity), threshold);
}

Duration Election::advance_time(TimePoint now) {
  return std::min(now - std::exchange(evaluation_time_, now).value_or(now), evaluation_gap_max);
}

void Election::update_shortage(Duration elapsed, double deficit, double shortage_deficit) {
  deficit_ = std::max(shortage_deficit, 0.0);
  if (deficit > 0) {
    shortage_seconds_ += std::min(deficit, 1.0) * to_seconds(elapsed);
  } else {
    shortage_seconds_ *= std::exp(-to_seconds(elapsed) / to_seconds(promotion_time_constant));
  }
}

bool Election::evaluate_observation(TimePoint now, const PoolObservation& observation,
                                    std::size_t pool_size) {
  const double size_demand =
      static_cast<double>(pool_size_min) / static_cast<double>(std::max<std::size_t>(pool_size, 1));
  const PoolLoad& load = observation.mean_load;
  const bool is_sparse =
      pool_size > overlay::untested_pool_size_max && load.slot_load < sparse_slot_load;
  const double waiting_load = is_sparse ? 0 : observation.waiting_load;
  const double demand = std::max(size_demand, compute_pool_demand(load, waiting_load));
  update_shortage(advance_time(now), demand - 1,
                  std::max(size_demand, compute_shortage_demand(load, waiting_load)) - 1);
  may_serve_own_demand_ = !is_sparse;
  budget_.add_observation(now, compute_pool_demand(load), observation.candidate_interval);
  empty_pool_doubling_count_ = 0;
  pool_uplink_kbps_ = std::min(observation.mean_load.uplink_kbps, sufficient_uplink_kbps);
  return draw_promotion(now, demand - 1, observation.candidate_interval);
}

bool Election::evaluate_own_demand(TimePoint now, double waiting_load, Duration elapsed) {
  return waiting_load >= own_demand_min && may_serve_own_demand_ &&
         draw_promotion(now, waiting_load, elapsed);
}

bool Election::draw_promotion(TimePoint now, double deficit, Duration interval) {
  const double probability = deficit * to_seconds(interval) / to_seconds(promotion_time_constant);
  return is_qualified(now) &&
         random_.draw_bernoulli(std::min(probability, promotion_probability_max));
}

bool Election::evaluate_empty_pool(TimePoint now, bool is_confirmed, bool is_asked_by_clients) {
  const Duration elapsed = advance_time(now);
  update_shortage(elapsed, 1, 1);
  pool_uplink_kbps_ = 0;
  budget_.add_silence(elapsed);
  may_serve_own_demand_ = is_confirmed || budget_.is_replacement();
  if (!may_serve_own_demand_) {
    return false;
  }
  // The restart itself has lowered the scores of former supernodes.
  if (is_asked_by_clients && is_usable(now)) {
    return true;
  }
  if (!is_qualified(now)) {
    return false;
  }
  const double rate = empty_pool_promotion_rate * std::exp2(empty_pool_doubling_count_);
  empty_pool_doubling_count_ += to_seconds(elapsed) / to_seconds(empty_pool_doubling_time);
  return random_.draw_bernoulli(rate * to_seconds(elapsed));
}

// If a share f of the pool fails at once, f^3 of the candidates lose all three attachments, about
// 10 s before the gossiped load shows it. The survivors are too congested to answer gossip, so the
// failure itself lowers the threshold.
bool Election::evaluate_mass_failure(TimePoint now, bool has_candidates) {
  shortage_seconds_ += (has_candidates ? 1 : 2) * to_seconds(promotion_time_constant);
  pool_uplink_kbps_ /= 2;
  if (now >= mass_failure_end_time_) {
    mass_failure_end_time_ = now + mass_failure_duration;
    return is_replacement(now);
  }
  return is_qualified(now) && budget_.is_replacement(late_replacement_share);
}

bool Election::evaluate_surplus(TimePoint now, const PoolLoad& mean_load, std::size_t pool_size) {
  const Duration elapsed = advance_time(now);
  const double demand = compute_pool_demand(mean_load);
  update_shortage(elapsed, demand - 1, compute_shortage_demand(mean_load) - 1);
  const auto size = static_cast<double>(pool_size);
  if (pool_size <= pool_size_min || demand * size / (size - 1) > demand_after_demotion_max) {
    surplus_duration_ = {};
    return false;
  }
  // The mean is a noisy sample, so one value above surplus_demand does not restart the wait.
  if (demand >= surplus_demand) {
    surplus_duration_ -= std::min(surplus_duration_, elapsed);
    return false;
  }
  surplus_duration_ = std::min(surplus_duration_ + elapsed, surplus_duration_min);
  const double slow_uplink_factor =
      std::clamp(static_cast<double>(mean_load.uplink_kbps) / uplink_kbps_, 1.0, 4.0);
  return surplus_duration_ == surplus_duration_min &&
         random_.draw_bernoulli(slow_uplink_factor * (1 - demand) * to_seconds(elapsed) /
                                to_seconds(demotion_time_constant));
}

void Election::start_term(TimePoint now) {
  term_start_time_ = now;
  budget_.start_term();
  surplus_duration_ = {};
  empty_pool_doubling_count_ = 0;
}

void Election::finish_term(TimePoint now) {
  const int flap_count = now - term_start_time_ < stable_term_duration
                             ? std::min(uptime_.get_history().flap_count + 1, flap_count_max)
                             : 0;
  uptime_.set_flap_count(now, flap_count);
  backoff_end_time_ = now + backoff_min * (config_.policy.history_election ? 1 << flap_count : 1);
  term_end_time_ = now;
}

void Election::shorten_backoff() {
  backoff_end_time_ = std::min(backoff_end_time_, term_end_time_ + backoff_min);
}

}  // namespace cedarline::supernode
