#include "protocol/call/handshake.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::call {
namespace {

constexpr std::size_t reply_size_max = sizeof(SignalType) + crypto::ticket_size_max +
                                       sizeof(std::uint32_t) + 1 + sizeof(crypto::PublicKey) +
                                       wire::address_size + sizeof(crypto::Signature);
static_assert(reply_size_max + sizeof(CallId) + sizeof(UserId) + user_name_size_max <=
              signal_payload_size_max);
/// A call router that holds an invite answers it with a notice, and later with the reply.
constexpr std::size_t invite_size_min = notice_size + reply_size_max;
static_assert(invite_size_min <= signal_payload_size_max);

wire::Writer encode_signed_data(const crypto::PublicKey& invite_key, ByteView body) {
  wire::Writer data;
  data.write_bytes(as_byte_view("cedarline call")).write(invite_key).write_bytes(body);
  return data;
}

Bytes append_signature(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                       const crypto::PublicKey& invite_key, wire::Writer& body) {
  body.write(suite.sign_message(keys, encode_signed_data(invite_key, body.get_view()).get_view()));
  return to_bytes(body.get_view());
}

struct VerifiedSignal {
  crypto::Ticket ticket;
  wire::Reader fields;
};

std::optional<VerifiedSignal> verify_signal(const crypto::Suite& suite,
                                            std::span<const crypto::PublicKey> ticket_keys,
                                            const crypto::PublicKey& invite_key, SignalType type,
                                            ByteView payload) {
  if (payload.size() < sizeof(crypto::Signature) || payload.size() > signal_payload_size_max) {
    return std::nullopt;
  }
  wire::Reader parts(payload);
  const ByteView body = parts.read_bytes(payload.size() - sizeof(crypto::Signature));
  wire::Reader fields(body);
  const auto ticket =
      fields.read<SignalType>() == type ? crypto::read_ticket(fields) : std::nullopt;
  if (!ticket || !crypto::verify_ticket(suite, ticket_keys, *ticket) ||
      !suite.verify_signature(ticket->claims.signing_key,
                              encode_signed_data(invite_key, body).get_view(),
                              parts.read<crypto::Signature>())) {
    return std::nullopt;
  }
  return VerifiedSignal{*ticket, fields};
}

}  // namespace

Bytes sign_invite(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const Invite& invite) {
  wire::Writer body;
  crypto::write_ticket(body.write(SignalType::invite), invite.ticket);
  body.write(invite.call_id, invite.callee, invite.ephemeral_key,
             static_cast<std::uint8_t>(invite.caller_name.size()))
      .write_bytes(as_byte_view(invite.caller_name))
      .pad_to(invite_size_min - sizeof(crypto::Signature));
  return append_signature(suite, keys, {}, body);
}

std::optional<Invite> verify_invite(const crypto::Suite& suite,
                                    std::span<const crypto::PublicKey> ticket_keys,
                                    ByteView payload) {
  auto signal = verify_signal(suite, ticket_keys, {}, SignalType::invite, payload);
  if (!signal) {
    return std::nullopt;
  }
  wire::Reader& fields = signal->fields;
  Invite invite{signal->ticket, fields.read<CallId>(), fields.read<UserId>(),
                fields.read<crypto::PublicKey>(),
                std::string(as_string_view(fields.read_bytes(fields.read<std::uint8_t>())))};
  if (!fields.is_valid() || crypto::normalize_user_name(invite.caller_name) != invite.caller_name ||
      crypto::derive_user_id(invite.caller_name) != invite.ticket.claims.user) {
    return std::nullopt;
  }
  return invite;
}

Bytes sign_invite_reply(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                        const crypto::PublicKey& invite_key, const InviteReply& reply) {
  wire::Writer body;
  crypto::write_ticket(body.write(SignalType::invite_reply), reply.ticket);
  body.write(reply.serial, static_cast<std::uint8_t>(reply.is_busy), reply.ephemeral_key,
             reply.relay);
  return append_signature(suite, keys, invite_key, body);
}

std::optional<InviteReply> verify_invite_reply(const crypto::Suite& suite,
                                               std::span<const crypto::PublicKey> ticket_keys,
                                               const crypto::PublicKey& invite_key,
                                               ByteView payload) {
  auto signal = verify_signal(suite, ticket_keys, invite_key, SignalType::invite_reply, payload);
  if (!signal) {
    return std::nullopt;
  }
  wire::Reader& fields = signal->fields;
  const InviteReply reply{signal->ticket, fields.read<std::uint32_t>(),
                          fields.read<std::uint8_t>() != 0, fields.read<crypto::PublicKey>(),
                          fields.read_address()};
  return fields.is_complete() ? std::optional(reply) : std::nullopt;
}

std::optional<CallKeys> derive_call_keys(const crypto::Suite& suite,
                                         const crypto::ExchangeKeyPair& local_keys,
                                         const crypto::PublicKey& remote_key, ByteView invite_reply,
                                         bool is_caller) {
  const auto secret = suite.compute_shared_secret(local_keys, remote_key);
  if (!secret) {
    return std::nullopt;
  }
  wire::Writer transcript;
  transcript.write(is_caller ? local_keys.public_key : remote_key).write_bytes(invite_reply);
  const auto derive_key = [&](std::string_view label) {
    return suite.derive_key(*secret, label, transcript.get_view());
  };
  return CallKeys{.send_key = derive_key(is_caller ? "call caller" : "call callee"),
                  .receive_key = derive_key(is_caller ? "call callee" : "call caller"),
                  .path_key = derive_key("call paths"),
                  .is_caller = is_caller};
}

}  // namespace cedarline::call
