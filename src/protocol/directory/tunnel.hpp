// Between a supernode and a replica, a tunnelled datagram is prefixed with a route that the replica
// repeats. Between a client and the supernode, a request is prefixed with a one-byte replica index.
#pragma once

#include <optional>

#include "protocol/directory/envelope.hpp"

namespace cedarline::directory {

enum class TunnelDirection : std::uint8_t { to_replica, to_client };

/// Opaque to the replica.
using TunnelRoute = ByteArray<12>;
static_assert(wire::header_size + sizeof(TunnelRoute) + envelope_size_max <= datagram_size_max);

struct TunnelledDatagram {
  TunnelRoute route{};
  ByteView datagram;
};

inline void write_tunnel_prefix(wire::Writer& writer, TunnelDirection direction,
                                const TunnelRoute& route) {
  wire::write_header(writer, wire::Family::tunnel, direction);
  writer.write(route);
}

inline std::optional<TunnelledDatagram> parse_tunnelled_datagram(ByteView datagram,
                                                                 TunnelDirection direction) {
  const auto header = wire::parse_header(datagram);
  if (!header || header->family != wire::Family::tunnel ||
      header->type != to_underlying(direction)) {
    return std::nullopt;
  }
  wire::Reader reader(datagram.subspan(wire::header_size));
  const TunnelledDatagram tunnelled{reader.read<TunnelRoute>(), reader.read_remaining()};
  if (!reader.is_valid() || tunnelled.datagram.size() > envelope_size_max) {
    return std::nullopt;
  }
  return tunnelled;
}

}  // namespace cedarline::directory
