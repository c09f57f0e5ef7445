// What an operator does to an existing directory. Each function throws InputError for a refusal.
#pragma once

#include <filesystem>
#include <ostream>
#include <vector>

namespace cedarline::directory {

/// Fills the data_dir of a stopped replica from a backup, and returns its revision. Unless
/// `replaces_data`, the data_dir must be empty.
std::uint64_t restore_backup(const std::filesystem::path& config_file,
                             const std::filesystem::path& backup_directory, bool replaces_data);

/// Writes to `output` what a recovery without `excluded_replicas` may lose. If `is_confirmed`,
/// makes the other replicas proceed, and waits until they have a leader.
void force_recovery(const std::filesystem::path& config_file,
                    std::vector<std::uint32_t> excluded_replicas, bool is_confirmed,
                    std::ostream& output);

}  // namespace cedarline::directory
