#pragma once

#include "directory/core/storage.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

/// Writes what a directory that had run before the warm-up would have stored about the uptime of
/// each eligible host that starts online, and commits it.
void store_observed_uptimes(const Workload& workload, directory::KeyValueStore& store);

}  // namespace cedarline::harness
