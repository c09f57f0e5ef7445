#pragma once

#include "base/time.hpp"
#include "overlay/config.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::status {

inline constexpr Duration default_query_timeout = 1s;

struct ReplicaReport {
  Address address;
  std::optional<directory::ReplicaStatus> status;  ///< Absent if the replica did not answer.
  std::string host;                                ///< Empty if it was given by address.
  std::string local_error;                         ///< Why this machine could not ask it, if so.
  /// Another replica or the queried network file has a newer configuration, or its own is damaged.
  bool needs_files = false;
  /// Set if it is not the position of the report, as when replicas share a name.
  std::optional<std::uint32_t> index;
};

/// The pool as the most current replica sees it, and admission over all serving replicas.
struct NetworkStatus {
  std::vector<ReplicaReport> replicas;
  std::uint32_t serving_replica_count = 0;
  directory::ReplicaStatus totals;

  bool can_carry_calls() const { return serving_replica_count > 0 && totals.supernode_count > 0; }
};

/// Resolves host names, asks every replica, and blocks until all have answered or `timeout` has
/// passed, the lookups included. With `root_secret`, a reply that it does not authenticate is
/// ignored.
NetworkStatus query_network_status(const overlay::NetworkConfig& network,
                                   Duration timeout = default_query_timeout,
                                   const std::optional<crypto::Key>& root_secret = std::nullopt);

}  // namespace cedarline::status
