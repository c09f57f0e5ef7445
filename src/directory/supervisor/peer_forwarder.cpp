#include "directory/supervisor/peer_forwarder.hpp"

#include <netinet/tcp.h>

#include <list>
#include <tuple>
#include <utility>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "base/result.hpp"
#include "directory/etcd/peer_url.hpp"
#include "directory/recovery/reconfiguration.hpp"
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
/// An accepted connection is closed once its data has been unacknowledged for this long. etcd
/// applies a member's removal only after its blocked write to that member has ended, which by its
/// own timeouts takes up to 10 s, and meanwhile the leader commits nothing.
constexpr Duration acknowledgement_timeout = 3s;
static_assert(2 * acknowledgement_timeout < recovery::absence_timeout);

struct Connection {
  Connection(UnixProtocol::socket socket, const PeerMonitor& remote_peer)
      : local_socket(std::move(socket)),
        remote_socket(local_socket.get_executor()),
        peer(&remote_peer),
        remote_address(peer->get_address()) {}

  explicit Connection(asio::ip::tcp::socket accepted_socket)
      : local_socket(accepted_socket.get_executor()), remote_socket(std::move(accepted_socket)) {}

  void close_sockets() {
    std::error_code ignored;
    std::ignore = local_socket.close(ignored);
    std::ignore = remote_socket.close(ignored);
  }

  UnixProtocol::socket local_socket;
  asio::ip::tcp::socket remote_socket;
  /// Null if the other replica has opened the connection.
  const PeerMonitor* peer = nullptr;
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

void copy_streams(const std::shared_ptr<Connection>& connection, std::error_code connect_error) {
  if (connect_error) {
    return;
  }
  std::error_code ignored;
  std::ignore = connection->remote_socket.set_option(asio::ip::tcp::no_delay(true), ignored);
  copy_stream(connection, connection->local_socket, connection->remote_socket,
              connection->outgoing_buffer);
  copy_stream(connection, connection->remote_socket, connection->local_socket,
              connection->incoming_buffer);
}

void start_connection(const std::shared_ptr<Connection>& connection, std::uint32_t slot) {
  const Address address = etcd::get_member_address(connection->remote_address, slot);
  connection->remote_socket.async_connect({asio::ip::address_v4(address.ip), address.port},
                                          std::bind_front(copy_streams, connection));
}

/// Forwards the connections of other replicas to the local member of one slot.
class InboundListener {
 public:
  InboundListener(asio::io_context& io_context, const Address& address, std::string socket_path)
      : acceptor_(io_context), retry_timer_(io_context), socket_path_(std::move(socket_path)) {
    try {
      acceptor_ = {io_context, {asio::ip::address_v4(address.ip), address.port}};
    } catch (const std::system_error& error) {
      throw InputError("cannot listen on " + to_string(address) + ": " + error.code().message());
    }
    accept_connection();
  }

 private:
  void accept_connection() {
    acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket socket) {
      if (error) {
        retry_timer_.expires_after(accept_retry_interval);
        retry_timer_.async_wait([this](std::error_code) { accept_connection(); });
        return;
      }
      const unsigned timeout_ms = acknowledgement_timeout / 1ms;
      setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms,
                 sizeof(timeout_ms));
      const auto connection = std::make_shared<Connection>(std::move(socket));
      connection->local_socket.async_connect(socket_path_,
                                             std::bind_front(copy_streams, connection));
      accept_connection();
    });
  }

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  std::string socket_path_;
};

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
    for (std::uint32_t slot = 0; slot < recovery::member_slot_count; ++slot) {
      inbound_listeners_.emplace_back(
          io_context_, etcd::get_member_address(state.options.peer_listen_address, slot),
          state.host.get_socket_path(
              etcd::get_peer_socket_name({state.options.replica_index, slot})));
    }
    close_silent_connections();
    thread_ = std::jthread([this] { io_context_.run(); });
  }

  ~Worker() { io_context_.stop(); }

  void close_outdated_connections() {
    asio::post(io_context_, [this] {
      for (const auto& reference : connections_) {
        const auto connection = reference.lock();
        if (connection && connection->remote_address != connection->peer->get_address()) {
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
          !connection->peer->get_status()) {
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
  std::list<InboundListener> inbound_listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
  std::jthread thread_;
};

PeerForwarder::PeerForwarder(ReplicaState& state) : worker_(std::make_unique<Worker>(state)) {}

PeerForwarder::~PeerForwarder() = default;

void PeerForwarder::close_outdated_connections() { worker_->close_outdated_connections(); }

}  // namespace cedarline::directory
