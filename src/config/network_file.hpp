// network.toml: the public description of a network, which every client has.
#pragma once

#include "config/toml_reader.hpp"
#include "overlay/config.hpp"

namespace cedarline::config {

using overlay::replicas_max;
/// The minima are libsodium's. Above the maxima a hash could not meet the sign-in deadline.
inline constexpr crypto::PasswordCost password_cost_min{.pass_count = 1, .memory_kib = 8};
inline constexpr crypto::PasswordCost password_cost_max{.pass_count = 16, .memory_kib = 1 << 20};

/// Throws InputError.
overlay::NetworkConfig load_network_file(const std::filesystem::path& path);

/// The same without the replicas, so it needs no resolver.
overlay::NetworkConfig load_network_keys(const std::filesystem::path& path);

/// Reads the keys of network.toml from `table`.
overlay::NetworkConfig read_network_config(const Table& table);

/// Appends a replica that is given as "host:port", and resolves a host name now.
Result<> add_replica(overlay::NetworkConfig& network, std::string_view text);

std::string format_network_config(const overlay::NetworkConfig& network);

/// Writes it atomically and durably, readable by everyone.
void write_network_file(const std::filesystem::path& path, const overlay::NetworkConfig& network);

}  // namespace cedarline::config
