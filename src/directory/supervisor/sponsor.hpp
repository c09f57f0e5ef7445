// The membership changes that a voter makes. Each function throws rpc::RpcError.
#pragma once

#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// Stops when `is_cancelled` returns true: the caller may have a running member by then.
rpc::AdmitResponse admit_learner(const SupervisorState& state, const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled);

void promote_learner(const SupervisorState& state, const rpc::PromoteRequest& request);

/// Finishes any claimed removal, and removes the own replica's earlier members as far as the number
/// of voters allows. The successor does this, because a sponsor may fail after the promotion.
void remove_predecessors(etcd::MemberClient& client, const recovery::ClusterView& view);

}  // namespace cedarline::directory
