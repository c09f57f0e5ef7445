#include "harness/checker/model/statistics.hpp"

#include <algorithm>
#include <limits>

namespace cedarline::harness::checker {

Metric Distribution::compute_quantile(std::uint32_t permille) {
  if (samples_.empty()) {
    return {};
  }
  const std::size_t rank = std::max<std::size_t>((samples_.size() * permille + 999) / 1000, 1);
  const auto sample = samples_.begin() + static_cast<std::ptrdiff_t>(rank - 1);
  std::ranges::nth_element(samples_, sample);
  return {*sample, samples_.size()};
}

Metric compute_wait_quantile(std::vector<WaitSample> samples, std::uint32_t permille) {
  constexpr double rounding_error_max = 1e-10;
  if (samples.empty()) {
    return {};
  }
  std::ranges::sort(samples);
  double waiting_share = 1;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (!samples[index].is_censored) {
      waiting_share -= waiting_share / static_cast<double>(samples.size() - index);
      if (waiting_share <= (1000 - permille) / 1000.0 + rounding_error_max) {
        return {samples[index].duration, samples.size()};
      }
    }
  }
  return {std::numeric_limits<double>::infinity(), samples.size()};
}

Metric compute_ratio(double numerator, std::uint64_t denominator) {
  return {denominator == 0 ? 0 : numerator / static_cast<double>(denominator), denominator};
}

void add_at_index(std::vector<double>& values, std::size_t index, double amount) {
  values.resize(std::max(values.size(), index + 1));
  values[index] += amount;
}

}  // namespace cedarline::harness::checker
