#include "runtime/socket_transport.hpp"

#include <algorithm>
#include <thread>

#include "base/constants.hpp"
#include "runtime/http_proxy.hpp"
#include "runtime/nat64_socket.hpp"
#include "runtime/routes.hpp"
#include "runtime/tcp_connections.hpp"
#include "runtime/udp_socket.hpp"

namespace cedarline::runtime {
namespace {

constexpr Duration bind_retry_interval = 5ms;
/// The kernel picks a port that is free on UDP; it is rarely taken on TCP.
constexpr int free_port_attempts_max = 100;

}  // namespace

int measure_granted_buffer_size(int option_name, int size) {
  const Descriptor socket = open_socket(SOCK_DGRAM);
  set_socket_option(socket, SOL_SOCKET, option_name, size);
  socklen_t value_size = sizeof(size);
  getsockopt(socket.get(), SOL_SOCKET, option_name, &size, &value_size);
  // The kernel doubles the size for its bookkeeping.
  return size / 2;
}

SocketTransport::SocketTransport(EventLoop& loop, const TransportOptions& options)
    : loop_(loop), options_(options) {
  const TimePoint deadline = read_boot_clock() + options.bind_timeout;
  for (int attempt = 1;; ++attempt) {
    try {
      bind_sockets();
      return;
    } catch (const std::system_error& error) {
      // A failed UDP bind to port 0 has already tried every ephemeral port.
      const bool is_tcp_error = std::exchange(udp_socket_, nullptr) != nullptr;
      extra_sockets_.clear();
      const bool may_retry = options.address.port == 0
                                 ? is_tcp_error && attempt < free_port_attempts_max
                                 : read_boot_clock() < deadline;
      if (error.code() != std::errc::address_in_use || !may_retry) {
        throw;
      }
    }
    if (options.address.port != 0) {
      std::this_thread::sleep_for(bind_retry_interval);
    }
  }
}

SocketTransport::~SocketTransport() = default;

void SocketTransport::bind_sockets() {
  udp_socket_ = std::make_unique<UdpSocket>(*this);
  const Address address = udp_socket_->get_local_address();
  if (options_.accepts_tcp) {
    tcp_connections_ = std::make_unique<TcpConnections>(*this);
    tcp_connections_->start_listening(address);
  }
  options_.address = address;
  for (std::uint32_t index = 1; index <= options_.extra_socket_count; ++index) {
    extra_sockets_.push_back(std::make_unique<UdpSocket>(*this, index));
  }
}

void SocketTransport::send(const Endpoint& destination, ByteView datagram) {
  ++counters_.sent_datagram_count;
  if (datagram.size() > datagram_size_max) {
    ++counters_.dropped_send_count;
    return;
  }
  // The kernel would deliver the first to this machine.
  if (destination.address.ip == INADDR_ANY || (proxy_ && destination.protocol == Protocol::udp)) {
    errno = ENETUNREACH;
    count_failed_send();
    return;
  }
  if (destination.protocol == Protocol::udp) {
    udp_socket_->send_datagram(destination.address, datagram);
    return;
  }
  if (!tcp_connections_) {
    tcp_connections_ = std::make_unique<TcpConnections>(*this);
  }
  tcp_connections_->send_datagram(destination, datagram);
}

void SocketTransport::count_failed_send() {
  ++counters_.dropped_send_count;
  counters_.unroutable_send_count += is_route_missing() ? 1 : 0;
}

std::uint64_t SocketTransport::count_routed_sends() {
  udp_socket_->flush_sends();
  return counters_.sent_datagram_count - counters_.unroutable_send_count;
}

void SocketTransport::set_nat64_prefix(const std::optional<Nat64Prefix>& prefix) {
  if (!prefix) {
    nat64_socket_.reset();
  } else if (!nat64_socket_) {
    if (Descriptor socket = open_socket(SOCK_DGRAM, AF_INET6); socket.is_open()) {
      nat64_socket_ = std::make_unique<Nat64Socket>(*this, std::move(socket));
    }
  }
  nat64_prefix_ = nat64_socket_ ? std::make_unique<Nat64Prefix>(*prefix) : nullptr;
}

void SocketTransport::set_proxy(std::unique_ptr<HttpProxy> proxy) { proxy_ = std::move(proxy); }

bool SocketTransport::has_route(const Address& destination) const {
  return destination.ip != INADDR_ANY &&
         (find_source_ip(destination) != 0 ||
          (nat64_prefix_ && has_ipv6_route(nat64_prefix_->embed_address(destination))));
}

void SocketTransport::handle_route_change(std::uint32_t source_ip) {
  if (options_.address.ip != INADDR_ANY) {
    return;
  }
  udp_socket_->handle_route_change(source_ip);
  if (tcp_connections_) {
    tcp_connections_->close_outdated_connections();
  }
}

bool SocketTransport::steer_datagrams(std::span<sock_filter> program) {
  return udp_socket_->steer_datagrams(program);
}

void SocketTransport::set_receive_buffer_size(std::uint32_t socket_index, int size) {
  extra_sockets_.at(socket_index - 1)->set_receive_buffer_size(size);
}

bool SocketTransport::has_udp_backlog() const {
  return udp_socket_->has_backlog() || std::ranges::any_of(extra_sockets_, &UdpSocket::has_backlog);
}

void SocketTransport::flush_sends() { udp_socket_->flush_sends(); }

void SocketTransport::drain_connection(const Endpoint& remote) {
  tcp_connections_->drain_connection(remote);
}

void SocketTransport::limit_accepts(Duration interval, int backlog_size) {
  tcp_connections_->limit_accepts(interval, backlog_size);
}

void SocketTransport::deliver_datagram(TimePoint now, const ReceivedDatagram& datagram) {
  ++counters_.received_datagram_count;
  if (receiver_) {
    receiver_(now, datagram);
  }
}

}  // namespace cedarline::runtime
