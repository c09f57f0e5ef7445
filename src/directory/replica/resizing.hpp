// Changes the number of replicas of a serving directory. Each function throws InputError for a
// refusal. After an interruption, the same call completes the change.
//
// A change from or to one replica needs `is_for_restore`. The directory then stops serving, so that
// a backup has every write, and the operator restores that under a new signed history.
#pragma once

#include <filesystem>
#include <vector>

#include "config/named_address.hpp"

namespace cedarline::directory {

/// Makes the running replicas admit new ones with these client addresses, and creates the new
/// ones' files in `output_directory`. Returns their replica.toml files.
std::vector<std::filesystem::path> add_replicas(const std::filesystem::path& config_file,
                                                const std::vector<config::NamedAddress>& addresses,
                                                const std::filesystem::path& output_directory,
                                                bool is_for_restore);

/// Removes all but the first `remaining_count` replicas. Returns once they may be stopped.
void remove_replicas(const std::filesystem::path& config_file, std::uint32_t remaining_count,
                     bool is_for_restore);

}  // namespace cedarline::directory
