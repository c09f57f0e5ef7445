#pragma once

#include "directory/recovery/formation.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// The source's log ends before some replica's store.
class OutdatedLogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Replaces this replica's log with the seed of a unanimous plan, which it builds or downloads.
/// The previous log is untouched if it throws. A source may throw etcd::DamagedLogError and
/// OutdatedLogError.
recovery::Generation install_generation(ReplicaState& state, const recovery::FormationPlan& plan,
                                        const std::stop_token& stop_token);

std::vector<recovery::MemberAddress> list_founder_addresses(const recovery::FormationPlan& plan);

}  // namespace cedarline::directory
