#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace cedarline {

/// In seconds. They include the limits that the metrics of a storm are held to.
inline constexpr auto latency_bucket_bounds = std::to_array<double>(
    {0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 15, 30, 60, 120, 300});

/// A histogram with fixed buckets, as Prometheus expects.
struct BucketHistogram {
  /// Inclusive and ascending. They outlive the histogram.
  std::span<const double> upper_bounds = latency_bucket_bounds;
  /// Not cumulative. The last is of the values above every bound.
  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(upper_bounds.size() + 1);
  double sum = 0;

  void add_value(double value) {
    ++counts[std::ranges::lower_bound(upper_bounds, value) - upper_bounds.begin()];
    sum += value;
  }
};

}  // namespace cedarline
