#include "protocol/call/handshake.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::call {
namespace {

/// A duration on the wire, in milliseconds.
using ShortDuration = std::uint16_t;

/// The fields that an invite and its reply both have.
constexpr std::size_t common_size_max = sizeof(SignalType) + crypto::ticket_size_max +
                                        sizeof(crypto::PublicKey) + sizeof(ShortDuration) +
                                        sizeof(crypto::Signature);
constexpr std::size_t reply_size_max =
    common_size_max + sizeof(std::uint32_t) + 1 + wire::address_size;
/// A call router that holds an invite answers it with a notice, and later with the reply.
constexpr std::size_t invite_size_min = notice_size + reply_size_max;
constexpr std::size_t invite_size_max =
    common_size_max + sizeof(CallId) + sizeof(UserId) + 1 + user_name_size_max +
    sizeof(InviteDate) + attachments_max * wire::address_size + sizeof(ShortDuration) + 3;
static_assert(std::max(invite_size_min, invite_size_max) + sizeof(ShortDuration) <=
              signal_payload_size_max);

ShortDuration encode_duration(Duration duration) {
  return static_cast<ShortDuration>(
      std::clamp<std::int64_t>(to_milliseconds(duration).count(), 0, UINT16_MAX));
}

Duration read_duration(wire::Reader& reader) {
  return std::chrono::milliseconds(reader.read<ShortDuration>());
}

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

std::optional<crypto::Key> derive_key_reply_key(const crypto::Suite& suite,
                                                const crypto::ExchangeKeyPair& local_keys,
                                                const crypto::PublicKey& remote_key) {
  const auto secret = suite.compute_shared_secret(local_keys, remote_key);
  return secret ? std::optional(suite.derive_key(*secret, "presence key reply", {})) : std::nullopt;
}

}  // namespace

Bytes sign_invite(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const Invite& invite) {
  wire::Writer body;
  crypto::write_ticket(body.write(SignalType::invite), invite.ticket);
  body.write(invite.call_id, invite.callee, invite.ephemeral_key,
             static_cast<std::uint8_t>(invite.caller_name.size()))
      .write_bytes(as_byte_view(invite.caller_name))
      .write(invite.date.callee_epoch, static_cast<std::uint64_t>(invite.date.log_time.count()),
             encode_duration(invite.rtt));
  for (std::size_t index = 0; index < attachments_max; ++index) {
    body.write(index < invite.attachments.size() ? invite.attachments[index] : Address{});
  }
  body.write(static_cast<std::uint8_t>(invite.is_from_stranger));
  body.write(encode_duration(invite.dial_age), static_cast<std::uint8_t>(invite.uses_proxies));
  body.write(static_cast<std::uint8_t>(invite.is_from_contact));
  body.pad_to(invite_size_min - sizeof(crypto::Signature));
  return append_signature(suite, keys, {}, body);
}

Bytes encode_invite_copy(const InviteCopy& copy) {
  wire::Writer payload;
  return to_bytes(
      payload.write_bytes(copy.signed_invite).write(encode_duration(copy.age)).get_view());
}

InviteCopy parse_invite_copy(ByteView payload) {
  wire::Reader reader(payload);
  return {reader.read_bytes(payload.size() - std::min(payload.size(), sizeof(ShortDuration))),
          read_duration(reader)};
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
  invite.date = {fields.read<Epoch>(),
                 Duration(static_cast<Duration::rep>(fields.read<std::uint64_t>()))};
  invite.rtt = read_duration(fields);
  for (std::size_t index = 0; index < attachments_max; ++index) {
    if (const Address address = fields.read_address(); address != Address{}) {
      invite.attachments.push_back(address);
    }
  }
  invite.is_from_stranger = fields.read<std::uint8_t>() != 0;
  invite.dial_age = read_duration(fields);
  invite.uses_proxies = fields.read<std::uint8_t>() != 0;
  // An invite of version 0.3 ends or is padded here.
  invite.is_from_contact = fields.get_remaining_size() > 0 && fields.read<std::uint8_t>() != 0;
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
             reply.relay, encode_duration(reply.rtt));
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
  const InviteReply reply{signal->ticket,
                          fields.read<std::uint32_t>(),
                          fields.read<std::uint8_t>() != 0,
                          fields.read<crypto::PublicKey>(),
                          fields.read_address(),
                          read_duration(fields)};
  return fields.is_complete() ? std::optional(reply) : std::nullopt;
}

Bytes sign_key_request(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                       const KeyRequest& request) {
  wire::Writer body;
  crypto::write_ticket(body.write(SignalType::key_request), request.ticket);
  return append_signature(
      suite, keys, {},
      body.write(request.owner, request.ephemeral_key, request.key_proof, request.key_version));
}

std::optional<KeyRequest> verify_key_request(const crypto::Suite& suite,
                                             std::span<const crypto::PublicKey> ticket_keys,
                                             ByteView payload) {
  auto signal = verify_signal(suite, ticket_keys, {}, SignalType::key_request, payload);
  if (!signal) {
    return std::nullopt;
  }
  wire::Reader& fields = signal->fields;
  const KeyRequest request{signal->ticket, fields.read<UserId>(), fields.read<crypto::PublicKey>(),
                           fields.read<std::uint64_t>(), fields.read<std::uint32_t>()};
  return fields.is_complete() ? std::optional(request) : std::nullopt;
}

std::optional<Bytes> encrypt_key_reply(const crypto::Suite& suite,
                                       const crypto::ExchangeKeyPair& local_keys,
                                       const crypto::PublicKey& request_key, ByteView plaintext) {
  const auto key = derive_key_reply_key(suite, local_keys, request_key);
  if (!key) {
    return std::nullopt;
  }
  wire::Writer payload;
  payload.write(SignalType::key_reply, local_keys.public_key);
  suite.encrypt_message(*key, 0, {}, plaintext,
                        payload.extend(plaintext.size() + crypto::aead_tag_size));
  return to_bytes(payload.get_view());
}

std::optional<Bytes> decrypt_key_reply(const crypto::Suite& suite,
                                       const crypto::ExchangeKeyPair& local_keys,
                                       ByteView payload) {
  wire::Reader reader(payload);
  const bool is_reply = reader.read<SignalType>() == SignalType::key_reply;
  const auto remote_key = reader.read<crypto::PublicKey>();
  const ByteView ciphertext = reader.read_remaining();
  if (!is_reply || ciphertext.size() <= crypto::aead_tag_size) {
    return std::nullopt;
  }
  const auto key = derive_key_reply_key(suite, local_keys, remote_key);
  Bytes plaintext(ciphertext.size() - crypto::aead_tag_size);
  return key && suite.decrypt_message(*key, 0, {}, ciphertext, plaintext) ? std::optional(plaintext)
                                                                          : std::nullopt;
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
