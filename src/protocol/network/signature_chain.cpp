#include "protocol/network/signature_chain.hpp"

#include "wire/protobuf.hpp"

namespace cedarline::network {
namespace {

constexpr const char* endorsement_label = "cedarline network signer";

std::string sign_field(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                       const std::string& message) {
  return std::string(as_string_view(suite.sign_message(keys, as_byte_view(message))));
}

bool verify_field(const crypto::Suite& suite, const crypto::PublicKey& key,
                  const std::string& message, const std::string& signature_field) {
  const auto signature = wire::parse_fixed_field<crypto::Signature>(signature_field);
  return signature && suite.verify_signature(key, as_byte_view(message), *signature);
}

/// Includes the signers, so that nobody can remove an endorsement that an older client needs.
std::string encode_signed_fields(std::string_view label, SignedNetwork message) {
  message.clear_signature();
  return std::string(label) + message.SerializeAsString();
}

/// Follows the endorsements from `key` as far as they verify.
crypto::PublicKey find_newest_signer(const crypto::Suite& suite, const SignedNetwork& message,
                                     crypto::PublicKey key) {
  for (int index = 1; index < message.signers_size(); ++index) {
    const Signer& signer = message.signers(index);
    if (message.signers(index - 1).key() == as_string_view(key) &&
        verify_field(suite, key, endorsement_label + signer.key(), signer.endorsement())) {
      key = wire::parse_fixed_field<crypto::PublicKey>(signer.key()).value_or(key);
    }
  }
  return key;
}

}  // namespace

void add_signer(const crypto::Suite& suite, const crypto::SigningKeyPair& previous_keys,
                const crypto::SigningKeyPair& keys, SignedNetwork& message) {
  Signer& signer = *message.add_signers();
  signer.set_key(keys.public_key.data(), keys.public_key.size());
  signer.set_endorsement(sign_field(suite, previous_keys, endorsement_label + signer.key()));
}

void sign_document(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                   std::string_view label, SignedNetwork& message) {
  message.set_signature(sign_field(suite, keys, encode_signed_fields(label, message)));
}

std::optional<crypto::PublicKey> verify_document(const crypto::Suite& suite,
                                                 const crypto::PublicKey& trusted_key,
                                                 std::string_view label,
                                                 const SignedNetwork& message) {
  const crypto::PublicKey key = find_newest_signer(suite, message, trusted_key);
  return verify_field(suite, key, encode_signed_fields(label, message), message.signature())
             ? std::optional(key)
             : std::nullopt;
}

}  // namespace cedarline::network
