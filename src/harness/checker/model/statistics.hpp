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

/// The sample count is `denominator`.
Metric compute_ratio(double numerator, std::uint64_t denominator);

/// Grows `values` as needed.
void add_at_index(std::vector<double>& values, std::size_t index, double amount = 1);

}  // namespace cedarline::harness::checker
