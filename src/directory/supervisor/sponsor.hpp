// What a voter does for a replica that joins. Each function throws rpc::RpcError.
#pragma once

#include "directory/etcd/client.hpp"
#include "directory/rpc/control.pb.h"

namespace cedarline::directory {

/// Stops when `is_cancelled` returns true: the caller may have a running member by then.
rpc::AdmitResponse admit_learner(etcd::Client& client, const recovery::ClusterView& view,
                                 const rpc::AdmitRequest& request,
                                 const std::function<bool()>& is_cancelled);

/// Promotes the learner, then removes its predecessor if that is still a member.
void promote_learner(etcd::Client& client, std::uint32_t replica_count,
                     const rpc::PromoteRequest& request);

}  // namespace cedarline::directory
