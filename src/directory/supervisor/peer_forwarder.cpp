#include "directory/supervisor/peer_forwarder.hpp"

#include <netinet/tcp.h>

#include <list>
#include <tuple>
#include <utility>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "base/result.hpp"
#include "directory/etcd/peer_url.hpp"
#include "directory/recovery/reconfiguration.hpp"
#include "runtime/bounded_listener.hpp"
#include "runtime/clock.hpp"
#include "runtime/loop_thread.hpp"
#include "runtime/sockets.hpp"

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
/// etcd reads a stream from every other member, which sends a heartbeat on it every 1.7 s.
constexpr Duration raft_link_timeout = 4s;
/// An accepted connection is closed once its data has been unacknowledged for this long. etcd
/// applies a member's removal only after its blocked write to that member has ended, which by its
/// own timeouts takes up to 10 s, and meanwhile the leader commits nothing.
constexpr Duration acknowledgement_timeout = 3s;
static_assert(2 * acknowledgement_timeout < recovery::absence_timeout);
/// For each slot. Another replica's etcd opens about ten.
constexpr std::size_t inbound_connections_max = 64;
constexpr Duration gate_poll_interval = 10ms;

struct Connection {
  Connection(SnapshotGate& snapshot_gate, UnixProtocol::socket socket,
             const PeerMonitor& remote_peer)
      : gate(snapshot_gate),
        local_socket(std::move(socket)),
        remote_socket(local_socket.get_executor()),
        peer(&remote_peer),
        remote_address(peer->get_address()) {}

  Connection(SnapshotGate& snapshot_gate, asio::ip::tcp::socket accepted_socket)
      : gate(snapshot_gate),
        local_socket(accepted_socket.get_executor()),
        remote_socket(std::move(accepted_socket)) {}

  void close_sockets() {
    std::error_code ignored;
    std::ignore = local_socket.close(ignored);
    std::ignore = remote_socket.close(ignored);
  }

  SnapshotGate& gate;
  UnixProtocol::socket local_socket;
  asio::ip::tcp::socket remote_socket;
  /// Only if the other replica has opened the connection.
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_stream;
  asio::steady_timer gate_timer{local_socket.get_executor()};
  /// Null if the other replica has opened the connection.
  const PeerMonitor* peer = nullptr;
  Address remote_address;
  std::uint32_t peer_index = 0;
  TimePoint last_input_time = runtime::read_boot_clock();
  bool has_input = false;
  CopyBuffer outgoing_buffer;
  CopyBuffer incoming_buffer;
};

/// The output is held, not dropped: without the reply to its snapshot, the leader would repeat it.
template <typename Callback>
void wait_for_open_gate(const std::shared_ptr<Connection>& connection, const Callback& callback) {
  if (!connection->local_socket.is_open() || !connection->gate.is_closed()) {
    callback();
    return;
  }
  connection->gate_timer.expires_after(gate_poll_interval);
  connection->gate_timer.async_wait(
      [=](std::error_code) { wait_for_open_gate(connection, callback); });
}

template <typename Input, typename Output>
void copy_stream(const std::shared_ptr<Connection>& connection, Input& input, Output& output,
                 CopyBuffer& buffer) {
  const auto handle_write = [&, connection](std::error_code error, std::size_t) {
    error ? connection->close_sockets() : copy_stream(connection, input, output, buffer);
  };
  input.async_read_some(asio::buffer(buffer),
                        [&, connection, handle_write](std::error_code error, std::size_t size) {
                          const auto write_output = [&, size, handle_write] {
                            asio::async_write(output, asio::buffer(buffer, size), handle_write);
                          };
                          if (error) {
                            connection->close_sockets();
                          } else if (&buffer == &connection->incoming_buffer) {
                            connection->last_input_time = runtime::read_boot_clock();
                            connection->has_input = true;
                            write_output();
                          } else {
                            wait_for_open_gate(connection, write_output);
                          }
                        });
}

void copy_streams(const std::shared_ptr<Connection>& connection, std::error_code connect_error) {
  if (connect_error) {
    return;
  }
  std::error_code ignored;
  std::ignore = connection->remote_socket.set_option(asio::ip::tcp::no_delay(true), ignored);
  const auto copy_both_directions = [&](auto& remote_stream) {
    copy_stream(connection, connection->local_socket, remote_stream, connection->outgoing_buffer);
    copy_stream(connection, remote_stream, connection->local_socket, connection->incoming_buffer);
  };
  connection->tls_stream ? copy_both_directions(*connection->tls_stream)
                         : copy_both_directions(connection->remote_socket);
}

/// It accepts only the certificates of the replicas' authority.
asio::ssl::context create_server_context(const rpc::TlsFiles& files) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  // etcd 3.4 offers no later version.
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.use_certificate_chain_file(files.certificate);
  context.use_private_key_file(files.private_key, asio::ssl::context::pem);
  context.load_verify_file(files.authority);
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  return context;
}

/// A long upload has no input, but its acknowledgements show that the other end is there.
Duration measure_silence(Connection& connection, TimePoint now) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  const Duration input_silence = now - connection.last_input_time;
  if (getsockopt(connection.remote_socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) !=
          0 ||
      info.tcpi_state != TCP_ESTABLISHED) {
    return input_silence;
  }
  return std::min<Duration>(input_silence, std::chrono::milliseconds(info.tcpi_last_ack_recv));
}

}  // namespace

class PeerForwarder::Worker {
 public:
  explicit Worker(ReplicaState& state) : state_(state) {
    for (std::uint32_t index = 0; index < peer_address_count_max; ++index) {
      if (index == state.options.replica_index) {
        continue;
      }
      for (std::uint32_t slot = 0; slot < recovery::member_slot_count; ++slot) {
        const std::string path =
            state.host.get_socket_path(etcd::get_peer_socket_name({index, slot}));
        std::filesystem::remove(path);
        listeners_.push_back({UnixProtocol::acceptor(io_context_, path),
                              asio::steady_timer(io_context_),
                              state.get_peer(index),
                              {index, slot}});
        accept_connection(listeners_.back());
      }
    }
    for (std::uint32_t slot = 0; slot < recovery::member_slot_count; ++slot) {
      add_inbound_listener(etcd::get_member_address(state.options.peer_listen_address, slot),
                           state.host.get_socket_path(
                               etcd::get_peer_socket_name({state.options.replica_index, slot})));
    }
    close_stale_connections();
    thread_ = std::jthread([this] { io_context_.run(); });
    accept_thread_.emplace(accept_loop_);
  }

  ~Worker() { io_context_.stop(); }

 private:
  struct Listener {
    UnixProtocol::acceptor acceptor;
    asio::steady_timer retry_timer;
    const PeerMonitor& peer;
    recovery::MemberAddress address;
  };

  /// Forwards the connections of other replicas to the local member of one slot.
  void add_inbound_listener(const Address& address, const std::string& socket_path) try {
    inbound_listeners_.emplace_back(accept_loop_, address, inbound_connections_max,
                                    std::bind_front(&Worker::forward_inbound, this, socket_path));
  } catch (const std::system_error& error) {
    throw InputError("cannot listen on " + to_string(address) + ": " + error.code().message());
  }

  void forward_inbound(const std::string& socket_path, runtime::Descriptor accepted) {
    runtime::set_socket_option(accepted, IPPROTO_TCP, TCP_USER_TIMEOUT,
                               acknowledgement_timeout / 1ms);
    asio::post(io_context_, [this, socket_path, accepted = std::move(accepted)]() mutable {
      asio::ip::tcp::socket socket(io_context_);
      if (std::error_code error; socket.assign(asio::ip::tcp::v4(), accepted.get(), error)) {
        return;
      }
      accepted.release();
      const auto connection = std::make_shared<Connection>(state_.snapshot_gate, std::move(socket));
      connection->tls_stream.emplace(connection->remote_socket, tls_context_)
          .async_handshake(asio::ssl::stream_base::server, [=](std::error_code error) {
            if (!error) {
              connection->local_socket.async_connect(socket_path,
                                                     std::bind_front(copy_streams, connection));
            }
          });
    });
  }

  recovery::ReplicaSet find_silent_links(TimePoint now) const {
    recovery::ReplicaSet silent = recovery::make_replica_range(peer_address_count_max);
    silent.reset(state_.options.replica_index);
    for (const auto& reference : connections_) {
      if (const auto connection = reference.lock();
          connection && connection->has_input && connection->remote_socket.is_open() &&
          now - connection->last_input_time <= raft_link_timeout) {
        silent.reset(connection->peer_index);
      }
    }
    return silent;
  }

  void close_stale_connections() {
    const TimePoint now = runtime::read_boot_clock();
    for (const auto& reference : connections_) {
      const auto connection = reference.lock();
      if (connection && (connection->remote_address != connection->peer->get_address() ||
                         (measure_silence(*connection, now) > silence_timeout &&
                          !connection->peer->get_status()))) {
        connection->close_sockets();
      }
    }
    state_.silent_raft_links = find_silent_links(now).to_ulong();
    silence_timer_.expires_after(silence_check_interval);
    silence_timer_.async_wait([this](std::error_code) { close_stale_connections(); });
  }

  void accept_connection(Listener& listener) {
    listener.acceptor.async_accept([&](std::error_code error, UnixProtocol::socket socket) {
      if (error) {
        listener.retry_timer.expires_after(accept_retry_interval);
        listener.retry_timer.async_wait([&](std::error_code) { accept_connection(listener); });
        return;
      }
      const std::uint32_t index = listener.address.replica_index;
      if (listener.peer.get_status() && state_.only_dialled_index.load().value_or(index) == index) {
        const auto connection =
            std::make_shared<Connection>(state_.snapshot_gate, std::move(socket), listener.peer);
        std::erase_if(connections_, [](const auto& reference) { return reference.expired(); });
        connection->peer_index = index;
        connections_.push_back(connection);
        const Address address =
            etcd::get_member_address(connection->remote_address, listener.address.slot);
        connection->remote_socket.async_connect({asio::ip::address_v4(address.ip), address.port},
                                                std::bind_front(copy_streams, connection));
      }
      accept_connection(listener);
    });
  }

  ReplicaState& state_;
  asio::ssl::context tls_context_ = create_server_context(state_.host.get_tls_files());
  asio::io_context io_context_{1};
  asio::steady_timer silence_timer_{io_context_};
  std::list<Listener> listeners_;
  runtime::EventLoop accept_loop_;
  std::list<runtime::BoundedListener> inbound_listeners_;
  std::vector<std::weak_ptr<Connection>> connections_;
  std::jthread thread_;
  std::optional<runtime::LoopThread> accept_thread_;
};

PeerForwarder::PeerForwarder(ReplicaState& state) : worker_(std::make_unique<Worker>(state)) {}

PeerForwarder::~PeerForwarder() = default;

}  // namespace cedarline::directory
