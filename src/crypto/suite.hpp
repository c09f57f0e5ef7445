#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.hpp"

namespace cedarline::crypto {

using Key = ByteArray<32>;
using PublicKey = ByteArray<32>;
using Digest = ByteArray<32>;
using Signature = ByteArray<64>;
using ShortKey = ByteArray<16>;
using Salt = ByteArray<16>;

inline constexpr std::size_t aead_tag_size = 16;

struct ExchangeKeyPair {
  PublicKey public_key{};
  Key secret_key{};
};

struct SigningKeyPair {
  PublicKey public_key{};
  Key seed{};
};

/// Argon2id parameters. The defaults are libsodium's for interactive use.
struct PasswordCost {
  std::uint32_t pass_count = 2;
  std::uint32_t memory_kib = 64 * 1024;
};

/// The cryptographic primitives. The product has one implementation, get_sodium_suite(); the
/// simulator supplies a model that is cheaper to compute. Implementations are thread-safe.
class Suite {
 public:
  virtual ~Suite() = default;

  /// X25519. The shared secret is absent for a low-order `remote_key`.
  virtual ExchangeKeyPair derive_exchange_keys(const Key& seed) const = 0;
  virtual std::optional<Key> compute_shared_secret(const ExchangeKeyPair& local_keys,
                                                   const PublicKey& remote_key) const = 0;

  /// Ed25519. Every signed message starts with a label that names its purpose.
  virtual SigningKeyPair derive_signing_keys(const Key& seed) const = 0;
  virtual Signature sign_message(const SigningKeyPair& keys, ByteView message) const = 0;
  virtual bool verify_signature(const PublicKey& key, ByteView message,
                                const Signature& signature) const = 0;

  /// ChaCha20-Poly1305. A `nonce` is used once per key. `ciphertext` is aead_tag_size bytes longer
  /// than `plaintext`; they may start at the same address.
  virtual void encrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                               ByteView plaintext, MutableByteView ciphertext) const = 0;
  virtual bool decrypt_message(const Key& key, std::uint64_t nonce, ByteView associated_data,
                               ByteView ciphertext, MutableByteView plaintext) const = 0;

  /// BLAKE2b-256.
  virtual Digest compute_hash(ByteView message) const = 0;

  /// A pseudorandom function of (label, context), for key derivation and authentication tags.
  virtual Key derive_key(const Key& key, std::string_view label, ByteView context) const = 0;

  /// Argon2id.
  virtual Key hash_password(std::string_view password, const Salt& salt,
                            const PasswordCost& cost) const = 0;
};

const Suite& get_sodium_suite();

/// SipHash-2-4, for cookies and short-lived tokens that can only be guessed online.
std::uint64_t compute_short_tag(const ShortKey& key, ByteView message);

/// Compares in constant time.
bool are_secrets_equal(ByteView left, ByteView right);

}  // namespace cedarline::crypto
