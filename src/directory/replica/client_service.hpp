#pragma once

#include <stop_token>

#include "directory/replica/service_state.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Runs a Directory on `store`, on the calling thread. Returns when it is stopped or the store has
/// to be replaced by a checkpoint, and throws if the store fails.
void serve_clients(ReplicaState& state, ServiceState& service, RocksStore& store,
                   const std::stop_token& stop_token);

}  // namespace cedarline::directory
