// Between one replica and three, etcd has two voters, which need each other. If the other one
// fails, replica 0 has every committed entry, and continues alone. models/two_voters.pml checks the
// rule.
#pragma once

#include "base/time.hpp"
#include "directory/recovery/admission.hpp"

namespace cedarline::directory::recovery {

/// Whether this is replica 0 of a directory of one replica, with a second voter and no leader.
bool lacks_second_vote(const ClusterView& view);

class SecondVoterWatchdog {
 public:
  /// Called periodically. Returns whether lacks_second_vote has held for longer than an election,
  /// and a formation could follow. Otherwise the member's vote may still be needed.
  bool is_second_voter_lost(TimePoint now, const ClusterView& view);

 private:
  TimePoint deadline_ = no_deadline;
};

/// Returns a configuration of replica 0 alone that outranks every other of `stored`, unless a
/// commit may do without that replica. `members` was read after `stored` was written, and `applied`
/// after `members`. The member must stop without publishing a further configuration.
std::optional<Configuration> plan_sole_participant(const Generation& stored,
                                                   std::span<const Member> members,
                                                   const Configuration& applied);

}  // namespace cedarline::directory::recovery
