// What an operator does to an existing directory. Each function throws InputError for a refusal.
#pragma once

#include <filesystem>
#include <ostream>
#include <vector>

#include "directory/replica/history_signer.hpp"
#include "directory/replica/roster_record.hpp"

namespace cedarline::directory {

struct RestoreOptions {
  /// Otherwise the data_dir must be empty.
  bool replaces_data = false;
  bool allows_other_network = false;
  /// With one peer address, the restore replaces a directory of more replicas.
  bool is_single_replica_confirmed = false;
  HistoryOptions history;
  WitnessLeases witness_leases{};
};

/// Fills the data_dir of a stopped replica from a backup, and writes the result to `output`.
void restore_backup(const std::filesystem::path& config_file,
                    const std::filesystem::path& backup_directory, const RestoreOptions& options,
                    std::ostream& output);

struct RecoveryOptions {
  std::vector<std::uint32_t> excluded_replicas;
  bool is_confirmed = false;
  HistoryOptions history;
  WitnessLeases witness_leases{};
};

/// Writes to `output` what a recovery without the excluded replicas may lose. If it is confirmed,
/// makes the other replicas proceed, and waits until one serves.
void force_recovery(const std::filesystem::path& config_file, RecoveryOptions options,
                    std::ostream& output);

}  // namespace cedarline::directory
