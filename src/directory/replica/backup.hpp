#pragma once

#include <cstdint>
#include <filesystem>

namespace cedarline::directory {

/// Saves a verified checkpoint into the new directory `backup_directory`, and returns its revision.
/// It holds every write that was acknowledged before the call. Tries each serving replica, the
/// configured one first. Throws InputError for a refusal.
std::uint64_t create_backup(const std::filesystem::path& config_file,
                            const std::filesystem::path& backup_directory);

}  // namespace cedarline::directory
