// network.toml: the public description of a network, which every client has.
#pragma once

#include "config/named_address.hpp"
#include "config/toml_reader.hpp"
#include "overlay/config.hpp"

namespace cedarline::config {

using overlay::replicas_max;
/// The minima are libsodium's. Above the maxima a hash could not meet the sign-in deadline.
inline constexpr crypto::PasswordCost password_cost_min{.pass_count = 1, .memory_kib = 8};
inline constexpr crypto::PasswordCost password_cost_max{.pass_count = 16, .memory_kib = 1 << 20};

/// Resolves the replicas' host names once. Throws InputError.
overlay::NetworkConfig load_network_file(const std::filesystem::path& path);

/// The same without resolving.
overlay::NetworkConfig load_unresolved_network_file(const std::filesystem::path& path);

/// The same without the replicas.
overlay::NetworkConfig load_network_keys(const std::filesystem::path& path);

/// Reads the keys of network.toml from `table`, without resolving.
overlay::NetworkConfig read_network_config(const Table& table);

Result<> add_replica(overlay::NetworkConfig& network, const NamedAddress& address);

/// Fails if a host name does not resolve, or two replicas have one address.
Result<> resolve_replicas(overlay::NetworkConfig& network);

std::string format_network_config(const overlay::NetworkConfig& network);

/// Writes it atomically and durably, readable by everyone.
void write_network_file(const std::filesystem::path& path, const overlay::NetworkConfig& network);

/// Returns each "host:port", separated by spaces.
std::string format_replicas(const overlay::NetworkConfig& network);

/// Whether `network` is from a file of release 0.1, in which the ticket key signs.
bool lacks_signing_key(const overlay::NetworkConfig& network);

}  // namespace cedarline::config
