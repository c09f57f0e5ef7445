#include "sip/rtp_packet.hpp"

#include <arpa/inet.h>

#include "wire/codec.hpp"

namespace cedarline::sip {
namespace {

constexpr std::uint8_t version_mask = 0xc0;
constexpr std::uint8_t version_2 = 0x80;
constexpr std::uint8_t padding_flag = 0x20;
constexpr std::uint8_t extension_flag = 0x10;
constexpr std::uint8_t contributor_count_mask = 0x0f;
constexpr std::uint8_t marker_flag = 0x80;
constexpr std::size_t word_size = 4;
/// The second byte of RTCP (RFC 5761, section 4).
constexpr std::uint8_t rtcp_type_min = 192;
constexpr std::uint8_t rtcp_type_max = 223;

}  // namespace

std::optional<RtpPacket> parse_rtp_packet(ByteView datagram) {
  wire::Reader reader(datagram);
  const auto flags = reader.read<std::uint8_t>();
  const auto type = reader.read<std::uint8_t>();
  RtpPacket packet{.has_marker = (type & marker_flag) != 0,
                   .payload_type = static_cast<std::uint8_t>(type & ~marker_flag),
                   .sequence = ntohs(reader.read<std::uint16_t>()),
                   .timestamp = ntohl(reader.read<std::uint32_t>()),
                   .source_id = ntohl(reader.read<std::uint32_t>())};
  reader.read_bytes(word_size * (flags & contributor_count_mask));
  if ((flags & extension_flag) != 0) {
    reader.read<std::uint16_t>();  // The extension's profile.
    reader.read_bytes(word_size * ntohs(reader.read<std::uint16_t>()));
  }
  const ByteView body = reader.read_remaining();
  const std::size_t padding_size = (flags & padding_flag) != 0 && !body.empty() ? body.back() : 0;
  if (!reader.is_valid() || (flags & version_mask) != version_2 || padding_size > body.size() ||
      (type >= rtcp_type_min && type <= rtcp_type_max)) {
    return std::nullopt;
  }
  packet.payload = body.first(body.size() - padding_size);
  return packet;
}

Bytes encode_rtp_packet(const RtpPacket& packet) {
  wire::Writer writer;
  writer.write(
      version_2,
      static_cast<std::uint8_t>(packet.payload_type | (packet.has_marker ? marker_flag : 0)),
      htons(packet.sequence), htonl(packet.timestamp), htonl(packet.source_id));
  return to_bytes(writer.write_bytes(packet.payload).get_view());
}

}  // namespace cedarline::sip
