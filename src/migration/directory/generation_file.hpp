#pragma once

#include "directory/disk/data_directory.hpp"

namespace cedarline::migration {

/// Files before version 0.2 have no history number. Each `restore` and `recover` added 1,000 to
/// their generation number instead.
inline std::uint32_t derive_history_number(std::uint32_t stored_number,
                                           std::uint64_t generation_number) {
  return stored_number != 0 ? stored_number : generation_number / 1000 + 1;
}

/// Gives `generation` the history numbers that it lacks.
void convert_generation(directory::recovery::Generation& generation);

/// As directory::read_generation, for a file of any version. The next formation rewrites the file.
std::optional<directory::recovery::Generation> open_generation(
    const std::filesystem::path& log_path);

}  // namespace cedarline::migration
