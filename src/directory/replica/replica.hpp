#pragma once

#include <filesystem>

#include "directory/core/host_services.hpp"

namespace cedarline::directory {

/// Runs one replica until SIGINT or SIGTERM. Throws InputError for a bad configuration. A fault of
/// the disk or of other replicas never ends it.
void run_replica(const std::filesystem::path& config_file,
                 const IdentityVerifier& verify_identity_token);

}  // namespace cedarline::directory
