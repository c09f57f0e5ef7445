#pragma once

#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory::recovery {

inline constexpr std::uint64_t generation_id = 77;
inline constexpr std::uint64_t generation_number = 4;
inline constexpr std::uint64_t store_revision = 100;

/// Voters that have a leader and verified stores, as replica 0 sees them.
inline ClusterView make_healthy_view(std::uint32_t replica_count) {
  ReplicaStatus status;
  status.mutable_member()->set_role(ROLE_VOTER);
  status.mutable_member()->set_has_leader(true);
  status.mutable_member()->mutable_generation()->set_id(generation_id);
  status.mutable_member()->mutable_generation()->set_number(generation_number);
  status.mutable_member()->set_reachable_replicas(make_replica_range(replica_count).to_ulong());
  status.mutable_store()->set_is_verified(true);
  status.mutable_store()->mutable_position()->set_generation_id(generation_id);
  status.mutable_store()->mutable_position()->set_revision(store_revision);
  status.mutable_store()->set_certified_revision(store_revision);
  return {0, {replica_count, status}};
}

inline MemberStatus& get_member(ClusterView& view, std::uint32_t index) {
  return *view.statuses[index]->mutable_member();
}

inline StoreStatus& get_store(ClusterView& view, std::uint32_t index) {
  return *view.statuses[index]->mutable_store();
}

}  // namespace cedarline::directory::recovery
