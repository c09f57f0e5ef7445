// The signed ephemeral key exchange that starts a call. The caller's first encrypted packet
// completes it.
#pragma once

#include <string>

#include <absl/container/inlined_vector.h>

#include "crypto/ticket.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::call {

/// The first byte of the payload of a signal or of its reply.
enum class SignalType : std::uint8_t {
  invite,
  invite_reply,
  packet,        ///< token, packet
  key_request,   ///< KeyRequest, signature
  key_reply,     ///< ephemeral key, encrypted overlay::OwnerKey
  inbox_notice,  ///< A random id (8)
};

/// From the location hint that the caller obtained for this dial; zero if it has none.
struct InviteDate {
  Epoch callee_epoch{};
  Duration log_time{};
};

/// A dated invite rings without the caller's first packet if a permit is dated this close to it.
inline constexpr Duration invite_age_max = 3s;

struct Invite {
  crypto::Ticket ticket;
  CallId call_id{};
  UserId callee{};
  crypto::PublicKey ephemeral_key{};
  std::string caller_name;
  InviteDate date;
  /// The sender's typical round trip to a supernode, here and in the reply.
  Duration rtt{};
  absl::InlinedVector<Address, attachments_max> attachments;
  /// The caller's lists do not have the callee as a contact. The callee's may be older.
  bool is_from_stranger = false;
  /// The time from the dial to the signature, on the caller's clock.
  Duration dial_age{};
  /// The caller reaches each relay through the attachment that forwards its signals.
  bool uses_proxies = false;
  /// The caller's current lists have the callee as a contact. The callee may not know that yet.
  bool is_from_contact = false;
};

/// One transmission of an invite, and the payload of its signal.
struct InviteCopy {
  ByteView signed_invite;
  /// The time since the dial. It is not signed.
  Duration age{};
};

struct InviteReply {
  crypto::Ticket ticket;
  /// Rises with each reply of one session, so that a replayed reply cannot displace a later one.
  std::uint32_t serial = 0;
  bool is_busy = false;
  crypto::PublicKey ephemeral_key{};
  Address relay;
  Duration rtt{};
};

/// Asks `owner` for its presence key.
struct KeyRequest {
  crypto::Ticket ticket;
  UserId owner{};
  crypto::PublicKey ephemeral_key{};
  /// See overlay::KeyQuery.
  std::uint64_t key_proof = 0;
  std::uint32_t key_version = 0;
};

struct CallKeys {
  crypto::Key send_key{};
  crypto::Key receive_key{};
  /// Derives the secret of each path.
  crypto::Key path_key{};
  bool is_caller = false;
};

/// The result is padded to the size of a notice and the largest reply.
Bytes sign_invite(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const Invite& invite);

Bytes encode_invite_copy(const InviteCopy& copy);
InviteCopy parse_invite_copy(ByteView payload);

/// Checks the ticket, the signature, and that the name is the ticket's user's.
std::optional<Invite> verify_invite(const crypto::Suite& suite,
                                    std::span<const crypto::PublicKey> ticket_keys,
                                    ByteView payload);

/// The signature also covers `invite_key`, the ephemeral key of the invite.
Bytes sign_invite_reply(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                        const crypto::PublicKey& invite_key, const InviteReply& reply);
std::optional<InviteReply> verify_invite_reply(const crypto::Suite& suite,
                                               std::span<const crypto::PublicKey> ticket_keys,
                                               const crypto::PublicKey& invite_key,
                                               ByteView payload);

Bytes sign_key_request(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                       const KeyRequest& request);
std::optional<KeyRequest> verify_key_request(const crypto::Suite& suite,
                                             std::span<const crypto::PublicKey> ticket_keys,
                                             ByteView payload);

/// `local_keys` must be ephemeral. Each returns nothing for a low-order remote key.
std::optional<Bytes> encrypt_key_reply(const crypto::Suite& suite,
                                       const crypto::ExchangeKeyPair& local_keys,
                                       const crypto::PublicKey& request_key, ByteView plaintext);
std::optional<Bytes> decrypt_key_reply(const crypto::Suite& suite,
                                       const crypto::ExchangeKeyPair& local_keys, ByteView payload);

/// Returns nothing for a low-order `remote_key`.
std::optional<CallKeys> derive_call_keys(const crypto::Suite& suite,
                                         const crypto::ExchangeKeyPair& local_keys,
                                         const crypto::PublicKey& remote_key, ByteView invite_reply,
                                         bool is_caller);

}  // namespace cedarline::call
