// Creates a new directory tier:
//
//   ROOT/{network.toml, signing-key.toml, admin-key.toml}
//   ROOT/replica-I/{replica.toml, network.toml, keys/, data/}
//
// Each replica-I is self-contained and can be moved to its host. It runs as
// `cedarline directory --config ROOT/replica-I/replica.toml`.
#pragma once

#include <filesystem>
#include <vector>

#include "crypto/suite.hpp"
#include "directory/replica/replica_config.hpp"

namespace cedarline::directory {

/// From a replica's address upward: the client port, the peer ports and the health port.
inline constexpr std::uint16_t replica_port_count = 1 + peer_port_count + 1;

struct ClusterOptions {
  /// 1, or 3 to 6 client addresses. Each takes replica_port_count consecutive ports.
  std::vector<config::NamedAddress> replica_addresses;
  crypto::PasswordCost password_cost;
  /// By default, a random one.
  std::optional<std::uint64_t> password_salt;
  Policy policy;
  std::uint32_t thread_count = 1;
  std::uint32_t sign_in_capacity = 0;
};

struct ClusterFiles {
  std::filesystem::path network_file;
  std::vector<std::filesystem::path> config_files;
};

/// Throws InputError if `root` holds a cluster already. ROOT/network.toml is written last.
ClusterFiles create_cluster_files(const std::filesystem::path& root, const ClusterOptions& options);

/// Returns the configuration, in `root`, of a replica for each of the client `addresses`. They
/// follow the peers of `existing`, and have its settings. Throws InputError.
std::vector<ReplicaConfig> plan_added_replicas(const std::filesystem::path& root,
                                               const ReplicaConfig& existing,
                                               const std::vector<config::NamedAddress>& addresses);

/// Creates their files, with replica.toml under another name, so that they cannot start yet. They
/// have no data, and download it when they start.
void create_added_replica_files(const ReplicaConfig& existing,
                                const std::vector<ReplicaConfig>& added);

/// Gives each replica.toml of create_added_replica_files its name, and returns the paths.
std::vector<std::filesystem::path> install_added_replica_files(
    const std::vector<ReplicaConfig>& added);

/// Returns the files that create_cluster_files made in `root`.
ClusterFiles list_cluster_files(const std::filesystem::path& root);

}  // namespace cedarline::directory
