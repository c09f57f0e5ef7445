#pragma once

#include "directory/replica/service_state.hpp"
#include "monitoring/metric_list.hpp"

namespace cedarline::directory {

/// Returns the metrics of what clients have reported to this replica, in Prometheus's text format.
std::string format_telemetry_metrics(const ServiceReport& report);

}  // namespace cedarline::directory
