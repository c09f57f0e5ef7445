#include "directory/supervisor/peer_forwarder.hpp"

#include <list>
#include <tuple>
#include <utility>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "directory/etcd/peer_url.hpp"
#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

using UnixProtocol = asio::local::stream_protocol;
using CopyBuffer = std::array<char, std::size_t{64} * 1024>;

/// Keeps a lack of descriptors from becoming a busy loop.
constexpr Duration accept_retry_interval = 50ms;
/// A connection to a replica that does not answer is closed after this long without input. TCP's
/// retransmission back-off would otherwise keep it silent for seconds after a partition has healed.
constexpr Duration silence_timeout = 1s;
constexpr Duration silence_check_interval = 200ms;

struct Connection {
  Connection(UnixProtocol::socket socket, const PeerMonitor& remote_peer)
      : local_socket(std::move(socket)),
        remote_socket(local_socket.get_executor()),
        peer(remote_peer),
        remote_address(peer.get_address()) {}

  void close_sockets() {
    std::error_code ignored;
    std::ignore = local_socket.close(ignored);
    std::ignore = remote_socket.close(ignored);
  }

  UnixProtocol::socket local_socket;
  asio::ip::tcp::socket remote_socket;
  const PeerMonitor& peer;
  Address remote_address;
  TimePoint last_input_time = runtime::read_boot_clock();
  CopyBuffer outgoing_buffer;
  CopyBuffer incoming_buffer;
};

template <typename Input, typename Output>
void copy_stream(const std::shared_ptr<Connection>& connection, Input& input, Output& output,
                 CopyBuffer& buffer) {
  const auto handle_write = [&, connection](std::error_code error, std::size_t) {
    error ? connection->close_sockets() : copy_stream(connection, input, output, buffer);
  };
  input.async_read_some(
      asio::buffer(buffer), [&, connection, handle_write](std::error_code error, std::size_t size) {
        if (&buffer == &connection->incoming_buffer) {
          connection->last_input_time = runtime::read_boot_clock();
        }
        error ? connection->close_sockets()
              : asio::async_write(output, asio::buffer(buffer, size), handle_write);
      });
}

void start_connection(const std::shared_ptr<Connection>& connection, std::uint32_t slot) {
  const Address address = etcd::get_member_address(connection->remote_address, slot);
  const asio::ip::tcp::endpoint endpoint(asio::ip::address_v4(address.ip), address.port);
  connection->remote_socket.async_connect(endpoint, [connection](std::error_code error) {
    if (error) {
      return;
    }
    std::ignore = connection->remote_socket.set_option(asio::ip::tcp::no_delay(true), error);
    copy_stream(connection, connection->local_socket, connection->remote_socket,
                connection->outgoing_buffer);
    copy_stream(connection, connection->remote_socket, connection->local_socket,
                connection->incoming_buffer);
  });
}

}  // namespace

class PeerForwarder::Worker {
 public:
  explicit Worker(ReplicaState& state) {
    for (std::uint32_t index = 0; index < peer_address_count_max; ++index) {
      if (index == state.options.replica_index) {
        continue;
      }
      for (std::uint32_t slot = 0; slot < recovery::member_slot_count; ++slot) {
        const std::string path =
            state.host.get_socket_path(etcd::get_peer_socket_name({index, slot}));
        std::filesystem::remove(path);
        listeners_.push_back({UnixProtocol::acceptor(io_context_, path),
                              asio::steady_timer(io_context_), state.get_peer(index), slot});
        accept_connection(listeners_.back());
      }
    }
    close_silent_connections();
    thread_ = std::jthread([this] { io_context_.run(); });
  }

  ~Worker() { io_context_.stop(); }

  void close_outdated_connections() {
    asio::post(io_context_, [this] {
      for (const auto& reference : connections_) {
        const auto connection = reference.lock();
        if (connection && connection->remote_address != connection->peer.get_address()) {
          connection->close_sockets();
        }
      }
    });
  }

 private:
  struct Listener {
    UnixProtocol::acceptor acceptor;
    asio::steady_timer retry_timer;
    const PeerMonitor& peer;
    std::uint32_t slot;
  };

  void close_silent_connections() {
    const TimePoint now = runtime::read_boot_clock();
    for (const auto& reference : connections_) {
      const auto connection = reference.lock();
      if (connection && now - connection->last_input_time > silence_timeout &&
          !connection->peer.get_status()) {
        connection->close_sockets();
      }
    }
    silence_timer_.expires_after(silence_check_interval);
    silence_timer_.async_wait([this](std::error_code) { close_silent_connections(); });
  }

  void accept_connection(Listener& listener) {
    listener.acceptor.async_accept([&](std::error_code error, UnixProtocol::socket socket) {
      if (error) {
        listener.retry_timer.expires_after(accept_retry_interval);
        listener.retry_timer.async_wait([&](std::error_code) { accept_connection(listener); });
        return;
      }
      if (listener.peer.get_status()) {
        const auto connection = std::make_shared<Connection>(std::move(socket), listener.peer);
        std::erase_if(connections_, [](const auto& reference) { return reference.expired(); });
        connections_.push_back(connection);
        start_connection(connection, listener.slot);
      }
      accept_connection(listener);
    });
  }

  asio::io_context io_context_{1};
  asio::steady_timer silence_timer_{io_context_};
  std::list<Listener> listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
  std::jthread thread_;
};

PeerForwarder::PeerForwarder(ReplicaState& state) : worker_(std::make_unique<Worker>(state)) {}

PeerForwarder::~PeerForwarder() = default;

void PeerForwarder::close_outdated_connections() { worker_->close_outdated_connections(); }

}  // namespace cedarline::directory
