#include "runtime/tcp_connections.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "runtime/frame_decoder.hpp"
#include "runtime/http_proxy.hpp"
#include "runtime/routes.hpp"
#include "wire/datagram.hpp"

namespace cedarline::runtime {
namespace {

/// Covers one retransmitted SYN. Dialling again is faster than the kernel's further back-off.
constexpr Duration connect_timeout = 2500ms;
/// A dialler connects only because it has a datagram to send.
constexpr Duration first_frame_timeout = 5s;
/// Data that stays unacknowledged for this long is stale, and the path is presumed dead.
constexpr Duration unacknowledged_timeout = 5s;
/// A proxy acknowledges data for a dead path too. So a tunnel is presumed dead after datagrams in
/// so many separate seconds, and none in return. A single one may need no answer.
constexpr int unanswered_second_count_max = unacknowledged_timeout / 1s + 1;
/// In this process and again in the kernel. It holds the largest burst: a whole contact list.
constexpr int send_queue_size_max = 128 << 10;
constexpr std::size_t read_size_max = std::size_t{16} << 10;
constexpr int accept_batch_size_max = 32;
/// Without a free descriptor the listener stays readable, and waiting on it would spin.
constexpr Duration accept_retry_delay = 100ms;
constexpr Duration drain_duration = 1s;
/// For the connection to the proxy, its name lookup, and its own connection.
constexpr Duration tunnel_timeout = 2 * connect_timeout;
/// Each retransmission would otherwise ask the proxy again.
constexpr Duration tunnel_retry_delay = 1s;

/// Of a connection whose proxy has not established the tunnel.
struct PendingTunnel {
  std::string unsent_request;
  ProxyResponseParser parser;
  /// The connection then only drops datagrams until its deadline.
  bool has_failed = false;
};

}  // namespace

struct TcpConnections::Connection : std::enable_shared_from_this<Connection> {
  Connection(TcpConnections& owner, const Endpoint& endpoint, Descriptor descriptor)
      : remote(endpoint),
        socket(std::move(descriptor)),
        watcher(owner.transport_.loop_, socket.get()),
        timer(owner.transport_.loop_,
              [this, &owner](TimePoint now) { owner.check_deadline(*this, now); }) {}

  std::size_t get_unsent_size() const {
    int kernel_size = 0;
    ioctl(socket.get(), SIOCOUTQNSD, &kernel_size);
    return send_queue.size() + static_cast<std::size_t>(kernel_size);
  }

  /// Counts a datagram to an established tunnel. Returns false if that is presumed dead.
  bool try_count_send(TimePoint now) {
    if (now >= next_count_time) {
      next_count_time = now + 1s;
      ++unanswered_second_count;
    }
    return unanswered_second_count < unanswered_second_count_max;
  }

  Endpoint remote;
  Descriptor socket;
  DescriptorWatcher watcher;
  Timer timer;
  TimePoint deadline;
  FrameDecoder decoder;
  /// While it is not empty, a wait for writability is pending.
  Bytes send_queue;
  /// While it is set, `send_queue` waits for the tunnel instead.
  std::unique_ptr<PendingTunnel> tunnel;
  /// Of an established tunnel, since its last received datagram.
  int unanswered_second_count = 0;
  TimePoint next_count_time = TimePoint::min();
  bool is_connecting = false;
  bool is_draining = false;
  std::list<Connection*>::iterator accepted_position;
};

TcpConnections::TcpConnections(SocketTransport& transport)
    : transport_(transport),
      accept_retry_timer_(transport.loop_, [this](TimePoint) { wait_for_connections(); }) {}

TcpConnections::~TcpConnections() = default;

void TcpConnections::start_listening(const Address& address) {
  listener_ = open_socket(SOCK_STREAM);
  if (!listener_.is_open()) {
    throw_system_error("cannot open a TCP socket");
  }
  // The connections of a killed predecessor linger in the kernel.
  set_socket_option(listener_, SOL_SOCKET, SO_REUSEADDR);
  if (transport_.options_.reuses_port) {
    set_socket_option(listener_, SOL_SOCKET, SO_REUSEPORT);
  }
  if (!bind_socket(listener_, address) || listen(listener_.get(), SOMAXCONN) != 0) {
    throw_system_error("cannot listen on TCP address " + to_string(address));
  }
  listener_watcher_.emplace(transport_.loop_, listener_.get());
  wait_for_connections();
}

void TcpConnections::wait_for_connections() {
  listener_watcher_->wait_until_readable([this] { accept_connections(); });
}

void TcpConnections::drain_connection(const Endpoint& remote) {
  if (const auto entry = connections_.find(remote); entry != connections_.end()) {
    entry->second->is_draining = true;
  }
}

void TcpConnections::limit_accepts(Duration interval, int backlog_size) {
  accept_interval_ = interval;
  listen(listener_.get(), backlog_size);
}

void TcpConnections::close_outdated_connections() {
  for (auto next = connections_.begin(); next != connections_.end();) {
    const Connection& connection = *(next++)->second;
    if (connection.remote.protocol == Protocol::tcp && has_outdated_source(connection.socket)) {
      close_connection(connection);
    }
  }
}

void TcpConnections::accept_connections() {
  const TimePoint now = read_boot_clock();
  if (now < last_accept_time_ + accept_interval_) {
    accept_retry_timer_.set_deadline(last_accept_time_ + accept_interval_);
    return;
  }
  last_accept_time_ = now;
  const int batch_size = accept_interval_ > 0s ? 1 : accept_batch_size_max;
  for (int count = 0; count < batch_size; ++count) {
    sockaddr_in source{};
    socklen_t size = sizeof(source);
    Descriptor socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&source), &size,
                              SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      if (errno == EAGAIN || errno == ECONNABORTED) {
        break;
      }
      accept_retry_timer_.set_deadline(read_boot_clock() + accept_retry_delay);
      return;
    }
    const Endpoint remote{to_address(source), Protocol::tcp_accepted};
    if (const auto previous = connections_.find(remote); previous != connections_.end()) {
      close_connection(*previous->second);
    }
    if (acquire_slot(remote.address.ip)) {
      add_connection(remote, std::move(socket));
    }
  }
  wait_for_connections();
}

// At the limit, a new connection displaces a connection of a host that holds clearly more than its
// own does, so one host cannot occupy the whole table.
bool TcpConnections::acquire_slot(std::uint32_t remote_ip) {
  const auto count_connections = [this](std::uint32_t ip) {
    const auto entry = accepted_by_ip_.find(ip);
    return entry == accepted_by_ip_.end() ? 0 : entry->second.size();
  };
  if (count_connections(remote_ip) >= count_connections(busiest_ip_)) {
    busiest_ip_ = remote_ip;
  }
  if (accepted_count_ < transport_.options_.tcp_connections_max) {
    return true;
  }
  if (count_connections(busiest_ip_) <= count_connections(remote_ip) + 1) {
    return false;
  }
  close_connection(*accepted_by_ip_.at(busiest_ip_).front());
  return true;
}

TcpConnections::Connection* TcpConnections::dial_connection(const Address& remote) {
  if (connections_.size() - accepted_count_ >= transport_.options_.tcp_connections_max) {
    errno = EMFILE;
    return nullptr;
  }
  if (transport_.proxy_) {
    return dial_tunnel(remote);
  }
  Descriptor socket = connect_socket(remote);
  if (!socket.is_open()) {
    return nullptr;
  }
  return &add_connection({remote, Protocol::tcp}, std::move(socket));
}

Descriptor TcpConnections::connect_socket(const Address& remote) const {
  Descriptor socket = open_socket(SOCK_STREAM);
  // The ephemeral port must not keep a restarting node from listening on the same number.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR);
  set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  if (!socket.is_open() || !bind_socket(socket, {transport_.options_.address.ip, 0})) {
    return {};
  }
  if (!start_connecting(socket, to_socket_address(remote))) {
    if (!is_route_missing() || !transport_.nat64_prefix_) {
      return {};
    }
    socket = open_socket(SOCK_STREAM, AF_INET6);
    if (!start_connecting(socket, transport_.nat64_prefix_->embed_address(remote))) {
      return {};
    }
  } else if (get_socket_address(socket) == remote) {
    // Dialling an unused local port in the ephemeral range can connect a socket to itself.
    errno = ECONNREFUSED;
    return {};
  }
  return socket;
}

TcpConnections::Connection* TcpConnections::dial_tunnel(const Address& remote) {
  HttpProxy& proxy = *transport_.proxy_;
  const TimePoint now = read_boot_clock();
  if (!proxy.may_connect(now, remote.port)) {
    errno = ENETUNREACH;
    return nullptr;
  }
  Descriptor socket = connect_socket(proxy.get_address());
  if (!socket.is_open()) {
    proxy.handle_response(now, remote, std::nullopt);
    errno = ENETUNREACH;
    return nullptr;
  }
  Connection& connection = add_connection({remote, Protocol::tcp}, std::move(socket));
  connection.tunnel = std::make_unique<PendingTunnel>(PendingTunnel{proxy.format_request(remote)});
  connection.deadline = now + tunnel_timeout;
  connection.watcher.cancel_waits();
  connection.watcher.wait_until_writable([this, &connection] { write_tunnel_request(connection); });
  return &connection;
}

void TcpConnections::write_tunnel_request(Connection& connection) {
  std::string& request = connection.tunnel->unsent_request;
  const ssize_t size = send(connection.socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    fail_tunnel(connection);
  } else if (request.erase(0, std::max<ssize_t>(size, 0)).empty()) {
    connection.watcher.wait_until_readable(
        [this, &connection] { read_tunnel_response(connection); });
  } else {
    connection.watcher.wait_until_writable(
        [this, &connection] { write_tunnel_request(connection); });
  }
}

// It peeks, so that the tunnel's first bytes stay in the socket for read_stream.
void TcpConnections::read_tunnel_response(Connection& connection) {
  ByteArray<read_size_max> buffer;
  const ssize_t size = recv(connection.socket.get(), buffer.data(), buffer.size(), MSG_PEEK);
  const bool is_closed = size == 0 || (size < 0 && errno != EAGAIN);
  ByteView chunk = ByteView(buffer).first(std::max<ssize_t>(size, 0));
  const ProxyResponseParser::State state = connection.tunnel->parser.parse_chunk(chunk);
  if (size > 0) {
    recv(connection.socket.get(), buffer.data(), size - chunk.size(), 0);
  }
  if (is_closed || state == ProxyResponseParser::State::failed) {
    fail_tunnel(connection);
  } else if (state == ProxyResponseParser::State::incomplete) {
    connection.watcher.wait_until_readable(
        [this, &connection] { read_tunnel_response(connection); });
  } else {
    transport_.proxy_->handle_response(read_boot_clock(), connection.remote.address,
                                       connection.tunnel->parser.get_status());
    connection.tunnel.reset();
    connection.watcher.wait_until_readable([this, &connection] { read_stream(connection); });
    write_stream(connection);
  }
}

void TcpConnections::fail_tunnel(Connection& connection) {
  const TimePoint now = read_boot_clock();
  transport_.proxy_->handle_response(now, connection.remote.address,
                                     connection.tunnel->parser.get_status());
  ++transport_.counters_.dropped_send_count;
  connection.tunnel->has_failed = true;
  connection.watcher.cancel_waits();
  shutdown(connection.socket.get(), SHUT_RDWR);
  connection.deadline = now + tunnel_retry_delay;
  connection.timer.set_deadline(connection.deadline);
}

TcpConnections::Connection& TcpConnections::add_connection(const Endpoint& remote,
                                                           Descriptor socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY);
  set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, send_queue_size_max);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, unacknowledged_timeout / 1ms);
  Connection& connection =
      *(connections_[remote] = std::make_shared<Connection>(*this, remote, std::move(socket)));
  connection.is_connecting = remote.protocol == Protocol::tcp;
  connection.deadline =
      read_boot_clock() + (connection.is_connecting ? connect_timeout : first_frame_timeout);
  connection.timer.set_deadline(connection.deadline);
  if (remote.protocol == Protocol::tcp_accepted) {
    auto& siblings = accepted_by_ip_[remote.address.ip];
    connection.accepted_position = siblings.insert(siblings.end(), &connection);
    ++accepted_count_;
  }
  connection.watcher.wait_until_readable([this, &connection] { read_stream(connection); });
  return connection;
}

void TcpConnections::send_datagram(const Endpoint& destination, ByteView datagram) {
  Connection* connection = nullptr;
  if (const auto entry = connections_.find(destination); entry != connections_.end()) {
    connection = entry->second.get();
    if (transport_.proxy_ && destination.protocol == Protocol::tcp && !connection->tunnel &&
        !connection->try_count_send(read_boot_clock())) {
      close_connection(*std::exchange(connection, nullptr));
    }
  }
  if (connection == nullptr && destination.protocol == Protocol::tcp) {
    connection = dial_connection(destination.address);
    if (connection == nullptr) {
      transport_.count_failed_send();
      return;
    }
  }
  if (connection == nullptr || connection->send_queue.size() >= send_queue_size_max ||
      (connection->tunnel && connection->tunnel->has_failed) ||
      wire::exceeds_call_backlog(datagram, [&] { return connection->get_unsent_size(); })) {
    ++transport_.counters_.dropped_send_count;
    return;
  }
  const bool was_idle = connection->send_queue.empty();
  append_frame(connection->send_queue, datagram);
  if (was_idle && !connection->tunnel) {
    write_stream(*connection);
  }
}

void TcpConnections::write_stream(Connection& connection) {
  Bytes& queue = connection.send_queue;
  // While the handshake is in progress this fails with EAGAIN.
  const ssize_t size = send(connection.socket.get(), queue.data(), queue.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    ++transport_.counters_.dropped_send_count;
    close_connection(connection);
    return;
  }
  if (size > 0) {
    queue.erase(queue.begin(), queue.begin() + size);
    if (std::exchange(connection.is_connecting, false)) {
      connection.deadline = read_boot_clock() + tcp_idle_timeout;
    }
  }
  if (!queue.empty()) {
    connection.watcher.wait_until_writable([this, &connection] { write_stream(connection); });
  }
}

void TcpConnections::read_stream(Connection& connection) {
  // A send from the receiver may fail and close the connection.
  const auto reference = connection.shared_from_this();
  ByteArray<read_size_max> chunk;
  const ssize_t size = recv(connection.socket.get(), chunk.data(), chunk.size(), 0);
  bool is_open = size < 0 && errno == EAGAIN;
  if (size > 0) {
    is_open = connection.decoder.decode_chunk(ByteView(chunk).first(size), [&](ByteView datagram) {
      const TimePoint now = read_boot_clock();
      connection.deadline = now + tcp_idle_timeout;
      connection.unanswered_second_count = 0;
      transport_.deliver_datagram(now, {connection.remote, datagram, now});
    });
    transport_.counters_.oversized_datagram_count += is_open ? 0 : 1;
  }
  if (reference.use_count() == 1) {
    return;
  }
  if (!is_open) {
    close_connection(connection);
    return;
  }
  if (connection.is_draining) {
    connection.deadline = read_boot_clock() + drain_duration;
    connection.timer.set_deadline(connection.deadline);
    return;
  }
  if (connection.remote.protocol == Protocol::tcp_accepted) {
    auto& siblings = accepted_by_ip_.at(connection.remote.address.ip);
    siblings.splice(siblings.end(), siblings, connection.accepted_position);
  }
  connection.watcher.wait_until_readable([this, &connection] { read_stream(connection); });
}

void TcpConnections::check_deadline(Connection& connection, TimePoint now) {
  if (now < connection.deadline) {
    connection.timer.set_deadline(connection.deadline);
  } else if (connection.tunnel && !connection.tunnel->has_failed) {
    fail_tunnel(connection);
  } else {
    close_connection(connection);
  }
}

void TcpConnections::close_connection(const Connection& connection) {
  const Endpoint remote = connection.remote;
  if (remote.protocol == Protocol::tcp_accepted) {
    const auto siblings = accepted_by_ip_.find(remote.address.ip);
    siblings->second.erase(connection.accepted_position);
    if (siblings->second.empty()) {
      accepted_by_ip_.erase(siblings);
    }
    --accepted_count_;
  }
  connections_.erase(remote);
}

}  // namespace cedarline::runtime
