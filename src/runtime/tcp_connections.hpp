#pragma once

#include <list>

#include <absl/container/flat_hash_map.h>

#include "runtime/descriptor_watcher.hpp"
#include "runtime/socket_transport.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::runtime {

/// The TCP half of a SocketTransport: its listener, and its dialled and accepted connections.
class TcpConnections {
 public:
  explicit TcpConnections(SocketTransport& transport);
  ~TcpConnections();

  /// Throws std::system_error.
  void start_listening(const Address& address);
  void send_datagram(const Endpoint& destination, ByteView datagram);
  void drain_connection(const Endpoint& remote);
  void limit_accepts(Duration interval, int backlog_size);
  /// Closes the dialled connections whose route now selects another local IP.
  void close_outdated_connections();

 private:
  struct Connection;

  void wait_for_connections();
  void accept_connections();
  bool acquire_slot(std::uint32_t remote_ip);
  /// Returns null, and sets errno, if it fails.
  Connection* dial_connection(const Address& remote);
  Connection* dial_tunnel(const Address& remote);
  /// Returns a socket that is not open, and sets errno, if it fails.
  Descriptor connect_socket(const Address& remote) const;
  Connection& add_connection(const Endpoint& remote, Descriptor socket);
  void write_tunnel_request(Connection& connection);
  void read_tunnel_response(Connection& connection);
  void fail_tunnel(Connection& connection);
  void read_stream(Connection& connection);
  void write_stream(Connection& connection);
  void check_deadline(Connection& connection, TimePoint now);
  void close_connection(const Connection& connection);

  SocketTransport& transport_;
  Descriptor listener_;
  std::optional<DescriptorWatcher> listener_watcher_;
  Timer accept_retry_timer_;
  Duration accept_interval_{};
  TimePoint last_accept_time_ = TimePoint::min();
  absl::flat_hash_map<Endpoint, std::shared_ptr<Connection>> connections_;
  /// The accepted connections by remote IP, the one that has been silent longest first.
  absl::flat_hash_map<std::uint32_t, std::list<Connection*>> accepted_by_ip_;
  std::size_t accepted_count_ = 0;
  /// Of the remote IPs that connected lately, the one with the most connections.
  std::uint32_t busiest_ip_ = 0;
};

}  // namespace cedarline::runtime
