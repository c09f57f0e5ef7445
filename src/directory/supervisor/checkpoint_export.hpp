#pragma once

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Makes a checkpoint of the store available to ReadChunk. Refusals are rpc::RpcError.
rpc::Manifest export_checkpoint(ReplicaState& state, const rpc::CheckpointRequest& request);

}  // namespace cedarline::directory
