#pragma once

#include <sys/types.h>

#include <vector>

#include "base/address.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/descriptor_watcher.hpp"

namespace cedarline::runtime {

/// Accepts TCP connections for a service that takes them over, and may close them on any thread.
/// No error ends it. When `connections_max` are open, it shuts down a quarter of them, those that
/// the service has sent the least, so that idle connections cannot keep out its real clients.
class BoundedListener {
 public:
  /// Takes a non-blocking socket, which it must close once that is shut down.
  using Handler = std::function<void(Descriptor socket)>;

  /// Throws std::system_error if `address` cannot be bound.
  BoundedListener(EventLoop& loop, const Address& address, std::size_t connections_max,
                  Handler handle_connection);

  Address get_local_address() const;

 private:
  /// The inode tells the socket from a later file with the same descriptor.
  struct Connection {
    int descriptor = -1;
    ino_t inode = 0;
    bool is_shut_down = false;
  };

  void wait_for_connection();
  void accept_connection();
  void shut_down_idle_connections();

  const std::size_t connections_max_;
  const Handler handle_connection_;
  const Descriptor socket_;
  DescriptorWatcher watcher_;
  Timer retry_timer_;
  /// Oldest first. Some may have been closed.
  std::vector<Connection> connections_;
};

}  // namespace cedarline::runtime
