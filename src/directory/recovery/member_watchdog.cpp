#include "directory/recovery/member_watchdog.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {
namespace {

/// Returns the replicas that vote in the own generation, or are about to as `initial_voters`.
ReplicaSet find_possible_voters(const ClusterView& view, ReplicaSet initial_voters) {
  const ReplicaSet starting = view.select_members([&](const MemberStatus& member) {
    return member.role() != ROLE_VOTER && member.role() != ROLE_LEARNER &&
           member.plan_id() == view.get_own_status().member().generation().id() &&
           !member.offer().is_disk_full();
  });
  return find_generation_voters(view) | (starting & initial_voters);
}

/// Returns the replicas that the own one reaches without a relay, or another of its voters that
/// could lead both.
ReplicaSet find_linked_replicas(const ClusterView& view) {
  const ReplicaSet direct = view.get_reachable_replicas() & ~view.get_relayed_replicas();
  ReplicaSet linked = direct;
  for (const auto index :
       list_indexes((direct & find_generation_voters(view)).reset(view.own_index))) {
    const MemberStatus& member = view.statuses[index]->member();
    // A member that has just started reports no links yet.
    linked |= member.reachable_replicas() == 0
                  ? ~ReplicaSet()
                  : ReplicaSet(member.reachable_replicas() & ~member.relayed_replicas());
  }
  return linked;
}

bool is_forming(const MemberStatus& member) { return member.role() == ROLE_FORMING; }

}  // namespace

std::optional<std::string> MemberWatchdog::find_stop_reason(TimePoint now, const ClusterView& view,
                                                            const Override& operator_override) {
  const MemberStatus& own = view.get_own_status().member();
  if (const auto index = find_superseding_replica(view, own.generation())) {
    return fmt::format("replica {} has newer data than this generation", *index);
  }
  if (is_single_among_foreign_replicas(view, own.generation())) {
    return "a majority has the key file of another network";
  }
  // A participant that does not answer may return with a store.
  const ReplicaSet participants(own.generation().configuration().participants());
  const bool lacks_store = own.has_leader() &&
                           (participants & ~view.get_reachable_replicas()).none() &&
                           !has_store_for_log(view, own);
  store_deadline_ = lacks_store ? std::min(store_deadline_, now + store_wait_timeout) : no_deadline;
  if (now >= store_deadline_) {
    return "no replica has a store that can follow the log";
  }
  bool is_stalled = false;
  if (const std::vector<std::uint32_t> voters = list_active_voters(view); !voters.empty()) {
    const MemberStatus& active = view.statuses[voters.front()]->member();
    // A formation that lacked this replica may have taken a lower number than its own, which
    // failed.
    const bool has_quorum =
        active.generation().history_number() == own.generation().history_number() &&
        view.get_service_quorum().is_reached_by(voters.size());
    if (active.generation().id() != own.generation().id() &&
        (has_quorum || active.generation().number() >= own.generation().number())) {
      return "a newer generation is running";
    }
    // A voter whose etcd answers has lost nothing, and the next election may need it.
    const bool is_answering_voter = own.voter_count() > 0;
    is_stalled = !own.has_leader() && !is_answering_voter &&
                 (active.is_leader() || own.role() == ROLE_LEARNER);
  } else {
    const Configuration configuration = find_newest_configuration(view);
    // A replica that another voter reaches may yet complete the quorum.
    const ReplicaSet linked = find_linked_replicas(view);
    const ReplicaSet participants =
        operator_override.excluded_replicas().empty()
            ? find_needed_participants(view) | (linked & ReplicaSet(configuration.participants()))
            : find_included_replicas(view, operator_override);
    const bool can_form =
        is_subset(participants, view.get_reachable_replicas() & ~view.select_members(is_forming));
    const ReplicaSet possible_voters =
        participants & linked & find_possible_voters(view, configuration.initial_voters());
    // A member answers only after its first leader, so until then it has the initial voters.
    const std::uint32_t voter_count =
        own.role() == ROLE_VOTER && own.member_id() == 0
            ? ReplicaSet(own.generation().configuration().initial_voters()).count()
            : own.voter_count();
    // The initial voters of a forced generation are its quorum, even if they are a minority. A
    // predecessor that is not yet removed enlarges the quorum.
    const std::size_t quorum_size =
        own.is_forced()
            ? Quorum::from_configuration(configuration).get_copy_count(participants.count())
            : Quorum::from_voter_count(std::max(voter_count, configuration.replica_count()))
                  .get_size();
    if (can_form && possible_voters.count() < quorum_size) {
      return "too few voters remain for a quorum";
    }
    is_stalled = can_form && are_connected(view, participants);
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
