#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <limits>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline {

/// A state machine's only source of randomness; a UniformRandomBitGenerator.
class Random {
 public:
  using result_type = std::uint64_t;

  virtual ~Random() = default;
  virtual std::uint64_t operator()() = 0;
  static constexpr std::uint64_t min() { return 0; }
  static constexpr std::uint64_t max() { return std::numeric_limits<std::uint64_t>::max(); }

  /// Uniform in [0, bound); 0 when bound is 0.
  std::uint64_t draw_below(std::uint64_t bound) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>((*this)()) * bound) >> 64);
  }

  /// Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  bool draw_bernoulli(double probability) { return draw_fraction() < probability; }

  /// Uniform in [low, high).
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration(draw_below(std::max(high - low, Duration{}).count()));
  }

  template <std::size_t Size>
  ByteArray<Size> draw_bytes() {
    ByteArray<Size> bytes{};
    for (std::size_t offset = 0; offset < Size; offset += sizeof(result_type)) {
      const result_type word = (*this)();
      std::memcpy(bytes.data() + offset, &word, std::min(sizeof(word), Size - offset));
    }
    return bytes;
  }
};

/// The SplitMix64 finalizer. Unlike absl::Hash, it gives the same value in every process.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline constexpr std::uint64_t splitmix_increment = 0x9e3779b97f4a7c15;

/// Hashes integers and enumerators into one value, such as the seed of an independent stream.
template <typename... Parts>
constexpr std::uint64_t hash_integers(Parts... parts) {
  std::uint64_t state = 0;
  ((state = mix_bits((state + splitmix_increment) ^ static_cast<std::uint64_t>(parts))), ...);
  return state;
}

/// SplitMix64: reproducible and predictable. Real nodes use crypto::SecureRandom.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(std::uint64_t seed) : state_(mix_bits(seed)) {}
  std::uint64_t operator()() override { return mix_bits(state_ += splitmix_increment); }

 private:
  std::uint64_t state_;
};

}  // namespace cedarline
