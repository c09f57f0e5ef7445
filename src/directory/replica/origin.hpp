#pragma once

#include "base/bytes.hpp"
#include "directory/disk/data_directory.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory {

/// Returns the id that the logs, stores and backups of this network carry. It is no secret.
std::uint64_t load_network_id(const std::filesystem::path& key_directory);

struct OriginOptions {
  std::uint64_t network_id = 0;
  /// The first generation will have a higher one.
  std::uint64_t generation_number = 0;
  /// If it is above the store's, the log will start with a loss marker.
  std::uint32_t history_number = recovery::initial_history_number;
  // As in recovery::Generation.
  Bytes signed_history;
  bool is_single_replica_confirmed = false;
  bool may_miss_completion = false;
  std::optional<recovery::Configuration> source_configuration;
  /// If it is 0, the first generation has a replica for each peer address.
  std::uint32_t replica_count = 0;
};

/// Installs the store at `store_path`, and allows a log to be started from it.
void install_origin(const DataDirectory& data_directory, const std::filesystem::path& store_path,
                    const OriginOptions& options);

}  // namespace cedarline::directory
