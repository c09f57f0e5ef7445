#include "harness/workload/distributions.hpp"

#include <bit>
#include <cmath>

namespace cedarline::harness {
namespace {

constexpr unsigned feistel_round_count = 4;
constexpr double draw_seconds_max = 10 * 365 * 86'400.0;
/// The density's integral has a removable singularity at an exponent of 1.
constexpr double zipf_power_min = 1e-6;

}  // namespace

Permutation::Permutation(std::uint64_t size, std::uint64_t key) : size_(size), key_(key) {
  const auto bit_count =
      static_cast<unsigned>(std::bit_width(std::max<std::uint64_t>(size, 4) - 1));
  low_bit_count_ = bit_count / 2;
  high_bit_count_ = bit_count - low_bit_count_;
}

// Each round is its own inverse.
std::uint64_t Permutation::apply_round(std::uint64_t value, unsigned round) const {
  const std::uint64_t low_mask = (std::uint64_t{1} << low_bit_count_) - 1;
  const std::uint64_t high_mask = (std::uint64_t{1} << high_bit_count_) - 1;
  const std::uint64_t round_key = key_ + round * splitmix_increment;
  if (round % 2 == 0) {
    return value ^ (mix_bits(round_key ^ (value >> low_bit_count_)) & low_mask);
  }
  return value ^ ((mix_bits(round_key ^ (value & low_mask)) & high_mask) << low_bit_count_);
}

std::uint64_t Permutation::map_forward(std::uint64_t value) const {
  do {
    for (unsigned round = 0; round < feistel_round_count; ++round) {
      value = apply_round(value, round);
    }
  } while (value >= size_);
  return value;
}

std::uint64_t Permutation::map_backward(std::uint64_t value) const {
  do {
    for (unsigned round = feistel_round_count; round > 0; --round) {
      value = apply_round(value, round - 1);
    }
  } while (value >= size_);
  return value;
}

ZipfPartition::ZipfPartition(std::uint32_t rank_count, std::uint64_t slot_count, double exponent)
    : rank_count_(rank_count),
      slot_count_(slot_count),
      power_(std::abs(1 - exponent) < zipf_power_min ? zipf_power_min : 1 - exponent),
      slots_per_mass_(static_cast<double>(slot_count) / integrate_density(rank_count)) {}

// Proportional to the integral of x^-exponent from 1/2 to rank + 1/2: the midpoint approximation
// of the sum over the first `rank` ranks.
double ZipfPartition::integrate_density(double rank) const {
  return std::expm1(power_ * std::log(2 * rank + 1));
}

std::uint64_t ZipfPartition::get_first_slot(std::uint32_t rank) const {
  if (rank >= rank_count_) {
    return slot_count_;
  }
  return std::min<std::uint64_t>(std::llround(integrate_density(rank) * slots_per_mass_),
                                 slot_count_);
}

std::uint32_t ZipfPartition::find_rank(std::uint64_t slot) const {
  const double mass = (static_cast<double>(slot) + 0.5) / slots_per_mass_;
  const double estimate = std::expm1(std::log1p(mass) / power_) / 2;
  auto rank = static_cast<std::uint32_t>(std::clamp(estimate, 0.0, rank_count_ - 1.0));
  constexpr double rounding_margin = 1e-3;
  if (estimate - rank > rounding_margin && estimate - rank < 1 - rounding_margin) {
    return rank;
  }
  while (get_first_slot(rank) > slot) {
    --rank;
  }
  while (get_first_slot(rank + 1) <= slot) {
    ++rank;
  }
  return rank;
}

Duration draw_exponential(Random& random, double mean_seconds) {
  return from_seconds(
      std::fmin(-std::log1p(-random.draw_fraction()) * mean_seconds, draw_seconds_max));
}

Duration draw_lomax(Random& random, double shape, double scale_seconds) {
  const double factor = std::pow(1 - random.draw_fraction(), -1 / shape) - 1;
  return from_seconds(std::fmin(factor * scale_seconds, draw_seconds_max));
}

}  // namespace cedarline::harness
