#pragma once

#include <cstdint>
#include <filesystem>

namespace cedarline::directory {

/// Saves a verified checkpoint into the new directory `backup_directory`, and returns its revision.
/// It holds every write that was acknowledged before the call. Tries each serving replica, the
/// configured one first. Unless `allows_unconfirmed`, a majority must confirm that replica's state
/// digest. Throws InputError for a refusal.
std::uint64_t create_backup(const std::filesystem::path& config_file,
                            const std::filesystem::path& backup_directory, bool allows_unconfirmed);

}  // namespace cedarline::directory
