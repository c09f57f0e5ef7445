#include "directory/recovery/member_watchdog.hpp"

#include <algorithm>
#include <utility>

#include "directory/recovery/configuration.hpp"

namespace cedarline::directory::recovery {
namespace {

/// Whether `member` votes in the generation, or is about to as one of its initial voters.
bool may_vote(const MemberStatus& member, bool is_initial_voter, std::uint64_t generation_id) {
  switch (member.role()) {
    case ROLE_VOTER:
      return member.generation().id() == generation_id;
    case ROLE_LEARNER:
      return false;
    default:
      return is_initial_voter && member.plan_id() == generation_id &&
             !member.offer().is_disk_full();
  }
}

/// Returns the replicas that the own one reaches without a relay, or another of its voters that
/// could lead both.
ReplicaSet find_linked_replicas(const ClusterView& view, std::uint64_t generation_id) {
  const ReplicaSet direct = view.get_reachable_replicas() & ~view.get_relayed_replicas();
  ReplicaSet linked = direct;
  for (const std::uint32_t index : list_indexes(direct)) {
    const MemberStatus& member = view.statuses[index]->member();
    if (index != view.own_index && member.role() == ROLE_VOTER &&
        member.generation().id() == generation_id) {
      // A member that has just started reports no links yet.
      linked |= member.reachable_replicas() == 0
                    ? ~ReplicaSet()
                    : ReplicaSet(member.reachable_replicas() & ~member.relayed_replicas());
    }
  }
  return linked;
}

/// The replicas that a formation would need.
struct Participants {
  std::uint32_t count = 0;
  std::uint32_t voter_count = 0;
  bool are_all_present = true;
  bool is_any_forming = false;
  /// No voter among them reports a broken link to another.
  bool are_all_connected = true;
};

Participants summarize_participants(const ClusterView& view, const Configuration& configuration,
                                    const Override& operator_override) {
  const ReplicaSet indexes = operator_override.excluded_replicas().empty()
                                 ? ReplicaSet(configuration.participants())
                                 : find_included_replicas(view, operator_override);
  const std::uint64_t generation_id = view.get_own_status().member().generation().id();
  const ReplicaSet linked = find_linked_replicas(view, generation_id);
  Participants participants;
  for (const std::uint32_t index : list_indexes(indexes)) {
    ++participants.count;
    const ReplicaStatus* const status = view.find_status(index);
    if (status == nullptr) {
      participants.are_all_present = false;
      continue;
    }
    const MemberStatus& member = status->member();
    const bool is_initial_voter = ReplicaSet(configuration.initial_voters())[index];
    participants.voter_count +=
        may_vote(member, is_initial_voter, generation_id) && linked[index] ? 1 : 0;
    participants.is_any_forming |= member.role() == ROLE_FORMING;
    participants.are_all_connected &=
        member.role() != ROLE_VOTER || (indexes & ~ReplicaSet(member.reachable_replicas())).none();
  }
  return participants;
}

}  // namespace

std::optional<std::string_view> MemberWatchdog::find_stop_reason(
    TimePoint now, const ClusterView& view, const Override& operator_override) {
  const MemberStatus& own = view.get_own_status().member();
  bool is_stalled = false;
  if (const std::vector<std::uint32_t> voters = list_active_voters(view); !voters.empty()) {
    const MemberStatus& active = view.statuses[voters.front()]->member();
    if (active.generation().id() != own.generation().id() &&
        active.generation().number() >= own.generation().number()) {
      return "a newer generation is running";
    }
    // A voter whose etcd answers has lost nothing, and the next election may need it.
    const bool is_answering_voter = own.voter_count() > 0;
    is_stalled = !own.has_leader() && !is_answering_voter &&
                 (active.is_leader() || own.role() == ROLE_LEARNER);
  } else {
    const Configuration configuration = find_newest_configuration(view);
    const Participants participants =
        summarize_participants(view, configuration, operator_override);
    const bool can_form = participants.are_all_present && !participants.is_any_forming;
    // The initial voters of a forced generation are its quorum, even if they are a minority. A
    // predecessor that is not yet removed enlarges the quorum.
    const std::uint32_t majority_size = get_majority_size(configuration);
    // A member answers only after its first leader, so until then it has the initial voters.
    const std::uint32_t voter_count =
        own.role() == ROLE_VOTER && own.member_id() == 0
            ? ReplicaSet(own.generation().configuration().initial_voters()).count()
            : own.voter_count();
    const std::uint32_t quorum_size = own.is_forced()
                                          ? std::min(participants.count, majority_size)
                                          : std::max(majority_size, voter_count / 2 + 1);
    if (can_form && participants.voter_count < quorum_size) {
      return "too few voters remain for a quorum";
    }
    is_stalled = can_form && participants.are_all_connected;
  }
  if (std::exchange(incoming_snapshot_size_, own.incoming_snapshot_size()) <
      own.incoming_snapshot_size()) {
    stall_deadline_ = no_deadline;
  }
  stall_deadline_ =
      is_stalled ? std::min(stall_deadline_, now + member_stall_timeout) : no_deadline;
  if (now >= stall_deadline_) {
    return "no leader within member_stall_timeout";
  }
  return std::nullopt;
}

}  // namespace cedarline::directory::recovery
