#pragma once

#include "runtime/descriptor.hpp"
#include "runtime/descriptor_watcher.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::runtime {

/// The IPv6 UDP socket of a SocketTransport that has a NAT64 prefix.
class Nat64Socket {
 public:
  Nat64Socket(SocketTransport& transport, Descriptor socket);

  /// Sets errno if it fails.
  bool try_send(const Address& destination, ByteView datagram);

 private:
  void receive_datagrams();

  SocketTransport& transport_;
  Descriptor socket_;
  DescriptorWatcher watcher_;
};

}  // namespace cedarline::runtime
