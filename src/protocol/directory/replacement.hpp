// After a password change, the device's certificate is valid only while the device extends it.
#pragma once

#include "base/time.hpp"

namespace cedarline::directory {

/// Of log time without the directory's outages, from the change or the latest extension.
inline constexpr Duration replacement_timeout = 12s;
inline constexpr Duration replacement_extension_interval = 3s;

}  // namespace cedarline::directory
