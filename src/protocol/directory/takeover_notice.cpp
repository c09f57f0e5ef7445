#include "protocol/directory/takeover_notice.hpp"

#include <algorithm>

#include "link/port.hpp"
#include "protocol/directory/datagram_type.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr std::string_view signature_label = "cedarline takeover";
constexpr std::size_t body_size_max = sizeof(UserId) + notice_sessions_max * notice_session_size;
static_assert(wire::header_size + 2 * sizeof(std::uint64_t) + sizeof(crypto::Signature) +
                  body_size_max <=
              datagram_size_max);
static_assert(sizeof(crypto::Signature) + body_size_max <= link::payload_size_max,
              "a supernode passes a notice on");

wire::Writer encode_signed_message(ByteView body) {
  wire::Writer message;
  message.write_bytes(as_byte_view(signature_label)).write_bytes(body);
  return message;
}

}  // namespace

Bytes sign_notice(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const TakeoverNotice& notice) {
  wire::Writer body;
  body.write(notice.recipient.value_or(UserId{}));
  for (const NewSession& session : notice.sessions) {
    body.write(session.user, session.epoch, session.login_tag);
  }
  wire::Writer writer;
  writer.write(suite.sign_message(keys, encode_signed_message(body.get_view()).get_view()));
  return to_bytes(writer.write_bytes(body.get_view()).get_view());
}

std::optional<TakeoverNotice> verify_notice(const crypto::Suite& suite,
                                            std::span<const crypto::PublicKey> trusted_keys,
                                            ByteView signed_notice) {
  wire::Reader reader(signed_notice);
  const auto signature = reader.read<crypto::Signature>();
  if (!reader.is_valid() || reader.get_remaining_size() > body_size_max) {
    return std::nullopt;
  }
  const wire::Writer message = encode_signed_message(signed_notice.subspan(sizeof(signature)));
  if (std::ranges::none_of(trusted_keys, [&](const crypto::PublicKey& key) {
        return suite.verify_signature(key, message.get_view(), signature);
      })) {
    return std::nullopt;
  }
  TakeoverNotice notice;
  if (const auto recipient = reader.read<UserId>(); recipient != UserId{}) {
    notice.recipient = recipient;
  }
  while (reader.get_remaining_size() >= notice_session_size) {
    notice.sessions.push_back(
        {reader.read<UserId>(), reader.read<Epoch>(), reader.read<crypto::LoginTag>()});
  }
  return notice;
}

wire::Writer encode_notice_datagram(const NoticeDatagram& datagram) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::directory, DatagramType::takeover_notice);
  writer.write(datagram.nonce, datagram.lookup_mask).write_bytes(datagram.signed_notice);
  return writer;
}

std::optional<NoticeDatagram> parse_notice_datagram(ByteView datagram) {
  if (!has_type(datagram, DatagramType::takeover_notice)) {
    return std::nullopt;
  }
  wire::Reader reader(datagram.subspan(wire::header_size));
  const NoticeDatagram parsed{reader.read<std::uint64_t>(), reader.read<std::uint64_t>(),
                              reader.read_remaining()};
  return reader.is_valid() ? std::optional(parsed) : std::nullopt;
}

wire::Writer encode_notice_acknowledgement(const NoticeAcknowledgement& acknowledgement) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::directory, DatagramType::notice_acknowledgement);
  writer.write(acknowledgement.nonce, acknowledgement.unstored_mask);
  return writer;
}

std::optional<NoticeAcknowledgement> parse_notice_acknowledgement(ByteView datagram) {
  if (!has_type(datagram, DatagramType::notice_acknowledgement)) {
    return std::nullopt;
  }
  return wire::parse_fixed_field<NoticeAcknowledgement>(
      as_string_view(datagram.subspan(wire::header_size)));
}

}  // namespace cedarline::directory
