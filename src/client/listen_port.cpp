#include "client/listen_port.hpp"

#include <fmt/format.h>

#include "base/constants.hpp"
#include "config/toml_reader.hpp"
#include "config/values.hpp"
#include "runtime/descriptor_limit.hpp"
#include "runtime/files.hpp"

namespace cedarline::client {
namespace {

/// For the state files, the audio files and the connections that the peer opens itself.
constexpr std::size_t reserved_descriptor_count = 128;
/// The previous run has released the directory lock, so it is about to release its sockets.
constexpr Duration stored_port_timeout = 100ms;

/// Returns 0 if no port is stored. The port is a preference, so a damaged file is no error.
std::uint16_t load_port(const std::filesystem::path& path) {
  try {
    return config::Document::load_file(path).get_root().get_value("port").to_integer(1, UINT16_MAX);
  } catch (const InputError&) {
    return 0;
  }
}

/// Returns false on a full disk, which must not keep the client from starting.
bool store_port(const std::filesystem::path& path, std::uint16_t port) {
  try {
    runtime::write_file_atomically(path, fmt::format("version = 1\nport = {}\n", port),
                                   {.is_durable = false});
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

std::unique_ptr<runtime::SocketTransport> open_transport(runtime::EventLoop& loop,
                                                         const ClientOptions& options) {
  const Result<Address> address =
      options.listen_address.empty() ? Address{} : config::resolve_address(options.listen_address);
  if (!address) {
    throw InputError("listen address: " + address.error().message);
  }
  const auto bind_port = [&](std::uint16_t port, Duration timeout) {
    runtime::TransportOptions transport{.address = {address->ip, port},
                                        .batches_sends = true,
                                        .coalesces_receives = true,
                                        .uses_kernel_timestamps = true,
                                        .socket_buffer_size = runtime::peer_socket_buffer_size,
                                        .bind_timeout = timeout};
    transport.tcp_connections_max = runtime::fit_connection_count(
        transport.tcp_connections_max + attachments_max * options.supernode.capacity,
        reserved_descriptor_count);
    return std::make_unique<runtime::SocketTransport>(loop, transport);
  };
  if (address->port != 0) {
    return bind_port(address->port, runtime::process_exit_timeout);
  }
  const std::filesystem::path port_file = options.state_directory / "port.toml";
  const std::uint16_t stored_port = load_port(port_file);
  std::unique_ptr<runtime::SocketTransport> transport;
  try {
    transport = bind_port(stored_port, stored_port_timeout);
  } catch (const std::system_error&) {
    transport = bind_port(0, {});
  }
  if (transport->get_local_address().port != stored_port) {
    store_port(port_file, transport->get_local_address().port);
  }
  return transport;
}

}  // namespace cedarline::client
