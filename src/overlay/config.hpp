#pragma once

#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/application_version.hpp"
#include "base/policy.hpp"
#include "cedarline/types.hpp"
#include "crypto/suite.hpp"

namespace cedarline::overlay {

inline constexpr std::size_t replicas_max = 9;
/// The current key, the next and the previous.
inline constexpr std::size_t ticket_keys_max = 3;

/// Says which data is the directory's, after an operator's command has abandoned or outgrown other
/// data. See docs/recovery.md.
struct History {
  /// `restore` and `recover` raise it. Every epoch that the history grants is higher.
  std::uint32_t number = 0;
  /// The changes of the replica count that were committed under `number`.
  std::uint32_t resize_count = 0;
  std::uint32_t replica_count = 0;
  /// From network::sign_history. Empty if nobody has signed it.
  Bytes signed_form;

  /// Orders histories, because each number exceeds the previous version. 0 without a history.
  std::uint32_t get_version() const { return number + resize_count; }
};

/// The public description of a network: the contents of network.toml. A peer's copy is replaced
/// between inputs when a newer signed one arrives, so read it at each use.
struct NetworkConfig {
  /// The IP of a replica that has a host name is 0 until the name is resolved.
  std::vector<Address> replicas;
  /// The host name of each replica, or "" for one that was given by address. It may be shorter.
  std::vector<std::string> replica_hosts;
  /// The directory's pinned X25519 key.
  crypto::PublicKey directory_key{};
  /// The Ed25519 keys that sign tickets: the current one first, and two during a rotation.
  std::vector<crypto::PublicKey> ticket_keys;
  crypto::PasswordCost password_cost;
  /// Salts new password verifiers. See directory::prepare_password.
  std::uint64_t password_salt = 0;
  /// The operator's Ed25519 key, which signs newer configurations. All zeros: there are none.
  crypto::PublicKey signing_key{};
  /// Counts the signed configurations; 0 before the first.
  std::uint32_t serial = 0;
  /// The network::SignedNetwork with that serial, which replicas and supernodes pass on.
  Bytes signed_form;
  /// The newest signed one. A peer accepts no reply of a directory that lacks it.
  History history;

  std::string_view get_replica_host(std::size_t index) const {
    return index < replica_hosts.size() ? replica_hosts[index] : std::string_view();
  }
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
  bool sends_telemetry = true;
  /// If set, the directory lists this peer here, and not at the source of its requests.
  Address advertised_address;
  ApplicationVersion application_version = ApplicationVersion::unspecified;
  /// Processes with the same id share the origin of their clocks. 0 is unknown.
  std::uint64_t boot_clock_id = 0;
};

}  // namespace cedarline::overlay
