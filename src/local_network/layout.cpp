#include "local_network/layout.hpp"

#include <netinet/in.h>

#include <fmt/format.h>

#include "client/account_file.hpp"
#include "config/network_file.hpp"
#include "crypto/secure_random.hpp"
#include "directory/replica/admin_key.hpp"
#include "directory/replica/cluster_files.hpp"
#include "runtime/files.hpp"
#include "runtime/process.hpp"
#include "runtime/program_names.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::local_network {
namespace {

/// Below the kernel's ephemeral range, so that no outgoing connection takes a stopped node's port.
constexpr std::uint32_t automatic_port_min = 10'000;
constexpr std::uint32_t automatic_port_max = 32'000;
constexpr int port_search_attempts_max = 100;

Address make_local_address(std::size_t port) {
  if (port > UINT16_MAX) {
    throw InputError(fmt::format("--base-port is too high: the network would need port {}", port));
  }
  return {INADDR_LOOPBACK, static_cast<std::uint16_t>(port)};
}

Result<> check_ports(std::uint32_t base_port, std::uint32_t port_count) {
  runtime::EventLoop loop;
  try {
    for (std::uint32_t offset = 0; offset < port_count; ++offset) {
      const runtime::SocketTransport probe(loop,
                                           {.address = make_local_address(base_port + offset)});
    }
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::unavailable, error.what());
  }
  return {};
}

std::uint32_t choose_base_port(std::optional<std::uint16_t> requested_port,
                               std::uint32_t port_count) {
  crypto::SecureRandom random;
  for (int attempt = 1;; ++attempt) {
    const std::uint32_t base_port = requested_port.value_or(
        automatic_port_min + random.draw_below(automatic_port_max - automatic_port_min));
    const Result<> result = check_ports(base_port, port_count);
    if (result) {
      return base_port;
    }
    if (requested_port || attempt == port_search_attempts_max) {
      throw InputError(result.error().message);
    }
  }
}

/// Each file is rewritten by itself, so repeating an interrupted move completes it.
void move_cluster_ports(const directory::ClusterFiles& cluster, std::uint32_t base_port) {
  // A key rotation rewrites only the replicas' copies.
  overlay::NetworkConfig network = config::load_network_file(
      directory::load_replica_config(cluster.config_files.at(0)).network_file);
  for (std::size_t index = 0; index < network.replicas.size(); ++index) {
    network.replicas[index] = make_local_address(base_port + index * directory::replica_port_count);
  }
  for (const std::filesystem::path& config_file : cluster.config_files) {
    directory::ReplicaConfig replica = directory::load_replica_config(config_file);
    const int offset = network.replicas.at(replica.index).port - replica.client_listen_address.port;
    for (Address* address : {&replica.client_listen_address, &replica.peer_listen_address,
                             &replica.health_listen_address}) {
      address->port += offset;
    }
    for (Address& address : replica.peer_addresses) {
      address.port += offset;
    }
    directory::write_replica_config(config_file, replica);
    config::write_network_file(replica.network_file, network);
  }
  config::write_network_file(cluster.network_file, network);
}

std::uint32_t count_ports(std::size_t replica_count, const LayoutOptions& options) {
  return replica_count * directory::replica_port_count + options.supernode_count;
}

directory::ClusterFiles reopen_cluster(const std::filesystem::path& root,
                                       const LayoutOptions& options) {
  directory::ClusterFiles cluster = directory::list_cluster_files(root);
  const std::vector<Address> replicas = config::load_network_file(cluster.network_file).replicas;
  if (options.replica_count && *options.replica_count != replicas.size()) {
    throw InputError(fmt::format("the network in {} was created with --replicas {}, not {}",
                                 root.string(), replicas.size(), *options.replica_count));
  }
  directory::add_first_admin_key(root / directory::admin_key_file_name, cluster.config_files);
  if (options.base_port && *options.base_port != replicas.front().port) {
    move_cluster_ports(cluster,
                       choose_base_port(options.base_port, count_ports(replicas.size(), options)));
  }
  return cluster;
}

directory::ClusterFiles open_cluster(const std::filesystem::path& root,
                                     const LayoutOptions& options) {
  if (std::filesystem::exists(root / "network.toml")) {
    return reopen_cluster(root, options);
  }
  const std::uint32_t replica_count = options.replica_count.value_or(default_replica_count);
  const std::uint32_t base_port =
      choose_base_port(options.base_port, count_ports(replica_count, options));
  directory::ClusterOptions cluster;
  for (std::uint32_t index = 0; index < replica_count; ++index) {
    cluster.replica_addresses.push_back(
        make_local_address(base_port + index * directory::replica_port_count));
  }
  return directory::create_cluster_files(root, cluster);
}

NodeLayout describe_replica(const std::filesystem::path& root,
                            const std::filesystem::path& config_file) {
  const directory::ReplicaConfig config = directory::load_replica_config(config_file);
  const std::string name = fmt::format("replica-{}", config.index);
  return {.name = name,
          .address = config.client_listen_address,
          .data_directory = config.data_directory,
          .log_file = root / (name + ".log"),
          .command = {runtime::find_program(runtime::client_program), "directory", "--config",
                      config_file},
          .health_address = config.health_listen_address};
}

std::string format_supernode_name(std::size_t index) { return fmt::format("supernode-{}", index); }

NodeLayout prepare_supernode(const Layout& layout, std::size_t index) {
  const std::string name = format_supernode_name(index);
  const Address address = make_local_address(layout.replicas.back().address.port +
                                             directory::replica_port_count + index);
  const std::filesystem::path home = layout.directory / name;
  runtime::create_private_directory(home);
  client::generate_account_file(home / "account.toml", name);
  return {.name = name,
          .address = address,
          .data_directory = home / "state",
          .log_file = layout.directory / (name + ".log"),
          .command = {runtime::find_program(runtime::client_program), "peer", "--network",
                      layout.network_file, "--state-dir", home / "state", "--listen",
                      to_string(address), "--supernode", "always", "--account-file",
                      home / "account.toml", "--json"}};
}

}  // namespace

Layout prepare_layout(const LayoutOptions& options) {
  const std::filesystem::path root = std::filesystem::canonical(options.directory);
  const directory::ClusterFiles cluster = open_cluster(root, options);
  Layout layout{.directory = root, .network_file = cluster.network_file};
  for (const std::filesystem::path& config_file : cluster.config_files) {
    layout.replicas.push_back(describe_replica(root, config_file));
  }
  for (std::size_t index = 0; index < options.supernode_count; ++index) {
    layout.supernodes.push_back(prepare_supernode(layout, index));
  }
  for (std::size_t index = options.supernode_count; index < supernodes_max; ++index) {
    if (const auto state = root / format_supernode_name(index) / "state"; exists(state)) {
      layout.surplus_state_directories.push_back(state);
    }
  }
  return layout;
}

}  // namespace cedarline::local_network
