#pragma once

#include <functional>

#include "base/node.hpp"

namespace cedarline::runtime {

/// Holds a supernode's traffic through a stall of the network thread, such as a slow fsync.
inline constexpr int peer_socket_buffer_size = 1 << 20;

struct TransportOptions {
  /// IP 0 binds every interface. Port 0 takes a port that is free on both UDP and TCP.
  Address address;
  /// Without a listener the transport holds one descriptor, and can still dial TCP.
  bool accepts_tcp = true;
  /// SO_REUSEPORT, so that several threads share one address.
  bool reuses_port = false;
  /// Further UDP sockets on the address, which only receive: see SocketTransport::steer_datagrams.
  std::uint32_t extra_socket_count = 0;
  /// This many of the first UDP sockets get several batches in each turn of the loop. Each further
  /// group of this many shares one batch.
  std::uint32_t priority_socket_count = 0;
  /// Collects the UDP sends of one loop iteration into sendmmsg calls. It costs 80 KB.
  bool batches_sends = false;
  /// A busy UDP socket is read once a millisecond, so that many datagrams share a wake-up.
  bool coalesces_receives = false;
  /// Takes ReceivedDatagram::arrival_time from the kernel, so that it shows the queue delay.
  bool uses_kernel_timestamps = false;
  /// Of the UDP socket, in each direction; 0 keeps the system's default.
  int socket_buffer_size = 0;
  /// Applies to dialled and to accepted connections separately.
  std::size_t tcp_connections_max = 1024;
  /// How long to wait for a port that is in use: a killed process holds it until it has exited.
  Duration bind_timeout{};
};

struct ReceivedDatagram {
  Endpoint source;
  ByteView bytes;  ///< Valid during the callback.
  TimePoint arrival_time;
  /// What an extra socket without priority has dropped since it was last read.
  std::uint32_t drop_count = 0;
};

/// It may send, but not destroy the transport.
using Receiver = std::function<void(TimePoint now, const ReceivedDatagram& datagram)>;

struct TransportCounters {
  std::uint64_t sent_datagram_count = 0;
  std::uint64_t received_datagram_count = 0;
  /// Sends that were dropped locally: a full queue, no route or no connection.
  std::uint64_t dropped_send_count = 0;
  /// Of those, the ones that had no route or no resolved address.
  std::uint64_t unroutable_send_count = 0;
  /// UDP datagrams and TCP frames above datagram_size_max.
  std::uint64_t oversized_datagram_count = 0;
};

}  // namespace cedarline::runtime
