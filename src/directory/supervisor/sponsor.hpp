// What a voter does for a replica that joins. Each function throws rpc::RpcError.
#pragma once

#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// Stops when `is_cancelled` returns true: the caller may have a running member by then.
rpc::AdmitResponse admit_learner(const SupervisorState& state, const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled);

/// Promotes the learner, then removes its predecessor if that is still a member.
void promote_learner(const SupervisorState& state, const rpc::PromoteRequest& request);

}  // namespace cedarline::directory
