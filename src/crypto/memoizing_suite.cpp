#include "crypto/memoizing_suite.hpp"

#include "wire/codec.hpp"

namespace cedarline::crypto {

bool MemoizingSuite::verify_signature(const PublicKey& key, ByteView message,
                                      const Signature& signature) const {
  if (digests_.empty()) {
    return suite_.verify_signature(key, message, signature);
  }
  // derive_key hashes its three arguments without ambiguity.
  const Digest digest = suite_.derive_key(key, as_string_view(signature), message);
  Digest& slot = digests_[wire::Reader(digest).read<std::uint64_t>() % digests_.size()];
  if (slot != digest && !suite_.verify_signature(key, message, signature)) {
    return false;
  }
  slot = digest;
  return true;
}

}  // namespace cedarline::crypto
