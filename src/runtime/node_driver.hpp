#pragma once

#include "base/node.hpp"
#include "runtime/event_loop.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::runtime {

/// Gives a Node its timeouts and datagrams. The node and the transport outlive the driver.
class NodeDriver {
 public:
  /// With a `transport` the driver is its receiver; without, the owner calls handle_datagram.
  NodeDriver(EventLoop& loop, Node& node, SocketTransport* transport = nullptr);
  ~NodeDriver();

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

  /// Call it after every input that the node got from elsewhere.
  void update_timer();

 private:
  Node& node_;
  SocketTransport* transport_;
  Timer timer_;
};

}  // namespace cedarline::runtime
