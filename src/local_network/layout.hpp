// The files, ports and commands of a network on this machine.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"

namespace cedarline::local_network {

inline constexpr std::uint32_t default_replica_count = 3;
inline constexpr std::uint32_t supernodes_max = 256;

struct LayoutOptions {
  std::filesystem::path directory;
  /// It cannot change for an existing network.
  std::optional<std::uint32_t> replica_count;
  /// Without it, an existing network keeps its ports and a new one takes a free range.
  std::optional<std::uint16_t> base_port;
  std::uint32_t supernode_count = 4;
};

struct NodeLayout {
  std::string name;
  Address address;
  std::filesystem::path data_directory;
  std::filesystem::path log_file;
  /// Starts the node from any working directory, with no input.
  std::vector<std::string> command;
  Address health_address;  ///< Of a replica.
};

struct Layout {
  std::filesystem::path directory;
  std::filesystem::path network_file;
  std::vector<NodeLayout> replicas;
  std::vector<NodeLayout> supernodes;
  /// The state directories of an earlier run's supernodes that this run does not start.
  std::vector<std::filesystem::path> surplus_state_directories;
};

/// Creates whichever files are missing. Throws InputError.
Layout prepare_layout(const LayoutOptions& options);

}  // namespace cedarline::local_network
