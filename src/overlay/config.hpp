#pragma once

#include <vector>

#include "base/address.hpp"
#include "base/policy.hpp"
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

enum class SupernodeMode : std::uint8_t {
  never,      ///< The owner refuses the role.
  automatic,  ///< The peer promotes and demotes itself.
  always,     ///< Run by an operator: it serves as soon as it has signed in.
};

struct SupernodeConfig {
  SupernodeMode mode = SupernodeMode::automatic;
  /// The most primary clients that the host can hold.
  std::uint32_t capacity = 400;
  std::uint32_t uplink_kbps = 5000;
};

/// Outlives the peer, and may be shared by many.
struct PeerConfig {
  NetworkConfig network;
  SupernodeConfig supernode;
  Policy policy;
};

}  // namespace cedarline::overlay
