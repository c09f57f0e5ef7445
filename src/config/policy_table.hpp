#pragma once

#include "base/policy.hpp"
#include "config/toml_reader.hpp"

namespace cedarline::config {

/// Reads `preset` ("default" or "naive"; without it, `base`), then each switch on top of it.
Policy read_policy(const Table& table, const Policy& base = {});

/// Returns a `[policy]` table, with its header, that sets every switch.
std::string format_policy(const Policy& policy);

}  // namespace cedarline::config
