#pragma once

#include <filesystem>

namespace cedarline::directory {

/// Runs one replica until SIGINT or SIGTERM. Throws InputError for a bad configuration. A fault of
/// the disk or of other replicas never ends it.
void run_replica(const std::filesystem::path& config_file);

}  // namespace cedarline::directory
