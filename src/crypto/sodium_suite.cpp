#include "crypto/sodium_suite.hpp"

#include <cstring>
#include <new>

#include <argon2.h>
#include <sodium.h>

#include "base/check.hpp"

namespace cedarline::crypto {
namespace {

/// libsodium maps and unmaps its memory for each hash, which serializes the threads of a process.
/// Below this size, libargon2 gives the same hash from the heap.
constexpr std::size_t mapped_hash_memory_size_min = std::size_t{128} * 1024;

using Nonce = ByteArray<crypto_aead_chacha20poly1305_ietf_NPUBBYTES>;

Nonce expand_nonce(std::uint64_t counter) {
  Nonce nonce{};
  std::memcpy(nonce.data() + nonce.size() - sizeof(counter), &counter, sizeof(counter));
  return nonce;
}

}  // namespace

SodiumSuite::SodiumSuite() { CEDARLINE_CHECK(sodium_init() >= 0); }

ExchangeKeyPair SodiumSuite::derive_exchange_keys(const Key& seed) const {
  ExchangeKeyPair keys{.secret_key = seed};
  CEDARLINE_CHECK(crypto_scalarmult_base(keys.public_key.data(), seed.data()) == 0);
  return keys;
}

std::optional<Key> SodiumSuite::compute_shared_secret(const ExchangeKeyPair& local_keys,
                                                      const PublicKey& remote_key) const {
  Key secret{};
  if (crypto_scalarmult(secret.data(), local_keys.secret_key.data(), remote_key.data()) != 0) {
    return std::nullopt;
  }
  return secret;
}

SigningKeyPair SodiumSuite::derive_signing_keys(const Key& seed) const {
  SigningKeyPair keys{.seed = seed};
  ByteArray<crypto_sign_SECRETKEYBYTES> secret_key{};
  crypto_sign_seed_keypair(keys.public_key.data(), secret_key.data(), seed.data());
  return keys;
}

Signature SodiumSuite::sign_message(const SigningKeyPair& keys, ByteView message) const {
  // libsodium's secret key is the seed followed by the public key.
  ByteArray<crypto_sign_SECRETKEYBYTES> secret_key{};
  std::memcpy(secret_key.data(), keys.seed.data(), keys.seed.size());
  std::memcpy(secret_key.data() + keys.seed.size(), keys.public_key.data(), keys.public_key.size());
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                       secret_key.data());
  return signature;
}

bool SodiumSuite::verify_signature(const PublicKey& key, ByteView message,
                                   const Signature& signature) const {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(),
                                     key.data()) == 0;
}

void SodiumSuite::encrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                                  ByteView plaintext, MutableByteView ciphertext) const {
  CEDARLINE_CHECK(ciphertext.size() == plaintext.size() + aead_tag_size);
  crypto_aead_chacha20poly1305_ietf_encrypt(
      ciphertext.data(), nullptr, plaintext.data(), plaintext.size(), associated_data.data(),
      associated_data.size(), nullptr, expand_nonce(nonce).data(), key.data());
}

bool SodiumSuite::decrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                                  ByteView ciphertext, MutableByteView plaintext) const {
  return ciphertext.size() == plaintext.size() + aead_tag_size &&
         crypto_aead_chacha20poly1305_ietf_decrypt(plaintext.data(), nullptr, nullptr,
                                                   ciphertext.data(), ciphertext.size(),
                                                   associated_data.data(), associated_data.size(),
                                                   expand_nonce(nonce).data(), key.data()) == 0;
}

Digest SodiumSuite::compute_hash(ByteView message) const {
  Digest digest{};
  crypto_generichash(digest.data(), digest.size(), message.data(), message.size(), nullptr, 0);
  return digest;
}

// BLAKE2b has no length extension, so a key prefix makes it a pseudorandom function. That takes
// one compression for a short input, where the keyed mode takes two.
Key SodiumSuite::derive_key(const Key& key, std::string_view label, ByteView context) const {
  CEDARLINE_CHECK(label.size() <= UINT8_MAX);
  const ByteArray<1> label_size{static_cast<std::uint8_t>(label.size())};
  Key derived_key{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, derived_key.size());
  for (const ByteView part : {ByteView(key), ByteView(label_size), as_byte_view(label), context}) {
    crypto_generichash_update(&state, part.data(), part.size());
  }
  crypto_generichash_final(&state, derived_key.data(), derived_key.size());
  return derived_key;
}

Key SodiumSuite::hash_password(std::string_view password, const Salt& salt,
                               const PasswordCost& cost) const {
  const std::size_t memory_size = std::size_t{cost.memory_kib} * 1024;
  CEDARLINE_CHECK(cost.pass_count >= crypto_pwhash_OPSLIMIT_MIN &&
                  memory_size >= crypto_pwhash_MEMLIMIT_MIN);
  Key hash{};
  const int status =
      memory_size < mapped_hash_memory_size_min
          ? argon2id_hash_raw(cost.pass_count, cost.memory_kib, 1, password.data(), password.size(),
                              salt.data(), salt.size(), hash.data(), hash.size())
          : crypto_pwhash(hash.data(), hash.size(), password.data(), password.size(), salt.data(),
                          cost.pass_count, memory_size, crypto_pwhash_ALG_ARGON2ID13);
  if (status != 0) {
    throw std::bad_alloc();
  }
  return hash;
}

const Suite& get_sodium_suite() {
  static const SodiumSuite suite;
  return suite;
}

std::uint64_t compute_short_tag(const ShortKey& key, ByteView message) {
  std::uint64_t tag = 0;
  crypto_shorthash(reinterpret_cast<std::uint8_t*>(&tag), message.data(), message.size(),
                   key.data());
  return tag;
}

bool are_secrets_equal(ByteView left, ByteView right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace cedarline::crypto
