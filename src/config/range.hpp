#pragma once

#include <cstdint>

#include "base/random.hpp"

namespace cedarline::config {

/// A uniform range of std::int64_t, double or Duration. A single value in a file gives min == max.
template <typename Scalar>
struct Range {
  Scalar min{};
  Scalar max{};
  bool operator==(const Range&) const = default;
};

/// Includes `range.max`. A single value takes no draw from `random`.
inline std::int64_t draw_in_range(Random& random, const Range<std::int64_t>& range) {
  const auto width = static_cast<std::uint64_t>(range.max - range.min);
  return range.min + (width == 0 ? 0 : static_cast<std::int64_t>(random.draw_below(width + 1)));
}

inline double draw_in_range(Random& random, const Range<double>& range) {
  return range.min + (range.max - range.min) * random.draw_fraction();
}

inline Duration draw_in_range(Random& random, const Range<Duration>& range) {
  return random.draw_duration(range.min, range.max);
}

}  // namespace cedarline::config
