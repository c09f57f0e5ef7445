#pragma once

#include <linux/filter.h>

#include <memory>
#include <span>
#include <vector>

#include "runtime/event_loop.hpp"
#include "runtime/nat64_prefix.hpp"
#include "runtime/transport_options.hpp"

namespace cedarline::runtime {

class HttpProxy;
class Nat64Socket;
class TcpConnections;
class UdpSocket;

/// Returns the buffer size that a UDP socket gets if it asks for `size` with `option_name`, which
/// is SO_RCVBUF or SO_SNDBUF.
int measure_granted_buffer_size(int option_name, int size);

/// UDP and length-prefixed TCP on one address. The transports of a thread share their receive
/// buffers, so a process can run tens of thousands.
class SocketTransport final : public Transport {
 public:
  /// Throws std::system_error if the address cannot be bound.
  SocketTransport(EventLoop& loop, const TransportOptions& options);
  SocketTransport(const SocketTransport&) = delete;
  SocketTransport& operator=(const SocketTransport&) = delete;
  ~SocketTransport() override;

  /// Without a receiver, datagrams are discarded. Not to be called from the receiver.
  void set_receiver(Receiver receiver) { receiver_ = std::move(receiver); }

  /// Drops a datagram to IP 0, which stands for a host name that is not resolved.
  void send(const Endpoint& destination, ByteView datagram) override;

  /// With a prefix, destinations that have no IPv4 route are reached over IPv6.
  void set_nat64_prefix(const std::optional<Nat64Prefix>& prefix);
  /// From now on, every TCP connection is a tunnel through `proxy`, and no UDP is sent.
  void set_proxy(std::unique_ptr<HttpProxy> proxy);
  /// Returns null if there is none.
  HttpProxy* get_proxy() const { return proxy_.get(); }
  bool has_route(const Address& destination) const;
  /// Stops sending from local IPs that the routes no longer select. `source_ip` is the one by which
  /// the directory, and so every other peer, now knows this machine, or 0.
  void handle_route_change(std::uint32_t source_ip);
  /// Returns the number of sends so far that may have left the machine.
  std::uint64_t count_routed_sends();

  /// Sets the classic BPF program that selects among all UDP sockets on the address, by their order
  /// of binding. Returns false if the kernel refuses it.
  bool steer_datagrams(std::span<sock_filter> program);
  /// `socket_index` is from 1 to TransportOptions::extra_socket_count.
  void set_receive_buffer_size(std::uint32_t socket_index, int size);
  /// Returns whether the last read of a UDP socket filled its batch, and more has arrived.
  bool has_udp_backlog() const;
  /// Sends what TransportOptions::batches_sends has collected.
  void flush_sends();
  /// For the receiver of a datagram from `remote`. Reads no further from that connection, and
  /// closes it after a time in which pending replies can still be sent.
  void drain_connection(const Endpoint& remote);
  /// Accepts connections at least `interval` apart, from a listen queue of `backlog_size`.
  void limit_accepts(Duration interval, int backlog_size);

  Address get_local_address() const { return options_.address; }
  const TransportCounters& get_counters() const { return counters_; }

 private:
  friend class Nat64Socket;
  friend class TcpConnections;
  friend class UdpSocket;

  void bind_sockets();
  /// Counts a dropped send, whose cause is in errno.
  void count_failed_send();
  void deliver_datagram(TimePoint now, const ReceivedDatagram& datagram);

  EventLoop& loop_;
  TransportOptions options_;
  TransportCounters counters_;
  Receiver receiver_;
  std::unique_ptr<UdpSocket> udp_socket_;
  std::vector<std::unique_ptr<UdpSocket>> extra_sockets_;
  std::unique_ptr<TcpConnections> tcp_connections_;  ///< Null until it is needed.
  /// Both are null without a prefix.
  std::unique_ptr<Nat64Prefix> nat64_prefix_;
  std::unique_ptr<Nat64Socket> nat64_socket_;
  std::unique_ptr<HttpProxy> proxy_;
};

}  // namespace cedarline::runtime
