#pragma once

#include <vector>

#include "harness/checker/model/findings.hpp"

namespace cedarline::harness::checker {

class Distribution {
 public:
  void add_sample(double value) { samples_.push_back(value); }

  /// By nearest rank: the smallest sample that at least `permille` / 1000 of all do not exceed.
  Metric compute_quantile(std::uint32_t permille);

 private:
  std::vector<double> samples_;
};

/// A wait that has ended with its event, or that was observed only for `duration`.
struct WaitSample {
  double duration = 0;
  bool is_censored = false;

  auto operator<=>(const WaitSample&) const = default;
};

/// By Kaplan and Meier's estimate, in which a censored wait ends like those that outlasted it, and
/// never if none did. Without censored waits, it equals Distribution::compute_quantile.
Metric compute_wait_quantile(std::vector<WaitSample> samples, std::uint32_t permille);

/// The sample count is `denominator`.
Metric compute_ratio(double numerator, std::uint64_t denominator);

/// Grows `values` as needed.
void add_at_index(std::vector<double>& values, std::size_t index, double amount = 1);

}  // namespace cedarline::harness::checker
