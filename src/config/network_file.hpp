// network.toml: the public description of a network, which every client has.
#pragma once

#include "config/toml_reader.hpp"
#include "overlay/config.hpp"

namespace cedarline::config {

inline constexpr std::size_t replicas_max = 9;
/// The minima are libsodium's. Above the maxima a hash could not meet the sign-in deadline.
inline constexpr crypto::PasswordCost password_cost_min{.pass_count = 1, .memory_kib = 8};
inline constexpr crypto::PasswordCost password_cost_max{.pass_count = 16, .memory_kib = 1 << 20};

/// Throws InputError.
overlay::NetworkConfig load_network_file(const std::filesystem::path& path);

/// Reads the keys of network.toml from `table`.
overlay::NetworkConfig read_network_config(const Table& table);

std::string format_network_config(const overlay::NetworkConfig& network);

/// Writes it atomically and durably, readable by everyone.
void write_network_file(const std::filesystem::path& path, const overlay::NetworkConfig& network);

}  // namespace cedarline::config
