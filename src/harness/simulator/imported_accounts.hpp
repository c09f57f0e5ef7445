#pragma once

#include "harness/simulator/simulated_store.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

/// Returns a store with every account of the workload. Its copies share the imported values.
/// Nobody signs in to an account without a device, so it lacks what no reply can depend on: its
/// password, and its contacts that have no device either.
SimulatedStore import_accounts(const Workload& workload, std::size_t thread_count);

}  // namespace cedarline::harness
