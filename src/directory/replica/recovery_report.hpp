#pragma once

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/history.hpp"
#include "directory/recovery/lag_detector.hpp"
#include "directory/replica/recovery_assessment.hpp"
#include "protocol/directory/recovery_advice.hpp"
#include "protocol/network/signed_history.hpp"

namespace cedarline::directory {

/// Whether the replica holds a signed history that its log lacks.
inline bool is_history_abandoned(const recovery::ReplicaStatus& status) {
  const recovery::Generation& generation = status.member().generation();
  const overlay::History log_history = recovery::get_log_history(generation);
  const auto history = network::parse_history(as_byte_view(status.signed_history()));
  // A log's own signed history reaches the status a moment after its first leader.
  return history &&
         (history->get_version() > log_history.get_version() ||
          (history->number != log_history.number && generation.signed_history().empty()));
}

/// Returns nothing while the replicas serve, or recover by themselves, and on a removed replica.
inline std::optional<RecoveryAdvice> find_recovery_advice(const recovery::ClusterView& view) {
  if (const recovery::ReplicaSet with_leader =
          view.select_members(&recovery::MemberStatus::has_leader);
      with_leader.any() &&
      recovery::is_subset(with_leader, view.select_replicas(is_history_abandoned))) {
    return RecoveryAdvice{.replica_count = static_cast<std::uint8_t>(view.get_replica_count()),
                          .is_fenced = true};
  }
  const auto missing = recovery::find_blocked_formation(view);
  if (!missing) {
    return std::nullopt;
  }
  const std::uint32_t replica_count = recovery::find_previous_replica_count(view);
  if (view.own_index >= std::max(replica_count, view.get_own_status().target_replica_count())) {
    return std::nullopt;
  }
  const recovery::ReplicaSet unreachable =
      recovery::make_replica_range(view.get_replica_count()) & ~view.get_reachable_replicas();
  return RecoveryAdvice{
      .replica_count = static_cast<std::uint8_t>(replica_count),
      .missing_replicas = static_cast<std::uint8_t>(missing->to_ulong()),
      .unreachable_replicas = static_cast<std::uint8_t>(unreachable.to_ulong()),
      .copy_count = static_cast<std::uint8_t>(recovery::count_guaranteed_copies(view))};
}

/// A firewall can pass the control port, over which the statuses arrive, and block Raft's.
inline bool have_raft_links(const recovery::ClusterView& view, recovery::ReplicaSet replicas) {
  return recovery::is_subset(
      replicas, view.select_replicas([&](const recovery::ReplicaStatus& status) {
        return (replicas & recovery::ReplicaSet(status.silent_raft_links())).none();
      }));
}

/// Returns the replicas without any one of which a connected majority would still serve. During a
/// change of the count, that is a majority of the larger one.
inline recovery::ReplicaSet find_spare_replicas(const recovery::ClusterView& view) {
  recovery::ReplicaSet serving;
  for (const std::uint32_t index : recovery::list_active_voters(view)) {
    const recovery::ReplicaStatus& status = *view.statuses[index];
    serving[index] = recovery::is_up_to_date(status.store()) && !status.is_fenced();
  }
  recovery::ReplicaSet spare;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    const recovery::ReplicaSet others = recovery::ReplicaSet(serving).reset(index);
    spare[index] = view.get_service_quorum().is_reached_by(others.count()) &&
                   recovery::are_connected(view, others) && have_raft_links(view, others);
  }
  return spare;
}

}  // namespace cedarline::directory
