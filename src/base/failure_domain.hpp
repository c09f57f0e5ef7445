#pragma once

#include <algorithm>
#include <span>

#include "base/address.hpp"

namespace cedarline {

/// Hosts in one /16 tend to share a provider, and so its outages.
inline std::uint32_t get_failure_domain(const Address& address) { return address.ip >> 16; }

inline bool shares_failure_domain(std::span<const Address> others, const Address& address) {
  return std::ranges::any_of(others, [&](const Address& other) {
    return get_failure_domain(other) == get_failure_domain(address);
  });
}

}  // namespace cedarline
