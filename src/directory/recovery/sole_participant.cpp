#include "directory/recovery/sole_participant.hpp"

#include <algorithm>
#include <limits>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/election_timeout.hpp"
#include "directory/recovery/formation.hpp"

namespace cedarline::directory::recovery {
namespace {

/// In election timeouts. Acting early is safe, and costs one formation.
constexpr int leaderless_timeout_count = 5;

}  // namespace

bool lacks_second_vote(const ClusterView& view) {
  const MemberStatus& own = view.get_own_status().member();
  // voter_count is set only without a leader.
  return view.own_index == 0 && own.voter_count() == 2 &&
         own.generation().configuration().replica_count() == 1;
}

bool SecondVoterWatchdog::is_second_voter_lost(TimePoint now, const ClusterView& view) {
  const Duration timeout = leaderless_timeout_count * compute_election_timeout(view.rtt_max);
  deadline_ = lacks_second_vote(view) ? std::min(deadline_, now + timeout) : no_deadline;
  // In a removal, the other addresses become unused.
  return now >= deadline_ &&
         (view.get_own_status().target_replica_count() == 1 ||
          find_missing_replicas(view, make_full_configuration(0, 1), view.get_reachable_replicas())
              .none());
}

std::optional<Configuration> plan_sole_participant(const Generation& stored,
                                                   std::span<const Member> members,
                                                   const Configuration& applied) {
  // Of two voters, both must store a learner's id before its promotion.
  const bool may_gain_voter = std::ranges::any_of(members, [&](const Member& member) {
    return member.is_learner && member.id == applied.promoted_member_id();
  });
  if (applied.replica_count() != 1 || is_older(stored.configuration(), applied) || may_gain_voter ||
      std::ranges::count(members, false, &Member::is_learner) > 2) {
    return std::nullopt;
  }
  Configuration configuration = make_full_configuration(stored.number(), 1);
  configuration.set_revision(std::numeric_limits<std::uint64_t>::max());
  return configuration;
}

}  // namespace cedarline::directory::recovery
