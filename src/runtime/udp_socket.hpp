#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/rate_limiter.hpp"
#include "runtime/clock.hpp"
#include "runtime/descriptor_watcher.hpp"
#include "runtime/socket_transport.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::runtime {

/// The UDP half of a SocketTransport.
class UdpSocket {
 public:
  /// Binds the transport's address, or throws std::system_error. Only socket 0 sends.
  explicit UdpSocket(SocketTransport& transport, std::uint32_t index = 0);
  ~UdpSocket();

  Address get_local_address() const { return get_socket_address(socket_); }
  void send_datagram(const Address& destination, ByteView datagram);
  void flush_sends();
  void handle_route_change(std::uint32_t source_ip);
  bool has_backlog() const {
    return was_batch_full_ && recv(socket_.get(), nullptr, 0, MSG_PEEK) >= 0;
  }
  bool steer_datagrams(std::span<sock_filter> program);
  void set_receive_buffer_size(int size) {
    set_socket_option(socket_, SOL_SOCKET, SO_RCVBUF, size);
  }

 private:
  struct Batch;
  using LocalIpMap = absl::flat_hash_map<Address, std::uint32_t>;

  void receive_datagrams();
  /// The first datagram reports `drop_count`.
  void receive_batch(unsigned count_max, std::uint32_t drop_count);
  std::uint32_t count_new_drops();
  void schedule_receive(TimePoint now, unsigned received_count);
  void handle_failed_send(const Address& destination, ByteView datagram);
  void remember_local_ip(const Address& remote, std::uint32_t local_ip);
  void forget_local_ip(const Address& remote);
  std::uint32_t find_local_ip(const Address& remote) const;

  SocketTransport& transport_;
  std::uint32_t index_;
  std::uint32_t reported_drop_count_ = 0;
  Descriptor socket_;
  DescriptorWatcher watcher_;
  Timer receive_timer_;
  std::shared_ptr<Batch> send_batch_;
  RateLimiter uncoalesced_limiter_;
  TimePoint coalescing_end_time_ = TimePoint::min();
  bool is_flush_pending_ = false;
  bool was_batch_full_ = false;
  TimePoint last_empty_time_ = read_boot_clock();
  /// On a wildcard socket, the local IP that each remote address last sent to: its NAT accepts
  /// replies only from there. Two generations bound the size, the newer first.
  std::array<LocalIpMap, 2> local_ips_;
  /// See SocketTransport::handle_route_change.
  std::uint32_t source_ip_ = 0;
  /// Former values of source_ip_. Datagrams may still arrive there, but a reply from there would
  /// leave by the new route, which drops it.
  std::vector<std::uint32_t> former_source_ips_;
};

}  // namespace cedarline::runtime
