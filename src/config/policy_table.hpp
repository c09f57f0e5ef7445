#pragma once

#include "base/policy.hpp"
#include "config/toml_reader.hpp"

namespace cedarline::config {

/// Reads `preset` ("default" or "naive"; without it, `base`), then each switch on top of it.
Policy read_policy(const Table& table, const Policy& base = {});

/// The same for a replica's file. Throws InputError if it changes a switch that only peers read.
Policy read_replica_policy(const Table& table);

/// Returns a `[policy]` table, with its header, that sets the switches that a replica reads.
std::string format_replica_policy(const Policy& policy);

}  // namespace cedarline::config
