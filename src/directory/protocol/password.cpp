#include "directory/protocol/password.hpp"

#include "wire/codec.hpp"

namespace cedarline::directory {

crypto::Salt derive_password_salt(const crypto::Suite& suite, std::string_view normalized_name) {
  const crypto::Key digest =
      suite.derive_key({}, "cedarline password salt", as_byte_view(normalized_name));
  return wire::Reader(digest).read<crypto::Salt>();
}

PasswordVerifier derive_password_verifier(const crypto::Suite& suite, const PasswordProof& proof) {
  return suite.derive_key(proof, "cedarline password verifier", {});
}

PasswordVerifier derive_password_verifier(const crypto::Suite& suite,
                                          std::string_view normalized_name,
                                          std::string_view password,
                                          const crypto::PasswordCost& cost) {
  return derive_password_verifier(
      suite, suite.hash_password(password, derive_password_salt(suite, normalized_name), cost));
}

}  // namespace cedarline::directory
