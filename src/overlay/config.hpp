#pragma once

#include <vector>

#include "base/address.hpp"
#include "base/policy.hpp"
#include "cedarline/types.hpp"
#include "crypto/suite.hpp"

namespace cedarline::overlay {

/// The public description of a network: the contents of network.toml.
struct NetworkConfig {
  std::vector<Address> replicas;
  /// The directory's pinned X25519 key.
  crypto::PublicKey directory_key{};
  /// The Ed25519 keys that sign tickets: the current one first, and two during a rotation.
  std::vector<crypto::PublicKey> ticket_keys;
  crypto::PasswordCost password_cost;
};

using cedarline::SupernodeConfig;
using cedarline::SupernodeMode;

/// Outlives the peer, and may be shared by many.
struct PeerConfig {
  NetworkConfig network;
  SupernodeConfig supernode;
  Policy policy;
  /// Off: calls use relays only, and the other party never learns this address.
  bool allows_direct_media = true;
};

}  // namespace cedarline::overlay
