// The three bytes that start every datagram: wire version, protocol family and message type.
#pragma once

#include <optional>

#include "wire/codec.hpp"

namespace cedarline::wire {

enum class Family : std::uint8_t {
  directory,     ///< Between a peer and a replica.
  tunnel,        ///< Between a supernode and a replica, wrapping a client's directory datagram.
  link,          ///< Between a peer and a supernode or candidate.
  reachability,  ///< Dial-backs.
  media,         ///< To an end of a call, from the other end or a relay.
  relay,         ///< To a relay, from an end of a call.
  uplink,        ///< The probes that measure a peer's uplink.
  witness,       ///< Rosters, and between a supernode and a witness.
};

inline constexpr std::size_t header_size = 3;

struct Header {
  Family family{};
  std::uint8_t type = 0;  ///< Defined by the family.
};

template <typename Type>
void write_header(Writer& writer, Family family, Type type) {
  writer.write(wire_version, family, static_cast<std::uint8_t>(type));
}

/// Returns nothing for a bad size, another wire version or an unknown family.
inline std::optional<Header> parse_header(ByteView datagram) {
  if (datagram.size() < header_size || datagram.size() > datagram_size_max ||
      datagram[0] != wire_version || datagram[1] > static_cast<std::uint8_t>(Family::witness)) {
    return std::nullopt;
  }
  return Header{static_cast<Family>(datagram[1]), datagram[2]};
}

/// Returns whether a TCP sender drops `datagram`, as a full uplink would over UDP. Late audio is
/// useless, and the call's states would wait behind it. `get_unsent_size` returns the bytes that
/// the connection has not yet transmitted.
bool exceeds_call_backlog(ByteView datagram, const auto& get_unsent_size) {
  constexpr std::size_t call_backlog_size_max = 2048;  // About 0.3 s of voice.
  const auto header = parse_header(datagram);
  return header && header->family == Family::relay && get_unsent_size() >= call_backlog_size_max;
}

}  // namespace cedarline::wire
