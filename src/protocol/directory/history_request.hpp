// The exchange in which a client and a replica show each other their signed histories. It needs no
// key. Both datagrams have the layout of a NetworkDatagram.
#pragma once

#include "protocol/directory/network_request.hpp"

namespace cedarline::directory {

/// The replica answers unless `nonce` is 0 or its signed history exceeds `reply_body_size_max`.
inline wire::Writer encode_history_request(std::uint64_t nonce, ByteView signed_history,
                                           std::size_t reply_body_size_max) {
  wire::Writer body;
  body.write(static_cast<std::uint16_t>(signed_history.size())).write_bytes(signed_history);
  return encode_network_datagram(DatagramType::history_request,
                                 {nonce, body.pad_to(reply_body_size_max).get_view()});
}

/// The body of the result is the sender's signed history, which may be empty.
inline std::optional<NetworkDatagram> parse_history_request(ByteView datagram) {
  const auto request = parse_network_datagram(DatagramType::history_request, datagram);
  if (!request || datagram.size() > envelope_size_max) {
    return std::nullopt;
  }
  wire::Reader reader(request->body);
  const NetworkDatagram parsed{request->nonce, reader.read_bytes(reader.read<std::uint16_t>())};
  return reader.is_valid() ? std::optional(parsed) : std::nullopt;
}

}  // namespace cedarline::directory
