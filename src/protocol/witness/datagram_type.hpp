#pragma once

#include "wire/datagram.hpp"

namespace cedarline::witness {

/// The types of wire::Family::witness. The values are sent on the wire: append only.
enum class DatagramType : std::uint8_t {
  roster_query,  ///< From a peer to a replica.
  roster_reply,
  permit_request,        ///< From a supernode to a witness.
  confirmation_request,  ///< The same, for a ticket.
  attestation,           ///< The answer to both.
  member_notice,         ///< From a witness to a replica.
};

inline wire::Writer start_datagram(DatagramType type) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::witness, type);
  return writer;
}

/// Returns a reader of the body, if `datagram` has `type`.
inline std::optional<wire::Reader> open_datagram(ByteView datagram, DatagramType type) {
  const auto header = wire::parse_header(datagram);
  if (!header || header->family != wire::Family::witness ||
      header->type != static_cast<std::uint8_t>(type)) {
    return std::nullopt;
  }
  return wire::Reader(datagram.subspan(wire::header_size));
}

}  // namespace cedarline::witness
