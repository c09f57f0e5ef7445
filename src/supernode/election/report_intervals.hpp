// The mean times between a peer's role reports.
#pragma once

#include "base/time.hpp"

namespace cedarline::supernode {

/// The directory hands out a dead supernode until its report expires.
inline constexpr Duration supernode_report_interval = 4s;
inline constexpr Duration candidate_report_interval = 60s;
inline constexpr Duration client_report_interval = 30min;

}  // namespace cedarline::supernode
