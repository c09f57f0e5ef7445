#pragma once

#include <deque>

#include "runtime/socket_transport.hpp"

namespace cedarline::harness {

/// The sockets that the users of one thread share.
class LoadSockets {
 public:
  /// Lets one system call send many requests. A multiple of each possible number of replicas.
  static constexpr std::uint32_t routes_per_socket = 30;

  LoadSockets(runtime::EventLoop& loop, const Address& replica,
              std::function<void(TimePoint, ByteView)> handle_datagram)
      : handle_datagram_(std::move(handle_datagram)) {
    const runtime::TransportOptions options{
        .address = {replica.ip >> 24 == 127 ? replica.ip : 0, 0},
        .accepts_tcp = false,
        .batches_sends = true,
        .socket_buffer_size = socket_buffer_size};
    while (sockets_.size() < socket_count) {
      sockets_.emplace_back(loop, options)
          .set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
            handle_datagram_(now, datagram.bytes);
          });
    }
  }

  Transport& get_socket(std::uint32_t route) {
    return sockets_[route / routes_per_socket % socket_count];
  }

 private:
  /// Enough source ports for the kernel to spread them evenly over a replica's threads.
  static constexpr std::size_t socket_count = 256;
  static constexpr int socket_buffer_size = 1 << 20;

  std::function<void(TimePoint, ByteView)> handle_datagram_;
  std::deque<runtime::SocketTransport> sockets_;
};

}  // namespace cedarline::harness
