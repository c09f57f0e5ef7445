#pragma once

#include <algorithm>
#include <span>

#include "base/address.hpp"

namespace cedarline {

/// Hosts in one /16 tend to share a provider, and so its outages.
inline bool shares_failure_domain(std::span<const Address> others, const Address& address) {
  return std::ranges::any_of(
      others, [&](const Address& other) { return other.ip >> 16 == address.ip >> 16; });
}

}  // namespace cedarline
