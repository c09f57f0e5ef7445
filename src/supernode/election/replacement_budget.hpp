#pragma once

#include "base/random.hpp"
#include "overlay/services.hpp"

namespace cedarline::supernode {

/// Bounds the promotions for which timeouts are the only evidence
/// (journal/decisions/replacement-budget.md). Each candidate draws one rank, and the candidates
/// with the lowest ranks are the pool's *replacements*. Answers of the pool renew the ranks, and
/// timeouts do not, so repeated timeouts select no others.
class ReplacementBudget {
 public:
  explicit ReplacementBudget(Random& random) : random_(random) {}

  /// `target_client_count` is that of this peer as a supernode.
  void add_sample(const overlay::PoolSample& sample, double target_client_count);
  /// `count` is positive, or absent if it is unknown.
  void set_candidate_count(std::optional<std::uint32_t> count) { candidate_count_ = count; }
  /// A supernode has answered. `demand` is the pool's, without waiting clients.
  /// `candidate_interval` is as in PoolObservation, and 0 if this peer is not qualified.
  void add_observation(TimePoint now, double demand, Duration candidate_interval);
  /// All of this peer's attachments have fallen silent.
  void add_mass_failure(TimePoint now);
  /// No supernode has answered for another `elapsed`.
  void add_silence(Duration elapsed) { silence_duration_ += elapsed; }
  void start_term();

  /// Returns the share of the qualified candidates that are replacements. It can exceed 1.
  double compute_share() const;
  /// With a `share_max`, only the replacements with the lowest ranks count.
  bool is_replacement(double share_max = 1);
  /// Returns whether the last sample lets this peer replace a silent pool whatever its rank: it
  /// lists no supernode, or this peer has restarted with a pool that is not sparse. Each promotion
  /// makes the listed pool sparser.
  bool is_loss_confirmed() const { return is_loss_confirmed_; }

 private:
  Random& random_;
  /// In [0, 1). It is drawn in advance, so that clients can learn the replacements.
  std::optional<double> rank_;
  /// After a mass failure, the first answer from this time on renews the rank.
  TimePoint renewal_time_ = no_deadline;
  Duration silence_duration_{};
  std::optional<std::uint32_t> candidate_count_;
  /// By the directory's last count of clients: the supernodes that they need, and the others.
  std::optional<double> needed_count_;
  double surplus_count_ = 0;
  bool is_loss_confirmed_ = false;
  /// Decaying sums. Their ratio is the needed supernodes for each qualified candidate.
  double needed_seconds_ = 0;
  double observed_seconds_ = 0;
  TimePoint observation_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
