#pragma once

#include <mutex>

#include "base/bucket_histogram.hpp"
#include "probe/probe_call.hpp"

namespace cedarline::probe {

/// Thread-safe.
class ProbeMetrics {
 public:
  void add_result(const ProbeResult& result);
  std::string format_text() const;

 private:
  static constexpr auto loss_bucket_bounds = std::to_array<double>({0, 0.02, 0.05, 0.1, 0.2, 0.5});

  mutable std::mutex mutex_;
  std::array<std::uint64_t, enum_names<ProbeOutcome>.size()> call_counts_{};
  BucketHistogram ring_latency_;
  BucketHistogram audio_latency_;
  BucketHistogram round_trip_;
  BucketHistogram loss_rate_{loss_bucket_bounds};
};

}  // namespace cedarline::probe
