#include "runtime/bounded_listener.hpp"

#include <fcntl.h>
#include <linux/tcp.h>
#include <sys/stat.h>

#include <algorithm>
#include <tuple>

#include "runtime/sockets.hpp"

namespace cedarline::runtime {
namespace {

/// Keeps a lack of descriptors from becoming a busy loop.
constexpr Duration accept_retry_interval = 50ms;
constexpr Duration close_poll_interval = 1ms;
/// Keep-alive probes end a connection whose other end has vanished, which would hold its slot.
constexpr int keep_alive_interval_seconds = 10;

/// Returns 0 if the descriptor is closed.
ino_t read_inode(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

Descriptor open_listener(const Address& address) {
  Descriptor socket = open_socket(SOCK_STREAM);
  if (!socket.is_open() || !set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR) ||
      !bind_socket(socket, address) || listen(socket.get(), SOMAXCONN) != 0) {
    throw_system_error(to_string(address));
  }
  // Accepted sockets inherit these.
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, keep_alive_interval_seconds);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, keep_alive_interval_seconds);
  return socket;
}

}  // namespace

BoundedListener::BoundedListener(EventLoop& loop, const Address& address,
                                 std::size_t connections_max, Handler handle_connection)
    : connections_max_(connections_max),
      handle_connection_(std::move(handle_connection)),
      socket_(open_listener(address)),
      watcher_(loop, socket_.get()),
      retry_timer_(loop, [this](TimePoint) { wait_for_connection(); }) {
  wait_for_connection();
}

Address BoundedListener::get_local_address() const { return get_socket_address(socket_); }

void BoundedListener::wait_for_connection() {
  watcher_.wait_until_readable([this] { accept_connection(); });
}

void BoundedListener::accept_connection() {
  if (connections_.size() >= connections_max_) {
    std::erase_if(connections_, [](const Connection& connection) {
      return read_inode(connection.descriptor) != connection.inode;
    });
  }
  if (connections_.size() >= connections_max_) {
    if (std::ranges::none_of(connections_, &Connection::is_shut_down)) {
      shut_down_idle_connections();
    }
    retry_timer_.set_deadline(read_boot_clock() + close_poll_interval);
    return;
  }
  Descriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open() && errno != EAGAIN && errno != ECONNABORTED) {
    retry_timer_.set_deadline(read_boot_clock() + accept_retry_interval);
    return;
  }
  wait_for_connection();
  if (socket.is_open()) {
    connections_.push_back({socket.get(), read_inode(socket.get())});
    handle_connection_(std::move(socket));
  }
}

void BoundedListener::shut_down_idle_connections() {
  std::vector<std::tuple<std::uint64_t, bool, std::size_t>> ranks;
  for (const Connection& connection : connections_) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(connection.descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
    ranks.emplace_back(info.tcpi_bytes_acked, info.tcpi_bytes_received > 0, ranks.size());
  }
  std::ranges::sort(ranks);
  ranks.resize((ranks.size() + 3) / 4);
  for (const auto& [sent_size, has_input, index] : ranks) {
    Connection& connection = connections_[index];
    // Unlike the original, the copy cannot be closed and reused between the check and the shutdown.
    const Descriptor copy(fcntl(connection.descriptor, F_DUPFD_CLOEXEC, 0));
    if (read_inode(copy.get()) == connection.inode) {
      shutdown(copy.get(), SHUT_RDWR);
      connection.is_shut_down = true;
    }
  }
}

}  // namespace cedarline::runtime
