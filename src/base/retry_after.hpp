#pragma once

#include "base/result.hpp"

namespace cedarline {

/// The advice to the user when the directory has named no time.
inline constexpr std::chrono::milliseconds default_retry_after = 1s;

/// Every refusal of a sign-in names a retry-after, even one that no attempt preceded.
inline Error add_missing_retry_after(CommandKind kind, Error error) {
  if (kind == CommandKind::sign_in && error.retry_after == 0ms) {
    error.retry_after = default_retry_after;
  }
  return error;
}

}  // namespace cedarline
