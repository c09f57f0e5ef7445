#include "directory/core/keys.hpp"

#include "protocol/directory/envelope.hpp"

namespace cedarline::directory {

std::uint64_t derive_network_id(const crypto::Suite& suite, const crypto::Key& root_secret) {
  const crypto::Key key = suite.derive_key(root_secret, "network id", {});
  return wire::Reader(key).read<std::uint64_t>() | 1;
}

KeyGeneration derive_key_generation(const crypto::Suite& suite, const crypto::Key& seed) {
  const crypto::ExchangeKeyPair exchange_keys =
      suite.derive_exchange_keys(suite.derive_key(seed, "directory exchange key", {}));
  return {get_key_prefix(exchange_keys.public_key),
          suite.derive_key(seed, "directory credential secret", {}), exchange_keys,
          suite.derive_signing_keys(suite.derive_key(seed, "directory ticket key", {}))};
}

DirectoryKeys derive_directory_keys(const crypto::Suite& suite, const crypto::Key& seed) {
  return {.root_secret = suite.derive_key(seed, "directory root secret", {}),
          .generations = {derive_key_generation(suite, seed)}};
}

}  // namespace cedarline::directory
