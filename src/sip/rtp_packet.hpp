// RFC 3550, section 5.1.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace cedarline::sip {

struct RtpPacket {
  bool has_marker = false;
  std::uint8_t payload_type = 0;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t source_id = 0;
  ByteView payload;
};

/// The payload points into `datagram`. An RTCP packet is refused too.
std::optional<RtpPacket> parse_rtp_packet(ByteView datagram);
Bytes encode_rtp_packet(const RtpPacket& packet);

}  // namespace cedarline::sip
