#include "protocol/witness/member_notice.hpp"

#include "protocol/witness/datagram_type.hpp"

namespace cedarline::witness {
namespace {

wire::Writer encode_signed_content(MemberNotice::Kind kind) {
  wire::Writer content;
  content.write_bytes(as_byte_view("cedarline member notice")).write(kind);
  return content;
}

}  // namespace

Bytes sign_member_notice(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                         MemberNotice::Kind kind) {
  wire::Writer datagram = start_datagram(DatagramType::member_notice);
  datagram.write(kind, keys.public_key,
                 suite.sign_message(keys, encode_signed_content(kind).get_view()));
  return to_bytes(datagram.get_view());
}

std::optional<MemberNotice> parse_member_notice(ByteView datagram) {
  auto reader = open_datagram(datagram, DatagramType::member_notice);
  if (!reader) {
    return std::nullopt;
  }
  const MemberNotice notice{reader->read<MemberNotice::Kind>(), reader->read<crypto::PublicKey>(),
                            reader->read<crypto::Signature>()};
  return reader->is_complete() && notice.kind <= MemberNotice::Kind::erasure ? std::optional(notice)
                                                                             : std::nullopt;
}

bool verify_member_notice(const crypto::Suite& suite, const MemberNotice& notice) {
  return suite.verify_signature(notice.key, encode_signed_content(notice.kind).get_view(),
                                notice.signature);
}

}  // namespace cedarline::witness
