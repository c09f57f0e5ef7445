#include "directory/core/keys.hpp"

#include "directory/protocol/envelope.hpp"

namespace cedarline::directory {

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
