#pragma once

#include "directory/disk/data_directory.hpp"

namespace cedarline::directory {

/// Installs the store at `store_path`, and allows a log to be started from it. The first generation
/// will have a number above `generation_number`.
void install_origin(const DataDirectory& data_directory, const std::filesystem::path& store_path,
                    std::uint64_t generation_number);

}  // namespace cedarline::directory
