// Layouts of the link family. Every datagram starts with the header and the connection id.
#pragma once

#include "crypto/suite.hpp"
#include "link/port.hpp"
#include "wire/datagram.hpp"

namespace cedarline::link {

/// Drawn by the initiator for each handshake. Only nodes on the path know it.
enum class ConnectionId : std::uint64_t {};

enum class DatagramType : std::uint8_t {
  hello,            ///< Size of the preview, its channel and bytes, padding to a cookie's size.
  cookie,           ///< Cookie, responder's exchange key.
  open,             ///< Cookie, ticket flag, ticket or exchange key, packet.
  to_responder,     ///< Packet: its number and one encrypted frame.
  to_initiator,     ///< Packet.
  unknown_link,     ///< Empty. The responder has no such connection id.
  cookie_rejected,  ///< Empty. The cookie has expired or belongs to another address.
  ping,             ///< Empty. Answered only from the link's validated endpoint.
  pong,             ///< Empty.
  ticket_rejected,  ///< The responder's signed network configuration.
  early_response,   ///< The response to a hello's preview, in place of a cookie.
};

enum class FrameType : std::uint8_t {
  empty,           ///< Opens or confirms a link.
  message,         ///< Channel, payload.
  request,         ///< Channel, request id, attempt, payload.
  response,        ///< Request id, attempt (0 if the response was deferred), payload.
  path_challenge,  ///< Path token.
  path_response,   ///< Path token.
  first_half,      ///< Frame id, bytes of a request or response frame.
  second_half,     ///< Frame id, the remaining bytes.
};

/// A challenge is then no larger than the smallest request.
using PathToken = ByteArray<6>;

inline constexpr std::size_t prefix_size = wire::header_size + sizeof(ConnectionId);
inline constexpr std::size_t cookie_datagram_size =
    prefix_size + sizeof(std::uint64_t) + sizeof(crypto::PublicKey);
static_assert(prefix_size + early_response_size_max == cookie_datagram_size);
static_assert(prefix_size + 2 + preview_size_max == cookie_datagram_size);
inline constexpr std::size_t packet_overhead = sizeof(std::uint64_t) + crypto::aead_tag_size;
inline constexpr std::size_t frame_header_size_max = 7;
static_assert(prefix_size + packet_overhead + frame_header_size_max + payload_size_max <=
              datagram_size_max);
static_assert(sizeof(FrameType) + sizeof(PathToken) <= frame_header_size_max);

inline void write_prefix(wire::Writer& writer, DatagramType type, ConnectionId connection_id) {
  wire::write_header(writer, wire::Family::link, type);
  writer.write(connection_id);
}

}  // namespace cedarline::link
