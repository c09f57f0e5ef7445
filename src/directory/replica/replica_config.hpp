// replica.toml: the configuration of one directory replica.
#pragma once

#include <filesystem>
#include <vector>

#include "config/named_address.hpp"
#include "directory/core/config.hpp"

namespace cedarline::directory {

/// A peer address stands for this many consecutive TCP ports: the control service's, then etcd's.
inline constexpr std::uint16_t peer_port_count = 3;

inline constexpr std::size_t replica_count_max = 6;

constexpr bool is_valid_replica_count(std::size_t count) {
  return count == 1 || (count >= 3 && count <= replica_count_max);
}

struct ReplicaConfig {
  /// This replica's position in peer_addresses and in network.toml.
  std::uint32_t index = 0;
  std::filesystem::path data_directory;
  std::filesystem::path key_directory;
  /// Holds the lock and etcd's Unix sockets.
  std::filesystem::path runtime_directory;
  std::filesystem::path network_file;

  Address client_listen_address;
  Address peer_listen_address;
  Address health_listen_address;
  /// How fast this replica downloads a checkpoint.
  std::uint32_t transfer_mib_per_second = 200;
  /// How much log is kept so that an absent replica can return without a state transfer.
  std::uint32_t log_retention_mib = 128;
  /// The pause between background checks of the store and the log.
  std::uint32_t scrub_interval_seconds = 600;
  /// How fast the store is checked.
  std::uint32_t scrub_mib_per_second = 16;
  std::uint32_t cache_mib = 512;
  /// Holds about 7M accounts with 50 contacts each.
  std::uint32_t contact_table_mib = 2048;
  /// For serving clients, and as many for the store's compactions.
  std::uint32_t thread_count = 1;
  std::uint32_t batch_interval_ms = default_batch_interval.count();

  // SIGHUP reloads the rest.

  /// Where this replica dials each replica, for etcd's traffic too. Changing an address closes the
  /// connections to the previous one.
  std::vector<config::NamedAddress> peer_addresses;
  /// The whole tier's sign-ins per second; 0 means whatever the replicas can do.
  std::uint32_t sign_in_capacity = 0;
  std::vector<AdminKey> admin_keys;
  Policy policy;

  double get_transfer_bytes_per_second() const { return transfer_mib_per_second * 0x1p20; }
};

/// Throws InputError.
ReplicaConfig load_replica_config(const std::filesystem::path& path);
void write_replica_config(const std::filesystem::path& path, const ReplicaConfig& config);

/// Keeps the first `kept_count` of the file's peer_addresses, and appends `added`. The rest of the
/// file stays as it was typed. Throws InputError.
void rewrite_peer_addresses(const std::filesystem::path& path, std::size_t kept_count,
                            const std::vector<std::string>& added);

}  // namespace cedarline::directory
