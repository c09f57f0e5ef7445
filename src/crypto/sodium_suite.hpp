#pragma once

#include "crypto/suite.hpp"

namespace cedarline::crypto {

/// The type of get_sodium_suite().
class SodiumSuite : public Suite {
 public:
  SodiumSuite();

  ExchangeKeyPair derive_exchange_keys(const Key& seed) const override;
  std::optional<Key> compute_shared_secret(const ExchangeKeyPair& local_keys,
                                           const PublicKey& remote_key) const override;
  SigningKeyPair derive_signing_keys(const Key& seed) const override;
  Signature sign_message(const SigningKeyPair& keys, ByteView message) const override;
  bool verify_signature(const PublicKey& key, ByteView message,
                        const Signature& signature) const override;
  void encrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                       ByteView plaintext, MutableByteView ciphertext) const override;
  bool decrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                       ByteView ciphertext, MutableByteView plaintext) const override;
  Digest compute_hash(ByteView message) const override;
  Key derive_key(const Key& key, std::string_view label, ByteView context) const override;
  Key hash_password(std::string_view password, const Salt& salt,
                    const PasswordCost& cost) const override;
};

}  // namespace cedarline::crypto
