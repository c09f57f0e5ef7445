// The limits of a proto::TelemetryReport.
#pragma once

#include "base/time.hpp"

namespace cedarline::directory {

inline constexpr int calls_per_report_max = 8;
/// Between two reports of one account.
inline constexpr Duration telemetry_interval_min = 10s;
/// A client in the sample reports at least this often, and no report covers a longer period.
inline constexpr Duration telemetry_interval_max = 60s;
/// The base of the three components of TelemetryReport::version.
inline constexpr std::uint32_t version_radix = 1000;

}  // namespace cedarline::directory
