// The outer layout of directory datagrams, and their encryption.
#pragma once

#include <optional>
#include <variant>

#include "base/ids.hpp"
#include "crypto/suite.hpp"
#include "protocol/directory/datagram_type.hpp"
#include "wire/datagram.hpp"

namespace cedarline::directory {

/// Leaves room for the wrapping of a tunnel.
inline constexpr std::size_t envelope_size_max = 1149;
inline constexpr std::size_t reply_overhead =
    wire::header_size + 2 * sizeof(std::uint64_t) + sizeof(std::uint32_t) + crypto::aead_tag_size;
inline constexpr std::size_t reply_plaintext_size_max = envelope_size_max - reply_overhead;
inline constexpr std::size_t proposal_notice_size = wire::header_size + sizeof(std::uint64_t);

/// A booked retry slot. Opaque to the client; all zeros when it has none.
struct AdmissionToken {
  std::uint64_t slot = 0;
  std::uint64_t tag = 0;
};

struct RequestHeader {
  /// Random for each transmission. The answer repeats it, which identifies the path and time.
  std::uint64_t nonce = 0;
  std::uint64_t cookie = 0;
  AdmissionToken token;
};

/// Names a device secret or a session secret, which the directory derives again from it.
struct CredentialId {
  UserId user{};
  std::uint64_t id = 0;
  bool operator==(const CredentialId&) const = default;
};

/// Names the result of an exchange between a client's ephemeral key and a directory key.
struct ExchangeId {
  crypto::PublicKey ephemeral_key{};
  std::uint32_t directory_key_prefix = 0;
  bool operator==(const ExchangeId&) const = default;
};

using KeyId = std::variant<CredentialId, ExchangeId>;

struct RequestKey {
  DatagramType type{};
  KeyId id;
  crypto::Key key{};
  /// For the session_request of a restored session: `id` names a device.
  bool is_restored = false;
};

struct RequestEnvelope {
  DatagramType type{};
  RequestHeader header;
  /// overlay::History::get_version of the client. A probe has none.
  std::uint32_t history_version = 0;
  KeyId key_id;
  /// As in RequestKey.
  bool is_restored = false;
  ByteView associated_data;
  ByteView ciphertext;
};

/// The answer to a request. `type` selects the fields that are set.
struct AnswerEnvelope {
  DatagramType type{};
  std::uint64_t request_nonce = 0;
  std::uint64_t cookie = 0;
  Duration retry_after{};
  AdmissionToken token;
  std::uint8_t replica_index = 0;
  std::uint8_t replica_wire_version = 0;
  std::uint32_t network_serial = 0;
  /// Of the signed history under which the replica accepted the request.
  std::uint32_t history_version = 0;
  std::uint64_t nonce = 0;
  ByteView associated_data;
  ByteView ciphertext;
};

using PlaintextBuffer = ByteArray<datagram_size_max>;

std::uint32_t get_key_prefix(const crypto::PublicKey& key);

/// Binds the X25519 `shared_secret` to both public keys.
crypto::Key derive_password_request_key(const crypto::Suite& suite,
                                        const crypto::Key& shared_secret,
                                        const crypto::PublicKey& ephemeral_key,
                                        const crypto::PublicKey& directory_key);

/// The caller pads the result to the size of the largest reply.
wire::Writer encode_request(const crypto::Suite& suite, const RequestKey& key,
                            const RequestHeader& header, ByteView plaintext,
                            std::uint32_t history_version = 0);
std::optional<RequestEnvelope> parse_request(ByteView datagram);
std::optional<ByteView> decrypt_request(const crypto::Suite& suite, const crypto::Key& key,
                                        const RequestEnvelope& request, PlaintextBuffer& buffer);

void write_reply(wire::Writer& writer, const crypto::Suite& suite, const crypto::Key& key,
                 std::uint64_t request_nonce, std::uint64_t nonce, ByteView plaintext,
                 std::uint32_t history_version = 0);
void write_cookie(wire::Writer& writer, std::uint64_t request_nonce, std::uint64_t cookie);
void write_refusal(wire::Writer& writer, std::uint64_t request_nonce, Duration retry_after,
                   const AdmissionToken& token);
void write_proposal_notice(wire::Writer& writer, std::uint64_t request_nonce);
void write_redirect(wire::Writer& writer, std::uint64_t request_nonce, std::uint8_t replica_index);
/// `type` is unknown_admin_key, or else unknown_key or history_demand, which can follow from an
/// outdated configuration.
void write_rejection(wire::Writer& writer, DatagramType type, std::uint64_t request_nonce,
                     std::uint32_t network_serial);

/// The answer to a request of another wire version: a zero byte, this version and the request's
/// nonce. Its layout, and the first 11 bytes of a request, are the same in all later versions.
/// Returns false, and writes nothing, unless `datagram` is such a request.
bool write_version_notice(wire::Writer& writer, ByteView datagram);
bool is_version_notice(ByteView datagram);

std::optional<AnswerEnvelope> parse_answer(ByteView datagram);
std::optional<ByteView> decrypt_reply(const crypto::Suite& suite, const crypto::Key& key,
                                      const AnswerEnvelope& reply, PlaintextBuffer& buffer);

}  // namespace cedarline::directory
