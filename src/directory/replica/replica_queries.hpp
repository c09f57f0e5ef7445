// How the operator's commands reach the replicas that a replica.toml names.
#pragma once

#include "directory/recovery/cluster_view.hpp"
#include "directory/replica/replica_config.hpp"
#include "directory/transfer/control_client.hpp"

namespace cedarline::directory {

/// With its handshakes, the first call on a connection takes four round trips of up to 1 s.
inline constexpr Duration first_call_timeout = 5s;

/// Returns `config` with each host name in peer_addresses replaced by its address, so that no query
/// waits for DNS. A name that fails, or takes much longer than the first, is reported on standard
/// error, and its replica does not answer.
ReplicaConfig resolve_peer_addresses(ReplicaConfig config);

ControlClient connect_to_replica(const ReplicaConfig& config, std::uint32_t index);

/// Returns nothing if the replica does not answer.
std::optional<recovery::ReplicaStatus> query_status(const ReplicaConfig& config,
                                                    std::uint32_t index);

/// The own status may be absent too.
recovery::ClusterView query_view(const ReplicaConfig& config);

/// Throws std::runtime_error with `timeout_message` unless `predicate` holds within two minutes.
void wait_for_view(const ReplicaConfig& config,
                   const std::function<bool(const recovery::ClusterView&)>& predicate,
                   const char* timeout_message);

}  // namespace cedarline::directory
