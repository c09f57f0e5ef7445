#pragma once

#include "base/address.hpp"

namespace cedarline {

constexpr bool is_loopback(const Address& address) { return address.ip >> 24 == 127; }

/// Returns whether `address` is a loopback address or one of RFC 1918.
constexpr bool is_private(const Address& address) {
  return is_loopback(address) || address.ip >> 24 == 10 || address.ip >> 20 == 0xac1 ||
         address.ip >> 16 == 0xc0a8;
}

/// Returns the /24 prefix. One owner easily has every address in it.
constexpr std::uint32_t get_subnet(const Address& address) { return address.ip >> 8; }

}  // namespace cedarline
