// The membership changes that a voter makes. Each function throws rpc::RpcError, and
// etcd::DamagedLogError for a corrupt configuration.
#pragma once

#include "directory/recovery/reconfiguration.hpp"
#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// Returns the last configuration that the member has applied. Needs no quorum.
recovery::Configuration read_applied_configuration(const VotingMember& member);

/// Stops when `is_cancelled` returns true: the caller may have a running member by then.
rpc::AdmitResponse admit_learner(const SupervisorState& state, const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled);

/// Takes the next step toward the promotion, if any. The learner repeats its request.
void promote_learner(const SupervisorState& state, const rpc::PromoteRequest& request);

/// Finishes any claimed removal, and removes the own replica's earlier members as far as the number
/// of voters allows. The successor does this, because the voter that promoted it may fail.
void remove_predecessors(const VotingMember& member, const recovery::ClusterView& view);

/// Takes the step of recovery::plan_reconfiguration_step, if any. The member is the leader.
/// Returns the member that has to lead instead, if the own replica is leaving.
std::optional<std::uint64_t> advance_reconfiguration(TimePoint now, const VotingMember& member,
                                                     const recovery::ClusterView& view,
                                                     recovery::ReplicaSet absent_replicas,
                                                     recovery::RemovalArbiter& arbiter);

}  // namespace cedarline::directory
