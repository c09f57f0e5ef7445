#include "directory/replica/cluster_files.hpp"

#include <fmt/format.h>

#include "base/result.hpp"
#include "config/network_file.hpp"
#include "crypto/secure_random.hpp"
#include "directory/replica/admin_key.hpp"
#include "directory/replica/certificates.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/replica/network_signing.hpp"
#include "directory/replica/origin.hpp"
#include "directory/store/store_builder.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;
using config::NamedAddress;

constexpr std::uint32_t loopback_ip = 0x7f000001;
/// Exists until `init` writes its first usable file. The other files may be replaced meanwhile.
constexpr const char* incomplete_marker_name = "init-incomplete";
constexpr const char* pending_config_suffix = ".pending";

ClusterFiles get_paths(const fs::path& root, std::size_t replica_count) {
  ClusterFiles files{.network_file = root / "network.toml"};
  for (std::size_t index = 0; index < replica_count; ++index) {
    files.config_files.push_back(root / fmt::format("replica-{}/replica.toml", index));
  }
  return files;
}

void check_addresses(std::vector<NamedAddress> addresses) {
  if (!is_valid_replica_count(addresses.size())) {
    throw InputError(fmt::format("expected 1 or 3 to 6 replicas, found {}", addresses.size()));
  }
  std::ranges::sort(addresses, {}, [](const NamedAddress& address) {
    return std::tie(address.host, address.ip, address.port);
  });
  for (auto address = addresses.begin(); address != addresses.end(); ++address) {
    const auto next = std::next(address);
    const int end_port =
        next != addresses.end() && next->ip == address->ip && next->host == address->host
            ? next->port
            : UINT16_MAX + 1;
    if (address->port == 0 || address->port + replica_port_count > end_port) {
      throw InputError(fmt::format("the replica at {} needs {} consecutive ports of its own",
                                   format_named_address(*address), replica_port_count));
    }
  }
}

void check_absent(const fs::path& root, const ClusterFiles& files) {
  std::vector<fs::path> paths{files.network_file, root / signing_key_file_name};
  if (!fs::exists(root / incomplete_marker_name)) {
    paths.push_back(root / admin_key_file_name);
  }
  for (const fs::path& config_file : files.config_files) {
    paths.push_back(config_file);
    if (!fs::exists(root / incomplete_marker_name)) {
      const DataDirectory data_directory(config_file.parent_path() / "data");
      paths.insert(paths.end(), {config_file.parent_path() / "keys" / key_file_name,
                                 data_directory.get_log_path(), data_directory.get_store_path()});
    }
  }
  for (const fs::path& path : paths) {
    if (fs::exists(path)) {
      throw InputError(path.string() +
                       " exists already: choose another directory, or empty this one if an "
                       "interrupted `init` wrote it");
    }
  }
}

NamedAddress add_port_offset(NamedAddress address, int offset) {
  address.port += offset;
  return address;
}

// The public address of a host behind 1:1 NAT is not a local one, and a host may resolve its own
// name to a loopback address.
Address select_listen_address(const NamedAddress& address) {
  const std::uint32_t ip = address.host == "localhost" ? loopback_ip : address.ip;
  return {ip >> 24 == loopback_ip >> 24 ? ip : 0, address.port};
}

/// Returns `config` with the paths and addresses of replica `index`.
ReplicaConfig make_config(ReplicaConfig config, const std::vector<NamedAddress>& replica_addresses,
                          std::uint32_t index, const fs::path& directory) {
  const Address address = select_listen_address(replica_addresses[index]);
  config.index = index;
  config.data_directory = directory / "data";
  config.key_directory = directory / "keys";
  config.runtime_directory = directory / "run";
  config.network_file = directory / "network.toml";
  config.client_listen_address = address;
  config.peer_listen_address = add_port_offset(address, 1);
  config.health_listen_address = add_port_offset(
      Address{address.ip != 0 ? address.ip : loopback_ip, address.port}, 1 + peer_port_count);
  config.peer_addresses.clear();
  for (const NamedAddress& replica_address : replica_addresses) {
    config.peer_addresses.push_back(add_port_offset(replica_address, 1));
  }
  return config;
}

/// Of a result of make_config.
fs::path get_config_path(const ReplicaConfig& config) {
  return config.network_file.parent_path() / "replica.toml";
}

/// Whether an interrupted `add-replicas` with the same arguments has created the replica's files.
bool is_created(const ReplicaConfig& config) {
  const ReplicaConfig stored = load_replica_config(get_config_path(config));
  return stored.index == config.index && !fs::exists(stored.data_directory) &&
         std::ranges::equal(stored.peer_addresses, config.peer_addresses, {},
                            config::format_named_address, config::format_named_address);
}

void create_data_directory(const ReplicaConfig& config) {
  const DataDirectory data_directory(config.data_directory);
  data_directory.clean_up();
  const fs::path store_path = data_directory.reset_scratch_path("store");
  recovery::StorePosition position;
  position.set_history_number(recovery::initial_history_number);
  StoreBuilder(store_path, 1).finish_store(position);
  install_origin(data_directory, store_path, {.network_id = load_network_id(config.key_directory)});
}

}  // namespace

ClusterFiles create_cluster_files(const fs::path& root, const ClusterOptions& options) {
  check_addresses(options.replica_addresses);
  ClusterFiles files = get_paths(root, options.replica_addresses.size());
  check_absent(root, files);
  overlay::NetworkConfig network{
      .password_cost = options.password_cost,
      .password_salt = options.password_salt.value_or(crypto::SecureRandom()())};
  for (const NamedAddress& address : options.replica_addresses) {
    if (const Result<> added = config::add_replica(network, address); !added) {
      throw InputError(added.error().message);
    }
  }
  const KeyFile key_file{generate_key(), generate_key()};
  fs::create_directories(root);
  runtime::write_file_atomically(root / incomplete_marker_name, "");
  const crypto::SigningKeyPair signing_keys =
      crypto::get_sodium_suite().derive_signing_keys(generate_key());
  network.signing_key = signing_keys.public_key;
  set_public_keys(key_file, network);

  const crypto::SigningKeyPair admin_keys =
      crypto::get_sodium_suite().derive_signing_keys(generate_key());
  const ReplicaConfig settings{.thread_count = options.thread_count,
                               .sign_in_capacity = options.sign_in_capacity,
                               .admin_keys = {{default_admin_key_name, admin_keys.public_key}},
                               .policy = options.policy};
  std::vector<ReplicaConfig> configs;
  std::vector<fs::path> key_directories;
  for (const fs::path& config_file : files.config_files) {
    const ReplicaConfig& config = configs.emplace_back(make_config(
        settings, options.replica_addresses, configs.size(), config_file.parent_path()));
    write_key_file(config.key_directory, key_file);
    config::write_network_file(config.network_file, network);
    create_data_directory(config);
    key_directories.push_back(config.key_directory);
  }
  create_certificates(key_directories);
  write_admin_key_file(root / admin_key_file_name, admin_keys);
  fs::remove(root / incomplete_marker_name);
  create_signing_key_file(root / signing_key_file_name, signing_keys.seed);
  for (const ReplicaConfig& config : configs) {
    write_replica_config(files.config_files[config.index], config);
  }
  config::write_network_file(files.network_file, network);
  return files;
}

std::vector<ReplicaConfig> plan_added_replicas(const fs::path& root, const ReplicaConfig& existing,
                                               const std::vector<NamedAddress>& addresses) {
  std::vector<NamedAddress> all_addresses;
  all_addresses.reserve(existing.peer_addresses.size() + addresses.size());
  for (const NamedAddress& peer_address : existing.peer_addresses) {
    all_addresses.push_back(add_port_offset(peer_address, -1));
  }
  all_addresses.insert(all_addresses.end(), addresses.begin(), addresses.end());
  check_addresses(all_addresses);
  const ClusterFiles files = get_paths(root, all_addresses.size());
  std::vector<ReplicaConfig> configs;
  for (std::size_t index = existing.peer_addresses.size(); index < all_addresses.size(); ++index) {
    configs.push_back(
        make_config(existing, all_addresses, index, files.config_files[index].parent_path()));
    if (fs::exists(files.config_files[index]) && !is_created(configs.back())) {
      throw InputError(files.config_files[index].string() + " exists already");
    }
  }
  return configs;
}

void create_added_replica_files(const ReplicaConfig& existing,
                                const std::vector<ReplicaConfig>& added) {
  for (const ReplicaConfig& config : added) {
    write_key_file(config.key_directory, load_key_file(existing.key_directory));
    add_certificate(existing.key_directory, config.key_directory, config.index);
    fs::copy_file(existing.network_file, config.network_file, fs::copy_options::overwrite_existing);
    if (!fs::exists(get_config_path(config))) {
      write_replica_config(get_config_path(config) += pending_config_suffix, config);
    }
  }
}

std::vector<fs::path> install_added_replica_files(const std::vector<ReplicaConfig>& added) {
  std::vector<fs::path> config_files;
  for (const ReplicaConfig& config : added) {
    const fs::path& path = config_files.emplace_back(get_config_path(config));
    if (!fs::exists(path)) {
      fs::rename(fs::path(path) += pending_config_suffix, path);
      runtime::sync_directory(path.parent_path());
    }
  }
  return config_files;
}

ClusterFiles list_cluster_files(const fs::path& root) {
  return get_paths(
      root, config::load_unresolved_network_file(get_paths(root, 0).network_file).replicas.size());
}

}  // namespace cedarline::directory
