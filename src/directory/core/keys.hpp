#pragma once

#include <string>
#include <vector>

#include "crypto/suite.hpp"

namespace cedarline::directory {

/// The keys that a rotation replaces. A request is answered with secrets and a ticket of the
/// generation that authenticated it, so no secret of a new generation travels under an old one.
struct KeyGeneration {
  /// get_key_prefix of the exchange key.
  std::uint32_t id = 0;
  /// Device secrets, session secrets, challenges, cookies and admission tokens derive from it.
  crypto::Key secret{};
  /// The public keys are NetworkConfig::directory_key and one of NetworkConfig::ticket_keys.
  crypto::ExchangeKeyPair exchange_keys;
  crypto::SigningKeyPair ticket_keys;
};

/// It may sign the commands of `cedarline admin`.
struct AdminKey {
  /// For the audit log.
  std::string name;
  crypto::PublicKey public_key{};
};

/// The secret keys that all replicas share, and the configuration that publishes them.
struct DirectoryKeys {
  /// Stored identifiers derive from it, so no rotation replaces it.
  crypto::Key root_secret{};
  /// Those that are accepted: the current one, and during a rotation the next or the previous.
  std::vector<KeyGeneration> generations;
  /// NetworkConfig::serial and NetworkConfig::signed_form.
  std::uint32_t network_serial = 0;
  Bytes signed_network;
  /// network.toml is unreadable, so the configuration is the key file's, which may be older.
  bool is_network_file_damaged = false;
  /// NetworkConfig::signing_key and the signed form of NetworkConfig::history, unless it is
  /// damaged.
  crypto::PublicKey signing_key{};
  Bytes signed_history;
  /// From replica.toml.
  std::vector<AdminKey> admin_keys;
};

/// Public, and never 0, which stands for no id.
std::uint64_t derive_network_id(const crypto::Suite& suite, const crypto::Key& root_secret);
KeyGeneration derive_key_generation(const crypto::Suite& suite, const crypto::Key& seed);
DirectoryKeys derive_directory_keys(const crypto::Suite& suite, const crypto::Key& seed);

}  // namespace cedarline::directory
