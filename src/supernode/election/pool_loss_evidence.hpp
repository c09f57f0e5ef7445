#pragma once

#include "overlay/services.hpp"

namespace cedarline::supernode {

/// What the timeouts of a candidate's attachments and gossip say about the pool.
enum class PoolLoss : std::uint8_t {
  /// The directory counts far more supernodes than their clients need, and they have free slots.
  refuted,
  /// Nobody else answers promptly either, so every path may be slow.
  unconfirmed,
  credible,
};

/// Checks a suspected loss of the pool against the directory's counts and the answers of others, so
/// that timeouts do not promote every candidate (journal/bugs/timeouts-promote-every-candidate.md).
class PoolLossEvidence {
 public:
  void add_sample(TimePoint now, const overlay::PoolSample& sample);
  /// The directory or another candidate has answered after `round_trip`.
  void add_answer(TimePoint now, Duration round_trip);
  /// All of this peer's attachments have fallen silent.
  void add_mass_failure(TimePoint now) { mass_failure_time_ = now; }

  /// In both, `target_client_count` is that of this peer as a supernode.
  PoolLoss classify_loss(TimePoint now, double target_client_count) const;
  /// Returns how many peers like this one the pool's clients need at most. Replacing more than that
  /// would make each needless promotion a reason for others.
  double count_needed_supernodes(double target_client_count) const;

 private:
  TimePoint mass_failure_time_ = TimePoint::min();
  TimePoint prompt_answer_time_ = TimePoint::min();
  TimePoint refutation_expiry_ = TimePoint::min();
  /// Of the last sample that had one. It is missing while many supernodes refuse clients.
  std::optional<std::uint64_t> client_count_;
  std::uint32_t supernode_count_ = 0;
};

}  // namespace cedarline::supernode
