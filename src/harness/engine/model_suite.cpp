#include "harness/engine/model_suite.hpp"

#include <algorithm>
#include <cstring>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/random.hpp"

namespace cedarline::harness {
namespace {

using crypto::Key;
using crypto::PublicKey;

enum class Purpose : std::uint8_t {
  exchange_key,
  shared_secret,
  signing_key,
  signature,
  hash,
  derived_key,
  password
};

template <std::size_t Size = sizeof(Key), typename Seed>
ByteArray<Size> hash_parts(Seed seed, std::initializer_list<ByteView> parts) {
  auto state = static_cast<std::uint64_t>(seed);
  for (const ByteView part : parts) {
    state = XXH3_64bits_withSeed(part.data(), part.size(), state);
  }
  return SeededRandom(state).draw_bytes<Size>();
}

void move_bytes(ByteView source, MutableByteView destination) {
  if (!source.empty()) {
    std::memmove(destination.data(), source.data(), source.size());
  }
}

thread_local std::int64_t public_key_operation_count = 0;

class ModelSuite final : public crypto::Suite {
 public:
  crypto::ExchangeKeyPair derive_exchange_keys(const Key& seed) const override {
    return {hash_parts(Purpose::exchange_key, {seed}), seed};
  }

  std::optional<Key> compute_shared_secret(const crypto::ExchangeKeyPair& local_keys,
                                           const PublicKey& remote_key) const override {
    ++public_key_operation_count;
    const auto [low_key, high_key] = std::minmax(local_keys.public_key, remote_key);
    return hash_parts(Purpose::shared_secret, {low_key, high_key});
  }

  crypto::SigningKeyPair derive_signing_keys(const Key& seed) const override {
    return {hash_parts(Purpose::signing_key, {seed}), seed};
  }

  crypto::Signature sign_message(const crypto::SigningKeyPair& keys,
                                 ByteView message) const override {
    return hash_parts<sizeof(crypto::Signature)>(Purpose::signature, {keys.public_key, message});
  }

  bool verify_signature(const PublicKey& key, ByteView message,
                        const crypto::Signature& signature) const override {
    ++public_key_operation_count;
    return signature == sign_message({.public_key = key}, message);
  }

  void encrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                       ByteView plaintext, MutableByteView ciphertext) const override {
    const auto tag = hash_parts<crypto::aead_tag_size>(nonce, {key, associated_data, plaintext});
    move_bytes(plaintext, ciphertext);
    move_bytes(tag, ciphertext.last(tag.size()));
  }

  bool decrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                       ByteView ciphertext, MutableByteView plaintext) const override {
    if (ciphertext.size() != plaintext.size() + crypto::aead_tag_size) {
      return false;
    }
    const ByteView body = ciphertext.first(plaintext.size());
    const auto tag = hash_parts<crypto::aead_tag_size>(nonce, {key, associated_data, body});
    if (!std::ranges::equal(tag, ciphertext.last(tag.size()))) {
      return false;
    }
    move_bytes(body, plaintext);
    return true;
  }

  crypto::Digest compute_hash(ByteView message) const override {
    return hash_parts(Purpose::hash, {message});
  }

  Key derive_key(const Key& key, std::string_view label, ByteView context) const override {
    return hash_parts(Purpose::derived_key, {key, as_byte_view(label), context});
  }

  Key hash_password(std::string_view password, const crypto::Salt& salt,
                    const crypto::PasswordCost& /*cost*/) const override {
    return hash_parts(Purpose::password, {as_byte_view(password), salt});
  }
};

}  // namespace

std::int64_t get_public_key_operation_count() { return public_key_operation_count; }

const crypto::Suite& get_model_suite() {
  static const ModelSuite suite;
  return suite;
}

}  // namespace cedarline::harness
