// A member's peer URL names a Unix socket in the dialling member's working directory, where its
// supervisor forwards it. So etcd's membership holds no network address.
#pragma once

#include <string>

#include "directory/recovery/admission.hpp"

namespace cedarline::directory::etcd {

/// "replica-I:SLOT". etcd verifies the peer's certificate against the part before the colon.
std::string get_peer_socket_name(const recovery::MemberAddress& address);

std::string format_peer_url(const recovery::MemberAddress& address);

/// Throws std::runtime_error for a URL that format_peer_url did not produce.
recovery::MemberAddress parse_peer_url(const std::string& url);

}  // namespace cedarline::directory::etcd
