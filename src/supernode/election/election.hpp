#pragma once

#include <algorithm>

#include "overlay/component.hpp"
#include "supernode/election/replacement_budget.hpp"
#include "supernode/election/uptime_tracker.hpp"
#include "supernode/pool/pool_gossip.hpp"

namespace cedarline::supernode {

/// Every client can then have its standbys, even after one supernode fails.
inline constexpr std::size_t pool_size_min = attachments_max + 1;

/// 170 primary clients per supernode. The gap to the target keeps the pool from oscillating.
inline constexpr double surplus_demand = 0.85;

/// Below this mean load, clients do not wait for lack of supernodes, and more would only add to the
/// index's traffic. It bounds the pool at four times what its attached clients need.
inline constexpr double sparse_slot_load = 0.25;

/// Returns the least uplink that is worth a supernode: 160 kbit/s, or what the index needs if the
/// rest of the pool is much faster.
constexpr std::uint32_t compute_serving_kbps_min(std::uint32_t pool_uplink_kbps) {
  return std::clamp(pool_uplink_kbps / 4, 160U, 500U);
}

/// Returns the load in slots or in uplink, whichever is higher. 1 is on target.
double compute_pool_demand(const PoolLoad& mean_load, double waiting_load = 0);
/// The same without the reserve for a mass failure. Above 1, even unreliable peers are needed.
double compute_shortage_demand(const PoolLoad& mean_load, double waiting_load = 0);

/// Decides when this peer takes and leaves the supernode role. It sends nothing.
class Election {
 public:
  Election(const overlay::PeerConfig& config, Random& random, overlay::StateStore& store)
      : config_(config), random_(random), uptime_(store), budget_(random) {}

  UptimeTracker& get_uptime_tracker() { return uptime_; }
  ReplacementBudget& get_replacement_budget() { return budget_; }

  void set_uplink(std::uint32_t kbps, bool is_measured) {
    uplink_kbps_ = kbps;
    is_uplink_measured_ = is_measured;
  }

  /// Returns the peer's score in (0, 1) under the current policy.
  double get_reliability(TimePoint now) const;
  /// Returns whether the score clears the threshold that applies without a shortage.
  bool is_proven(TimePoint now) const;
  /// Returns whether it and the uplink clear the current thresholds, and no back-off is in force.
  bool is_qualified(TimePoint now) const;
  /// Returns the last observed shortfall of supernodes, without the reserve, as a share of those
  /// that serve.
  double get_deficit() const { return deficit_; }

  /// Each returns whether to promote now. `pool_size` is the number of known supernodes.
  bool evaluate_observation(TimePoint now, const PoolObservation& observation,
                            std::size_t pool_size);
  /// `is_asked_by_clients` means that they have cached this peer. Unless the directory has
  /// confirmed that the pool is empty, only the replacements promote.
  bool evaluate_empty_pool(TimePoint now, bool is_confirmed, bool is_asked_by_clients);
  /// All of this peer's own attachments have failed together. Without `has_candidates`, a peer
  /// without history has no better one to wait for.
  bool evaluate_mass_failure(TimePoint now, bool has_candidates = true);
  /// Returns whether this peer is qualified, and among those that would replace a failed pool.
  bool is_replacement(TimePoint now) { return is_qualified(now) && budget_.is_replacement(); }
  /// `waiting_load` is that of the clients that remember this peer as a supernode and ask it.
  bool evaluate_own_demand(TimePoint now, double waiting_load, Duration elapsed);

  /// Returns whether to start draining. Call about once a second while serving.
  bool evaluate_surplus(TimePoint now, const PoolLoad& mean_load, std::size_t pool_size);

  void start_term(TimePoint now);
  TimePoint get_term_start_time() const { return term_start_time_; }
  void finish_term(TimePoint now);
  void cancel_backoff() { backoff_end_time_ = TimePoint::min(); }
  /// Ends the back-off no later than that after a stable term. The flap count stays.
  void shorten_backoff();
  /// Returns whether this peer would do if clients have no other, whatever its score.
  bool is_usable(TimePoint now) const { return now >= backoff_end_time_ && has_required_uplink(); }

 private:
  /// Returns the time since the previous evaluation.
  Duration advance_time(TimePoint now);
  /// `deficit` includes the reserve, and `shortage_deficit` does not.
  void update_shortage(Duration elapsed, double deficit, double shortage_deficit);
  double get_threshold() const;
  bool has_required_uplink() const;
  bool draw_promotion(TimePoint now, double deficit, Duration interval);

  const overlay::PeerConfig& config_;
  Random& random_;
  UptimeTracker uptime_;
  ReplacementBudget budget_;
  std::uint32_t uplink_kbps_ = config_.supernode.uplink_kbps;
  bool is_uplink_measured_ = true;
  /// The mean of the pool, as last observed; 0 for an empty pool.
  std::uint32_t pool_uplink_kbps_ = 0;
  double deficit_ = 0;
  /// False while the pool is sparse, or is silent and this peer is no replacement.
  bool may_serve_own_demand_ = true;
  /// The integral of the deficit, capped at 1, over the current shortage.
  double shortage_seconds_ = 0;
  /// How long this peer has been qualified and has found no supernode, in doubling times.
  double empty_pool_doubling_count_ = 0;
  Duration surplus_duration_{};
  std::optional<TimePoint> evaluation_time_;
  TimePoint term_start_time_;
  TimePoint term_end_time_;
  TimePoint mass_failure_end_time_ = TimePoint::min();
  TimePoint backoff_end_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
