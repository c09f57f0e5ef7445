#pragma once

#include "base/address.hpp"

namespace cedarline {

enum class AddressScope : std::uint8_t {
  global,
  private_network,  ///< RFC 1918.
  loopback,
  link_local,
  multicast,  ///< With the reserved addresses and the broadcast address.
};

constexpr AddressScope get_scope(const Address& address) {
  const std::uint32_t ip = address.ip;
  if (ip >> 24 == 10 || ip >> 20 == 0xac1 || ip >> 16 == 0xc0a8) {
    return AddressScope::private_network;
  }
  if (ip >> 24 == 127) {
    return AddressScope::loopback;
  }
  if (ip >> 16 == 0xa9fe) {
    return AddressScope::link_local;
  }
  return ip >> 24 >= 224 ? AddressScope::multicast : AddressScope::global;
}

constexpr bool is_loopback(const Address& address) {
  return get_scope(address) == AddressScope::loopback;
}

/// Returns whether `address` is a loopback address or one of RFC 1918.
constexpr bool is_private(const Address& address) {
  return is_loopback(address) || get_scope(address) == AddressScope::private_network;
}

/// Returns whether a network that has a server at `server` can have a peer at `address`.
constexpr bool is_in_scope_of(const Address& address, const Address& server) {
  const AddressScope scope = get_scope(address);
  return scope == AddressScope::global || scope == get_scope(server) ||
         (is_private(address) && is_loopback(server));
}

/// Returns the /24 prefix. One owner easily has every address in it.
constexpr std::uint32_t get_subnet(const Address& address) { return address.ip >> 8; }

}  // namespace cedarline
