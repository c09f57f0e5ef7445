#include "supernode/election/pool_loss_evidence.hpp"

#include <limits>

#include "supernode/election/election.hpp"
#include "supernode/pool/quota.hpp"

namespace cedarline::supernode {
namespace {

/// Of the target of a supernode. Demotion keeps a healthy pool above 0.85.
constexpr double sparse_load_max = 0.75;
/// Outlasts the back-off of several failed role reports.
constexpr Duration refutation_lifetime = 30s;
constexpr Duration unconfirmed_loss_duration = 60s;
/// Also the time after which the directory counts as silent.
constexpr Duration prompt_round_trip_max = 950ms;
/// A lasting mass failure is reported again at this interval, which must not void the answers.
constexpr Duration prompt_answer_lifetime = 4s;

}  // namespace

void PoolLossEvidence::add_sample(TimePoint now, const overlay::PoolSample& sample) {
  refutation_expiry_ = sample.primary_client_count ? now + refutation_lifetime : TimePoint::min();
  client_count_ = sample.primary_client_count ? sample.primary_client_count : client_count_;
  supernode_count_ = sample.supernode_count;
}

void PoolLossEvidence::add_answer(TimePoint now, Duration round_trip) {
  if (round_trip <= prompt_round_trip_max && now < mass_failure_time_ + unconfirmed_loss_duration) {
    prompt_answer_time_ = now;
  }
}

double PoolLossEvidence::count_needed_supernodes(double target_client_count) const {
  return client_count_ ? std::max<double>(static_cast<double>(*client_count_) /
                                              (sparse_load_max * target_client_count),
                                          pool_size_min)
                       : std::numeric_limits<double>::infinity();
}

PoolLoss PoolLossEvidence::classify_loss(TimePoint now, double target_client_count) const {
  // The other supernodes may have slower uplinks than this peer.
  if (now < refutation_expiry_ && supernode_count_ > overlay::untested_pool_size_max &&
      supernode_count_ >
          count_needed_supernodes(std::min(target_client_count, reserve_count_min))) {
    return PoolLoss::refuted;
  }
  // A peer that has just started had no attachment to lose, and may be all that is left of a pool.
  return now < mass_failure_time_ + unconfirmed_loss_duration && supernode_count_ > 0 &&
                 now >= prompt_answer_time_ + prompt_answer_lifetime
             ? PoolLoss::unconfirmed
             : PoolLoss::credible;
}

}  // namespace cedarline::supernode
