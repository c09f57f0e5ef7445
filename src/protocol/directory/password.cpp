#include "protocol/directory/password.hpp"

#include "crypto/opaque_string.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {

PasswordInput prepare_password(const crypto::Suite& suite, std::string_view normalized_name,
                               std::string_view password, std::uint64_t network_salt) {
  crypto::Key key{};
  std::memcpy(key.data(), &network_salt, sizeof(network_salt));
  const crypto::Key digest =
      suite.derive_key(key, "cedarline password salt", as_byte_view(normalized_name));
  return {network_salt == 0 ? std::string(password) : crypto::normalize_opaque_string(password),
          wire::Reader(digest).read<crypto::Salt>()};
}

PasswordVerifier derive_password_verifier(const crypto::Suite& suite, const PasswordProof& proof) {
  return suite.derive_key(proof, "cedarline password verifier", {});
}

PasswordVerifier derive_password_verifier(const crypto::Suite& suite,
                                          std::string_view normalized_name,
                                          std::string_view password,
                                          const crypto::PasswordCost& cost,
                                          std::uint64_t network_salt) {
  const PasswordInput input = prepare_password(suite, normalized_name, password, network_salt);
  return derive_password_verifier(suite, suite.hash_password(input.password, input.salt, cost));
}

}  // namespace cedarline::directory
