// The Prometheus metrics of a peer. Every label has a fixed set of values.
#pragma once

#include "cedarline/types.hpp"
#include "overlay/service_metrics.hpp"
#include "runtime/transport_options.hpp"

namespace cedarline::client {

/// Indexed by overlay::Activity.
using ActivityCounts = std::array<std::uint64_t, overlay::activity_count>;

struct MetricsSnapshot {
  Status status;
  overlay::ServiceMetrics service;
  ActivityCounts activity_counts{};
  runtime::TransportCounters transport;
  std::uint32_t capacity = 0;
};

std::string format_metrics(const MetricsSnapshot& snapshot);

}  // namespace cedarline::client
