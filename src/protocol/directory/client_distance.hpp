#pragma once

#include "base/address_scope.hpp"

namespace cedarline::directory {

/// How far a client is from a supernode. One that is attached shows that the supernode is reachable
/// from that far, so a client that is no farther and cannot attach has a fault of its own.
enum class ClientDistance : std::uint8_t { none, host, subnet, private_network, internet };

constexpr ClientDistance get_client_distance(const Address& supernode, const Address& client) {
  if (is_loopback(client) || client.ip == supernode.ip) {
    return ClientDistance::host;
  }
  if (get_subnet(client) == get_subnet(supernode)) {
    return ClientDistance::subnet;
  }
  return get_scope(client) == AddressScope::global ? ClientDistance::internet
                                                   : ClientDistance::private_network;
}

}  // namespace cedarline::directory
