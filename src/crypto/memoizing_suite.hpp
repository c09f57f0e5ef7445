#pragma once

#include <vector>

#include "crypto/suite.hpp"

namespace cedarline::crypto {

/// A suite with the results of another, which does not verify a recently accepted signature again.
/// The key is part of what it remembers, so a caller's choice of trusted keys still decides.
/// Unlike other suites, it is not thread-safe.
class MemoizingSuite final : public Suite {
 public:
  explicit MemoizingSuite(const Suite& suite) : suite_(suite) {}

  /// Forgets every signature if `slot_count` is new. Each slot takes 32 bytes; 0 remembers nothing.
  void set_slot_count(std::size_t slot_count) {
    if (slot_count != digests_.size()) {
      digests_ = std::vector<Digest>(slot_count);
    }
  }

  bool verify_signature(const PublicKey& key, ByteView message,
                        const Signature& signature) const override;

  ExchangeKeyPair derive_exchange_keys(const Key& seed) const override {
    return suite_.derive_exchange_keys(seed);
  }
  std::optional<Key> compute_shared_secret(const ExchangeKeyPair& local_keys,
                                           const PublicKey& remote_key) const override {
    return suite_.compute_shared_secret(local_keys, remote_key);
  }
  SigningKeyPair derive_signing_keys(const Key& seed) const override {
    return suite_.derive_signing_keys(seed);
  }
  Signature sign_message(const SigningKeyPair& keys, ByteView message) const override {
    return suite_.sign_message(keys, message);
  }
  void encrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                       ByteView plaintext, MutableByteView ciphertext) const override {
    suite_.encrypt_message(key, nonce, associated_data, plaintext, ciphertext);
  }
  bool decrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                       ByteView ciphertext, MutableByteView plaintext) const override {
    return suite_.decrypt_message(key, nonce, associated_data, ciphertext, plaintext);
  }
  Digest compute_hash(ByteView message) const override { return suite_.compute_hash(message); }
  Key derive_key(const Key& key, std::string_view label, ByteView context) const override {
    return suite_.derive_key(key, label, context);
  }
  Key hash_password(std::string_view password, const Salt& salt,
                    const PasswordCost& cost) const override {
    return suite_.hash_password(password, salt, cost);
  }

 private:
  const Suite& suite_;
  /// Direct-mapped: a new digest replaces the one in its slot.
  mutable std::vector<Digest> digests_;
};

}  // namespace cedarline::crypto
