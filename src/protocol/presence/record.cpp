#include "protocol/presence/record.hpp"

#include <algorithm>

#include "wire/protobuf.hpp"

namespace cedarline::presence {
namespace {

wire::Writer encode_signed_body(UserId user, const Version& version, const RecordBody& body) {
  wire::Writer message;
  message.write_bytes(as_byte_view("cedarline presence record"))
      .write(user, version.epoch, version.get_sequence(), body);
  return message;
}

/// One key for each epoch makes the sequence number a unique nonce.
crypto::Key derive_epoch_key(const crypto::Suite& suite, const overlay::PresenceKey& key,
                             Epoch epoch) {
  crypto::Key padded_key{};
  std::ranges::copy(key.key, padded_key.begin());
  wire::Writer context;
  return suite.derive_key(padded_key, "presence epoch", context.write(epoch).get_view());
}

}  // namespace

Address get_address(Lease lease) { return wire::to_address(to_underlying(lease) >> 16); }

std::uint8_t compute_change_tag(UserId owner, std::uint32_t list_version, UserId target) {
  return static_cast<std::uint8_t>(1 + hash_integers(owner, list_version, target) % UINT8_MAX);
}

crypto::Signature sign_body(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                            UserId user, const Version& version, const RecordBody& body) {
  return suite.sign_message(keys, encode_signed_body(user, version, body).get_view());
}

bool verify_body(const crypto::Suite& suite, const crypto::PublicKey& signing_key, UserId user,
                 const Version& version, const RecordBody& body,
                 const crypto::Signature& signature) {
  return suite.verify_signature(signing_key, encode_signed_body(user, version, body).get_view(),
                                signature);
}

void encrypt_presence(const crypto::Suite& suite, const overlay::PresenceKey& key,
                      const Version& version, Presence presence, RecordBody& body) {
  const ByteArray<presence_plaintext_size> plaintext{
      to_underlying(presence == Presence::invisible ? Presence::offline : presence)};
  body.key_version = key.version;
  suite.encrypt_message(derive_epoch_key(suite, key, version.epoch), version.get_sequence(), {},
                        plaintext, body.encrypted_presence);
}

std::optional<Presence> decrypt_presence(const crypto::Suite& suite,
                                         const overlay::PresenceKey& key, const Version& version,
                                         const RecordContent& body) {
  ByteArray<presence_plaintext_size> plaintext{};
  const bool is_valid =
      key.version == body.key_version &&
      suite.decrypt_message(derive_epoch_key(suite, key, version.epoch), version.get_sequence(), {},
                            body.encrypted_presence, plaintext) &&
      plaintext[0] < to_underlying(Presence::invisible);
  return is_valid ? std::optional(Presence{plaintext[0]}) : std::nullopt;
}

}  // namespace cedarline::presence
