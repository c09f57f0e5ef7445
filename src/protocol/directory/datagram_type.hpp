#pragma once

#include <cstdint>

#include "wire/datagram.hpp"

namespace cedarline::directory {

/// The types of wire::Family::directory. The values are sent on the wire: append only.
enum class DatagramType : std::uint8_t {
  password_request,  ///< Encrypted to the directory's pinned key.
  resume_request,    ///< Encrypted with a device secret.
  session_request,   ///< Encrypted with a session secret.
  probe_request,     ///< Tests a path. The answer is a cookie.
  reply,             ///< Encrypted with the key of its request.
  cookie,            ///< Demands the request again, with proof of the source address.
  refusal,           ///< The replica is overloaded.
  status_request,
  status_reply,
  redirect,         ///< The replica is not serving, and names one that is.
  unknown_key,      ///< No accepted key decrypts the request. It has the configuration's serial.
  network_request,  ///< Asks for the signed configuration.
  network_reply,
  takeover_notice,  ///< From a replica to a supernode.
  notice_acknowledgement,
  history_demand,   ///< The request names a history that the replica has not verified.
  history_request,  ///< Offers the sender's signed history, and asks for the replica's.
  history_reply,
  directive,  ///< From a replica to a witness.
  witness_report,
  admin_request,  ///< Encrypted like a password request, and signed with an admin key.
  unknown_admin_key,
  proposal_notice,  ///< The request's command is in a slow log, and its reply follows.
  /// Has no header, and is never sent as a type: see write_version_notice.
  version_notice,
};

inline bool has_type(ByteView datagram, DatagramType type) {
  const auto header = wire::parse_header(datagram);
  return header && header->family == wire::Family::directory &&
         header->type == static_cast<std::uint8_t>(type);
}

}  // namespace cedarline::directory
