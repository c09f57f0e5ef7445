// No other replica can supply replica.toml, network.toml or keys/, so each has a checksummed copy
// beside it, `.NAME.copy`. Both functions log a failure of the disk instead of throwing.
#pragma once

#include <filesystem>

namespace cedarline::directory {

/// Updates the copy of `path`, which has been loaded, unless the file is damaged.
void save_file_copy(const std::filesystem::path& path);

/// Replaces `path` with its copy if it is damaged: unreadable, empty, partly zeroed, or changed
/// without a write. A missing file and any other change are the operator's, and stay.
void repair_file(const std::filesystem::path& path);

}  // namespace cedarline::directory
