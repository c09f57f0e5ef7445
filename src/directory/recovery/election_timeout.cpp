#include "directory/recovery/election_timeout.hpp"

#include <utility>

#include "directory/recovery/configuration.hpp"

namespace cedarline::directory::recovery {
namespace {

/// A timeout is ten ticks, and between two pauses a member sees one or two.
constexpr int pauses_per_election_timeout = 8;
constexpr Duration sync_delay_min = 200ms;
constexpr Duration sync_delay_max = 2s;

/// One member is replaced at a time, by index and the leader last, while every other replica votes.
/// With a second voter out, one crash could end the quorum, and a formation would need that
/// replica.
bool is_next_to_replace(const ClusterView& view, const Configuration& configuration) {
  ReplicaSet voters;
  for (const std::uint32_t index : list_active_voters(view)) {
    voters[index] = view.statuses[index]->store().is_caught_up();
  }
  voters.set(view.own_index);
  // In a change of the count, a leaving voter cannot rejoin.
  const ReplicaSet replicas = make_replica_range(configuration.replica_count());
  if (voters != replicas || (ReplicaSet(configuration.participants()) & ~replicas).any() ||
      view.get_own_status().target_replica_count() > configuration.replica_count()) {
    return false;
  }
  return view.own_index == std::ranges::min(list_indexes(voters), {}, [&](std::uint32_t index) {
           const MemberStatus& member = view.statuses[index]->member();
           return std::tuple(!member.has_short_election_timeout(), member.is_leader(), index);
         });
}

/// Returns the replicas that stay while a reduction removes participants, and otherwise none.
ReplicaSet find_remaining_replicas(const ClusterView& view) {
  const Configuration configuration = find_newest_configuration(view);
  const ReplicaSet remaining = make_replica_range(
      std::max(configuration.replica_count(), view.get_own_status().target_replica_count()));
  return (ReplicaSet(configuration.participants()) & ~remaining).any() ? remaining : ReplicaSet();
}

bool is_any_leader(const ClusterView& view) {
  const std::vector<std::uint32_t> voters = list_active_voters(view);
  return !voters.empty() && view.statuses[voters.front()]->member().is_leader();
}

}  // namespace

Duration find_sync_delay(const ClusterView& view) {
  std::vector<Duration> durations;
  for (const std::uint32_t index : list_indexes(view.get_reachable_replicas())) {
    durations.emplace_back(view.statuses[index]->sync_duration_ms() * 1ms);
  }
  std::ranges::sort(durations);
  const Duration delay = durations[view.get_service_quorum().get_copy_count(durations.size()) - 1];
  return delay >= sync_delay_min ? std::min(delay, sync_delay_max) : Duration();
}

bool ElectionTimeoutPolicy::is_timeout_short(const ClusterView& view) const {
  return (has_sync_delay_ && find_sync_delay(view) == 0s) ||
         is_timeout_short_for(view, view.get_reachable_replicas(), view.rtts);
}

bool ElectionTimeoutPolicy::is_timeout_short_for(const ClusterView& view, ReplicaSet replicas,
                                                 std::span<const Duration> rtts) const {
  const auto near_count = std::ranges::count_if(
      list_indexes(replicas), [&](std::uint32_t index) { return is_within_timeout(rtts[index]); });
  // While the count changes, more replicas vote than it says.
  const Configuration configuration = find_newest_configuration(view);
  const Quorum quorum = Quorum::from_voter_count(std::max<std::size_t>(
      configuration.replica_count(), ReplicaSet(configuration.participants()).count()));
  return !quorum.is_reached_by(near_count) && quorum.is_reached_by(replicas.count());
}

bool ElectionTimeoutPolicy::begin_paused_transfer(TimePoint now, const ClusterView& view) {
  if (is_within_timeout(view.rtt_max)) {
    return false;
  }
  transfer_end_time_ = now + compute_election_timeout(view.rtt_max);
  return true;
}

Duration ElectionTimeoutPolicy::choose_pause(TimePoint now, const ClusterView& view) {
  const MemberStatus& own = view.get_own_status().member();
  if (own.is_leader() && is_transfer_paused(now)) {
    return compute_election_timeout(view.rtt_max) / pauses_per_election_timeout;
  }
  // A near replica that has restarted needs this election before it can vote.
  const ReplicaSet voters = find_generation_voters(view);
  // A needless pause costs little, so it does not wait until view.rtts show a rise.
  auto rtts = view.rtts;
  for (const std::uint32_t index : list_indexes(voters)) {
    rtts[index] = std::max(rtts[index], view.recent_rtts[index]);
  }
  // Only a remaining replica can finish a reduction, so the leaving ones must wait for its election
  // even if they are a majority.
  const ReplicaSet successors = voters & find_remaining_replicas(view);
  const bool are_successors_distant =
      successors.any() && std::ranges::none_of(list_indexes(successors), [&](std::uint32_t index) {
        return is_within_timeout(rtts[index]);
      });
  if (own.role() != ROLE_VOTER ||
      !(are_successors_distant || is_timeout_short_for(view, voters, rtts))) {
    return {};
  }
  const Duration needed_timeout = compute_election_timeout(std::ranges::max(rtts));
  // During a transfer to a successor, the distant statuses still show the previous leader.
  if (own.voter_count() > 0 && (successors.any() || list_active_voters(view).empty())) {
    pause_end_time_ = now + needed_timeout;
  }
  return now < pause_end_time_ ? needed_timeout / pauses_per_election_timeout : Duration();
}

ElectionTimeoutPolicy::Action ElectionTimeoutPolicy::choose_action(TimePoint now,
                                                                   const ClusterView& view) {
  const MemberStatus& own = view.get_own_status().member();
  confirmation_time_ = is_timeout_short(view)
                           ? std::min(confirmation_time_, now + confirmation_duration)
                           : no_deadline;
  stability_time_ =
      own.has_leader() ? std::min(stability_time_, now + confirmation_duration) : no_deadline;
  const bool is_stable = now >= stability_time_;
  election_deadline_ =
      is_stable ? no_deadline : std::min(election_deadline_, now + election_duration_max);
  const Configuration configuration = find_newest_configuration(view);
  const bool is_next = is_next_to_replace(view, configuration);
  replacement_time_ =
      is_next ? std::min(replacement_time_, now + confirmation_duration) : no_deadline;
  if (now < confirmation_time_ || own.role() != ROLE_VOTER) {
    return Action::none;
  }
  if (!are_connected(view, find_needed_participants(view))) {
    election_deadline_ = no_deadline;
    return Action::none;
  }
  // Only once: a leader whose transfer fails stops instead.
  if (is_stable && is_next && own.is_leader() && !std::exchange(has_requested_transfer_, true)) {
    stability_time_ = no_deadline;
    return Action::transfer_leadership;
  }
  const bool may_replace = now >= replacement_time_;
  // While another member leads, this one prevents no election.
  const bool has_failed_elections =
      now >= election_deadline_ && !own.has_leader() && (may_replace || !is_any_leader(view));
  return (is_stable && may_replace) || has_failed_elections ? Action::stop_member : Action::none;
}

}  // namespace cedarline::directory::recovery
