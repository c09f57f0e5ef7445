// The socket calls that the UDP and TCP halves of a transport share.
#pragma once

#include <netinet/in.h>

#include "base/address.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::runtime {

inline sockaddr_in to_socket_address(const Address& address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

inline Address to_address(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

/// The descriptor is not open if the call failed.
inline Descriptor open_socket(int type, int family = AF_INET) {
  return Descriptor(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

inline bool set_socket_option(const Descriptor& socket, int level, int name, int value = 1) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

inline bool bind_socket(const Descriptor& socket, const Address& address) {
  const sockaddr_in local = to_socket_address(address);
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)) == 0;
}

/// Returns false, and sets errno, if the handshake could not start.
template <typename SocketAddress>
bool start_connecting(const Descriptor& socket, const SocketAddress& target) {
  return connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)) == 0 ||
         errno == EINPROGRESS;
}

/// Returns whether errno says that the routing table has no route, or an `unreachable` one.
inline bool is_route_missing() { return errno == ENETUNREACH || errno == EHOSTUNREACH; }

inline Address get_socket_address(const Descriptor& socket) {
  sockaddr_in local{};
  socklen_t size = sizeof(local);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &size);
  return to_address(local);
}

}  // namespace cedarline::runtime
