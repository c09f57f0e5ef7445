#pragma once

#include "base/time.hpp"

namespace cedarline::directory {

/// A program that may have missed a takeover adds this to the age of its sign_in, which then
/// precedes every login of another installation. Without such a login, the directory subtracts it
/// again.
inline constexpr Duration yielding_age_offset = std::chrono::years(30);

}  // namespace cedarline::directory
