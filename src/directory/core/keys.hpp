#pragma once

#include <vector>

#include "crypto/suite.hpp"

namespace cedarline::directory {

/// The secret keys that all replicas share.
struct DirectoryKeys {
  /// Device secrets, session secrets and presence keys derive from it. Replacing it makes every
  /// device ask for its password again; accounts do not depend on it.
  crypto::Key root_secret{};
  /// A client may pin any of these as NetworkConfig::directory_key. The newest is first.
  std::vector<crypto::ExchangeKeyPair> exchange_keys;
  /// Its public key must be among NetworkConfig::ticket_keys.
  crypto::SigningKeyPair ticket_keys;
};

DirectoryKeys derive_directory_keys(const crypto::Suite& suite, const crypto::Key& seed);

/// Adds an exchange key and replaces the ticket key, both derived from `new_seed`. Accounts,
/// devices and sessions stay valid.
void rotate_directory_keys(const crypto::Suite& suite, const crypto::Key& new_seed,
                           DirectoryKeys& keys);

}  // namespace cedarline::directory
