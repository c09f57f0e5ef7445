// The exchange that fetches the signed network configuration from a replica. It needs no key.
#pragma once

#include "protocol/directory/envelope.hpp"

namespace cedarline::directory {

struct NetworkDatagram {
  std::uint64_t nonce = 0;
  /// Padding in a request, and the signed configuration in a reply.
  ByteView body;
};

inline wire::Writer encode_network_datagram(DatagramType type, const NetworkDatagram& datagram) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::directory, type);
  writer.write(datagram.nonce).write_bytes(datagram.body);
  return writer;
}

inline std::optional<NetworkDatagram> parse_network_datagram(DatagramType type, ByteView datagram) {
  const auto header = wire::parse_header(datagram);
  if (!header || header->family != wire::Family::directory || header->type != to_underlying(type)) {
    return std::nullopt;
  }
  wire::Reader reader(datagram.subspan(wire::header_size));
  const NetworkDatagram parsed{reader.read<std::uint64_t>(), reader.read_remaining()};
  return reader.is_valid() ? std::optional(parsed) : std::nullopt;
}

}  // namespace cedarline::directory
