#pragma once

#include <filesystem>

#include "overlay/environment.hpp"

namespace cedarline::runtime {

/// Neither hash changes with a reboot, so the device number is left out. Throws std::system_error
/// if `directory` or an existing /etc/machine-id cannot be read.
overlay::StateIdentity read_state_identity(const std::filesystem::path& directory);

}  // namespace cedarline::runtime
