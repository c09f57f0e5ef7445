#include "supernode/election/replacement_budget.hpp"

#include <cmath>

#include "supernode/election/election.hpp"

namespace cedarline::supernode {
namespace {

/// The replacements for each supernode that the pool needs.
constexpr double replacement_factor = 1.5;
/// The same for a peer without an estimate of the qualified candidates. The directory also counts
/// those whose uplinks are too slow.
constexpr double listed_replacement_factor = 3;
/// Of the target of a supernode. Demotion keeps a healthy pool above 0.85.
constexpr double healthy_load_min = 0.75;
/// Makes it unlikely that a small pool has too few.
constexpr double replacement_count_min = 3 * pool_size_min;
/// Of a peer that has heard neither from the pool nor a count of its clients.
constexpr double default_share = 0.2;
/// The replacements may all be dead, or beyond a partition. So the share doubles in each further
/// period of this length in which no supernode at all answers.
constexpr Duration silence_doubling_time = 20s;

/// Averages about 24 observations.
constexpr Duration estimate_time_constant = 2min;
constexpr Duration estimate_duration_min = 10s;
/// A longer gap between observations is not a candidate's regular interval.
constexpr Duration observation_gap_max = 10s;

/// A rank is renewed after this long without a mass failure. Below the demand, the last
/// replacements may still be a surplus, and the renewal also waits for their demotion.
constexpr Duration renewal_delay = 30s;
constexpr double renewal_demand_min = 0.5;
constexpr Duration surplus_renewal_delay = 5min;

}  // namespace

void ReplacementBudget::add_sample(const overlay::PoolSample& sample, double target_client_count) {
  // The count is missing while many supernodes refuse clients, and too low after a mass failure.
  if (sample.primary_client_count && renewal_time_ == no_deadline) {
    const double supernode_count = sample.supernode_count;
    needed_count_ = std::min(supernode_count, static_cast<double>(*sample.primary_client_count) /
                                                  (healthy_load_min * target_client_count));
  }
  surplus_count_ = std::max(sample.supernode_count - needed_count_.value_or(0), 0.0);
  const bool is_sparse = sample.supernode_count > overlay::untested_pool_size_max &&
                         static_cast<double>(sample.primary_client_count.value_or(0)) <
                             sparse_slot_load * target_client_count * sample.supernode_count;
  is_loss_confirmed_ =
      sample.supernodes.empty() || (observation_time_ == TimePoint::min() && !is_sparse);
}

// A supernode's candidate_interval is, on average, this peer's own interval times the supernodes
// for each qualified candidate.
void ReplacementBudget::add_observation(TimePoint now, double demand, Duration candidate_interval) {
  silence_duration_ = {};
  is_loss_confirmed_ = false;
  if (now - (demand >= renewal_demand_min ? Duration{} : surplus_renewal_delay) >= renewal_time_) {
    renewal_time_ = no_deadline;
    rank_.reset();
  }
  const TimePoint previous_time = std::exchange(observation_time_, now);
  if (candidate_interval > Duration{} && now <= previous_time + observation_gap_max &&
      renewal_time_ == no_deadline) {
    const double elapsed_seconds = to_seconds(now - previous_time);
    const double decay = std::exp(-elapsed_seconds / to_seconds(estimate_time_constant));
    needed_seconds_ = decay * needed_seconds_ + demand * to_seconds(candidate_interval);
    observed_seconds_ = decay * observed_seconds_ + elapsed_seconds;
  }
}

void ReplacementBudget::add_mass_failure(TimePoint now) { renewal_time_ = now + renewal_delay; }

void ReplacementBudget::start_term() {
  rank_.reset();
  renewal_time_ = no_deadline;
  silence_duration_ = {};
}

double ReplacementBudget::compute_share() const {
  std::optional<double> share;
  if (observed_seconds_ >= to_seconds(estimate_duration_min)) {
    share = replacement_factor * needed_seconds_ / observed_seconds_;
  }
  double share_min = default_share;
  if (candidate_count_) {
    // Promoted candidates are counted too, or each promotion would raise the share.
    const double count = *candidate_count_ + (needed_count_ ? surplus_count_ : 0);
    share_min = replacement_count_min / count;
    if (!share && needed_count_) {
      share = listed_replacement_factor * *needed_count_ / count;
    }
  }
  const double doubling_count =
      std::max(to_seconds(silence_duration_) / to_seconds(silence_doubling_time) - 1, 0.0);
  return std::max(share.value_or(default_share), share_min) * std::exp2(doubling_count);
}

bool ReplacementBudget::is_replacement(double share_max) {
  if (!rank_) {
    rank_ = random_.draw_fraction();
  }
  return *rank_ < std::min(compute_share(), share_max);
}

}  // namespace cedarline::supernode
