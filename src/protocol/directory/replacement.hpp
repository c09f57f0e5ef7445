// After a password change, the device's certificate is valid only while the device extends it.
#pragma once

#include "base/time.hpp"

namespace cedarline::directory {

/// Of log time without the directory's outages, from the change or the latest extension.
inline constexpr Duration replacement_timeout = 12s;
inline constexpr Duration replacement_extension_interval = 3s;

/// As ResumeRequest::login_epoch, it asks only for the expiry of a certificate that a password
/// change has outdated. The answer is a Response with two fields of a Challenge: `admission_token`
/// for the replacement, and `hold_ms`, which is the retry-after while the fence is unfinished.
inline constexpr std::uint32_t revocation_login_epoch = UINT32_MAX;

}  // namespace cedarline::directory
