#pragma once

#include "directory/recovery/formation.hpp"
#include "directory/supervisor/member_io.hpp"

namespace cedarline::directory {

/// The source's log ends before some replica's store.
class OutdatedLogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Precedes each replacement of the own log. Throws unless `generation` may replace the own data.
void check_replacement(const SupervisorState& state, const recovery::Generation& generation);

/// Replaces this replica's log with the seed of a unanimous plan, which it builds or downloads.
/// The previous log is untouched if it throws. A source may throw etcd::DamagedLogError and
/// OutdatedLogError.
MemberStart install_generation(SupervisorState& state, MemberIo& io,
                               const recovery::FormationPlan& plan,
                               const recovery::LogSummary& source_log,
                               const std::stop_token& stop_token);

/// As install_generation, for a source that is no voter: it keeps its log.
void provide_seed(SupervisorState& state, MemberIo& io, const recovery::FormationPlan& plan);

/// Returns an empty manifest unless this replica has built the requested seed.
rpc::Manifest find_seed_manifest(const SupervisorState& state, const rpc::SeedRequest& request);

}  // namespace cedarline::directory
