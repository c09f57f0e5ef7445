#pragma once

#include "directory/supervisor/member_io.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Returns the MemberIo of a replica process: its data_dir, etcd's programs and gRPC.
std::unique_ptr<MemberIo> create_system_member_io(ReplicaState& state);

}  // namespace cedarline::directory
