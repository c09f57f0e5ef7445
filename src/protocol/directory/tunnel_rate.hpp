#pragma once

#include "base/rate_limiter.hpp"

namespace cedarline::directory {

/// The bytes of requests that a supernode's tunnel forwards for one account or anonymous link.
inline constexpr Rate tunnel_link_rate{.units_per_second = 8000, .burst_units = 32'000};

}  // namespace cedarline::directory
