// Random structures that any host evaluates at one point in O(1), without a table.
#pragma once

#include <cstdint>

#include "base/random.hpp"

namespace cedarline::harness {

/// A pseudorandom bijection on [0, size): a Feistel network with cycle walking.
class Permutation {
 public:
  Permutation(std::uint64_t size, std::uint64_t key);

  std::uint64_t map_forward(std::uint64_t value) const;
  std::uint64_t map_backward(std::uint64_t value) const;

 private:
  std::uint64_t apply_round(std::uint64_t value, unsigned round) const;

  std::uint64_t size_;
  std::uint64_t key_;
  unsigned low_bit_count_;
  unsigned high_bit_count_;
};

/// Divides `slot_count` slots into one contiguous range for each of `rank_count` ranks, with sizes
/// proportional to (rank + 1)^-exponent.
class ZipfPartition {
 public:
  ZipfPartition(std::uint32_t rank_count, std::uint64_t slot_count, double exponent);

  /// `rank` may be rank_count, which gives slot_count.
  std::uint64_t get_first_slot(std::uint32_t rank) const;
  std::uint32_t find_rank(std::uint64_t slot) const;
  std::uint64_t get_slot_count() const { return slot_count_; }

  std::uint64_t count_slots(std::uint32_t rank) const {
    return get_first_slot(rank + 1) - get_first_slot(rank);
  }
  std::uint32_t draw_rank(Random& random) const {
    return find_rank(random.draw_below(slot_count_));
  }

 private:
  double integrate_density(double rank) const;

  std::uint32_t rank_count_;
  std::uint64_t slot_count_;
  double power_;
  double slots_per_mass_;
};

/// Both are capped at 10 years, so that sums of them do not overflow.
Duration draw_exponential(Random& random, double mean_seconds);
/// Pareto type II, with mean scale_seconds / (shape - 1).
Duration draw_lomax(Random& random, double shape, double scale_seconds);

/// Separates the random streams that derive from a scenario's seed.
enum class Stream : std::uint8_t {
  contact_pairing,
  one_sided_contact,
  host_class,
  popularity,
  activity,
  profile,
  sample,
  first_start,
  churn,
  flaky_crash,
  victim,
  event,
  uptime_history,
  clock,
  call_arrival,
  call_timing,
  account_action,
  contact_choice,
  prober,
  capacity,
  boot,
  busy_delay,
  new_address,
  session_age,
  redial,
};

}  // namespace cedarline::harness
