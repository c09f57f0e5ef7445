#include "directory/core/keys.hpp"

namespace cedarline::directory {

DirectoryKeys derive_directory_keys(const crypto::Suite& suite, const crypto::Key& seed) {
  DirectoryKeys keys{.root_secret = suite.derive_key(seed, "directory root secret", {})};
  rotate_directory_keys(suite, seed, keys);
  return keys;
}

void rotate_directory_keys(const crypto::Suite& suite, const crypto::Key& new_seed,
                           DirectoryKeys& keys) {
  keys.exchange_keys.insert(
      keys.exchange_keys.begin(),
      suite.derive_exchange_keys(suite.derive_key(new_seed, "directory exchange key", {})));
  keys.ticket_keys =
      suite.derive_signing_keys(suite.derive_key(new_seed, "directory ticket key", {}));
}

}  // namespace cedarline::directory
