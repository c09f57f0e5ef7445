#include "directory/core/roster_planner.hpp"

#include <ranges>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "base/backoff.hpp"
#include "protocol/witness/roster_map.hpp"

namespace cedarline::directory {
namespace {

/// Longer than a reboot.
constexpr Duration absence_max = 10min;
/// Over half of the members that a fence can do without.
constexpr std::size_t risky_member_count = (witness::roster_size - witness::fence_quorum) / 2 + 1;
/// A successor costs each new member a table, so a small improvement waits longer.
constexpr Duration replacement_interval = 30s;
constexpr Duration urgent_replacement_interval = 10s;
constexpr std::size_t large_improvement_size = 8;
constexpr Duration improvement_interval = 10min;
constexpr std::size_t small_improvement_size = 3;
/// Each live predecessor slows the fences down.
constexpr std::size_t predecessors_max = 2;
/// After a roster has ended without a lease. Its members have stored it, and are not told.
constexpr Backoff creation_backoff{5s, 160s};
constexpr Duration table_progress_timeout = 2min;
/// Longer than a candidate's report stays current, so a stopped peer is not chosen again.
constexpr Duration exclusion_duration = 90s;
/// From a roster's creation until another replica has confirmed its quorum, if any can.
constexpr Duration quorum_confirmation_timeout = 8s;
/// A member that no role report locates for this long is unreachable for supernodes.
constexpr Duration notice_source_age_max = 2min;
/// A replica that has run this long has a role report of every candidate.
constexpr Duration candidate_discovery_time = 90s;
/// Peers that start together become reachable within this time, and the proven ones may be last.
constexpr Duration provisional_roster_delay = 20s;
/// A choice among a sample of this size holds the state's lock for about 1 ms.
constexpr std::size_t options_max = 4096;
/// Half of a map's limit, because a parent stays in it until both halves have a roster.
constexpr double share_min = 2.0 / witness::rosters_max;

bool is_staying(const RosterMonitor& monitor) { return !monitor.get_roster().is_retiring(); }

bool is_too_large(const ReplicatedState& state, const UserRange& range) {
  const auto row_count = static_cast<double>(state.get_sessions().size());
  // Any account can overstate its clients.
  const double online_count =
      std::min(static_cast<double>(state.get_pool().get_primary_client_count()), row_count);
  const double share = get_share(range);
  return share > share_min && (online_count * share > RosterPlanner::shard_online_max ||
                               row_count * share > RosterPlanner::shard_rows_max);
}

bool is_absent_for(const MemberState& member, TimePoint now, Duration duration) {
  return member.is_absent() && now - member.unanswered_since >= duration;
}

/// A sign-out, takeover, password change, suspension or deletion ends a login.
bool is_login_current(const ReplicatedState& state, UserId user, std::uint32_t login_epoch) {
  const SessionRow* row = state.get_sessions().find_row(user);
  return row != nullptr && row->session_id != 0 && (login_epoch == 0 || login_epoch == row->epoch);
}

/// Returns whether `member` must leave even if no other peer can replace it.
bool is_disqualified(const ReplicatedState& state, const MemberState& member) {
  if (state.get_settings().is_banned(member.user, member.address)) {
    return true;
  }
  if (is_login_current(state, member.user, member.login_epoch)) {
    return false;
  }
  const auto account = state.get_accounts().find_account(member.user);
  return state.get_accounts().was_deleted(member.user) ||
         (account && account->attributes.is_suspended());
}

proto::RosterCommand build_creation(const ReplicatedState& state, const UserRange& range,
                                    std::span<const MemberOption> members, bool is_provisional) {
  proto::RosterCommand command;
  proto::RosterCreation& creation = *command.mutable_create_roster();
  creation.set_last_roster_position(state.get_rosters().get_last_roster_position());
  *creation.mutable_range() = encode_range(range);
  creation.set_is_provisional(is_provisional);
  for (const MemberOption& option : members) {
    proto::RosterMember& member = *creation.add_members();
    *member.mutable_key() = as_string_view(option.candidate.key);
    member.set_user(to_underlying(option.candidate.user));
    member.set_state_location(option.candidate.state_location);
    member.set_login_epoch(option.candidate.login_epoch);
    member.set_ipv4_address(option.candidate.address.to_integer());
  }
  return command;
}

std::size_t count_options(std::span<const MemberOption> options, Membership membership) {
  return std::ranges::count(options, membership, &MemberOption::membership);
}

std::size_t count_serving_members(std::span<const MemberOption> options) {
  return std::ranges::count_if(options, [](const MemberOption& option) {
    return option.membership != Membership::none && option.candidate.role == Role::supernode;
  });
}

bool has_moved_member(const RosterMonitor& monitor) {
  return !std::ranges::equal(monitor.get_members(), monitor.get_roster().members(),
                             [](const MemberState& member, const proto::RosterMember& listed) {
                               return member.address.to_integer() == listed.ipv4_address();
                             });
}

std::vector<MemberOption> list_incumbents(TimePoint now, const ReplicatedState& state,
                                          const RosterMonitor& monitor) {
  const SupernodePool& pool = state.get_pool();
  const bool is_urgent = monitor.is_losing_members();
  // If most are silent, this replica may be what is cut off.
  const bool trusts_silence =
      monitor.count_members(&MemberState::is_absent) * 2 < witness::roster_size;
  std::vector<MemberOption> options;
  for (const MemberState& member : monitor.get_members()) {
    if (is_disqualified(state, member)) {
      continue;
    }
    const WitnessCandidate* reported = pool.get_witness_candidates().find_candidate(member.user);
    const bool has_other_key = reported != nullptr && reported->key != member.key;
    const bool has_left = is_absent_for(member, now, is_urgent ? 0s : absence_max) &&
                          (trusts_silence || reported == nullptr || !pool.is_available(*reported));
    const bool is_unreachable =
        member.notice_source && now - member.notice_time > notice_source_age_max;
    const bool has_failed = has_left || is_unreachable || member.is_erased ||
                            (has_other_key && member.is_absent()) ||
                            pool.get_listing(member.address) == Listing::evicted ||
                            !is_login_current(state, member.user, member.login_epoch);
    WitnessCandidate candidate =
        reported != nullptr ? *reported
                            : WitnessCandidate{.user = member.user,
                                               .uplink_kbps = UINT32_MAX,
                                               .uptime = pool.get_observed_uptime(member.user)};
    candidate.key = member.key;
    candidate.state_location = member.state_location;
    candidate.login_epoch = member.login_epoch;
    candidate.address = member.address;
    options.push_back({candidate, has_failed ? Membership::failed : Membership::incumbent});
  }
  return options;
}

}  // namespace

std::vector<UserRange> list_own_ranges(const RosterMonitors& monitors, const RosterMonitor& monitor,
                                       const std::function<bool(const RosterMonitor&)>& counts) {
  const UserRange range = get_range(monitor.get_roster());
  std::vector<UserRange> later_ranges;
  for (auto later = monitors.upper_bound(monitor.get_roster().position()); later != monitors.end();
       ++later) {
    if (const UserRange other = get_range(later->second.get_roster());
        have_overlap(range, other) && counts(later->second)) {
      later_ranges.push_back(other);
    }
  }
  return subtract_ranges(range, std::move(later_ranges));
}

std::optional<proto::RosterCommand> RosterPlanner::plan_change(TimePoint now,
                                                               const ReplicatedState& state,
                                                               const RosterMonitors& monitors) {
  std::erase_if(exclusions_, [&](const auto& exclusion) { return exclusion.second <= now; });
  track_unleased_rosters(now, monitors);
  const View view{now, state, monitors};
  const RosterTable& table = state.get_rosters();
  std::vector<UserRange> taken_ranges = table.get_unsettled_ranges();
  std::vector<std::pair<const RosterMonitor*, UserRange>> latest_rosters;
  for (const RosterMonitor& monitor : monitors | std::views::values) {
    if (table.is_current(monitor.get_roster()) && is_staying(monitor)) {
      taken_ranges.push_back(get_range(monitor.get_roster()));
      if (const auto ranges = list_own_ranges(monitors, monitor, is_staying); !ranges.empty()) {
        latest_rosters.emplace_back(&monitor, ranges.front());
      }
    }
  }
  if (const auto gaps = subtract_ranges({}, std::move(taken_ranges));
      !gaps.empty() && now >= next_creation_time_) {
    if (auto command = plan_new_roster(view, gaps.front())) {
      return command;
    }
  }
  if (latest_rosters.empty()) {
    return std::nullopt;
  }
  // A review sorts the candidates, so each call has one. Every second is of the most urgent roster.
  const auto count_absent = [](const auto& entry) {
    return entry.first->count_members(&MemberState::is_absent);
  };
  auto entry = std::ranges::max_element(latest_rosters, {}, count_absent);
  is_urgent_turn_ = !is_urgent_turn_;
  if (!is_urgent_turn_ || !entry->first->is_losing_members()) {
    entry = std::ranges::find_if(latest_rosters, [&](const auto& other) {
      return other.first->get_roster().position() > last_reviewed_position_;
    });
    entry = entry == latest_rosters.end() ? latest_rosters.begin() : entry;
    last_reviewed_position_ = entry->first->get_roster().position();
  }
  return entry->first->get_roster().renewal_count() == 0
             ? review_unleased_roster(view, *entry->first)
             : review_roster(view, *entry->first, entry->second);
}

void RosterPlanner::track_unleased_rosters(TimePoint now, const RosterMonitors& monitors) {
  for (const std::uint64_t position : std::exchange(unleased_positions_, {})) {
    if (const auto monitor = monitors.find(position); monitor == monitors.end()) {
      next_creation_time_ = now + creation_backoff.get_limit(failure_count_++);
    } else if (monitor->second.get_roster().renewal_count() > 0) {
      failure_count_ = 0;
    }
  }
  for (const auto& [position, monitor] : monitors) {
    if (monitor.get_roster().renewal_count() == 0) {
      unleased_positions_.push_back(position);
    }
  }
}

std::vector<MemberOption> RosterPlanner::list_options(const View& view, const UserRange& range,
                                                      const RosterMonitor* predecessor,
                                                      bool is_provisional) const {
  const SupernodePool& pool = view.state.get_pool();
  absl::flat_hash_set<crypto::PublicKey> used_keys;
  for (const RosterMonitor& monitor : view.monitors | std::views::values) {
    if (is_staying(monitor) && view.state.get_rosters().is_current(monitor.get_roster()) &&
        !have_overlap(get_range(monitor.get_roster()), range)) {
      for (const MemberState& member : monitor.get_members()) {
        used_keys.insert(member.key);
      }
    }
  }
  std::vector<MemberOption> options;
  if (predecessor != nullptr) {
    for (const MemberOption& option : list_incumbents(view.now, view.state, *predecessor)) {
      // A member of a provisional roster counts as proven only by a current report.
      const WitnessCandidate* reported =
          pool.get_witness_candidates().find_candidate(option.candidate.user);
      const bool is_eligible = is_provisional || !predecessor->get_roster().is_provisional() ||
                               (option.membership == Membership::incumbent && reported != nullptr &&
                                !reported->is_unproven && pool.is_available(*reported));
      if (used_keys.insert(option.candidate.key).second && is_eligible) {
        options.push_back(option);
      }
    }
  }
  const std::vector<WitnessCandidate>& candidates = pool.get_witness_candidates().get_candidates();
  const std::size_t offset = hash_integers(view.now.time_since_epoch().count()) >> 32;
  for (std::size_t index = 0; index < candidates.size() && options.size() < options_max; ++index) {
    const WitnessCandidate& candidate = candidates[(offset + index) % candidates.size()];
    if (pool.is_available(candidate) && (is_provisional || !candidate.is_unproven) &&
        !used_keys.contains(candidate.key) && !exclusions_.contains(candidate.key) &&
        is_login_current(view.state, candidate.user, candidate.login_epoch) &&
        !view.state.get_settings().is_banned(candidate.user, candidate.address)) {
      options.push_back({candidate});
    }
  }
  return options;
}

std::optional<proto::RosterCommand> RosterPlanner::plan_new_roster(const View& view,
                                                                   UserRange range) {
  std::vector<MemberOption> options = list_options(view, range, nullptr, /*is_provisional=*/false);
  const bool is_provisional = options.size() < witness::roster_size;
  if (is_provisional) {
    options = list_options(view, range, nullptr, is_provisional);
    shortage_time_ = options.size() < witness::roster_size
                         ? std::nullopt
                         : std::optional(shortage_time_.value_or(view.now));
    if (!shortage_time_ || view.now < *shortage_time_ + provisional_roster_delay) {
      return std::nullopt;
    }
  }
  shortage_time_.reset();
  // A full sample stands for a pool that has enough members for any number of shards.
  for (std::size_t needed_count = 2 * witness::roster_size;
       std::min(needed_count, options_max) <= options.size() && is_too_large(view.state, range);
       needed_count *= 2) {
    range = get_first_half(range);
  }
  const std::vector<MemberOption> members = select_members(options, witness::roster_size);
  return members.size() == witness::roster_size
             ? std::optional(build_creation(view.state, range, members, is_provisional))
             : std::nullopt;
}

// No member has vouched for it, so it can end at once.
std::optional<proto::RosterCommand> RosterPlanner::review_unleased_roster(
    const View& view, const RosterMonitor& monitor) {
  const auto has_failed = [&](const MemberState& member) {
    return member.is_absent()
               ? !monitor.has_confirmed_quorum() || is_absent_for(member, view.now, absence_max)
               : !monitor.is_signing(member) &&
                     view.now - member.table_progress_time > table_progress_timeout;
  };
  if (monitor.get_age(view.now) < quorum_confirmation_timeout ||
      witness::roster_size - monitor.count_members(has_failed) >= witness::fence_quorum) {
    return std::nullopt;
  }
  for (const MemberState& member : monitor.get_members() | std::views::filter(has_failed)) {
    exclusions_[member.key] = view.now + exclusion_duration;
  }
  proto::RosterCommand command;
  command.set_position(monitor.get_roster().position());
  command.set_expire_roster(0);
  return command;
}

std::optional<proto::RosterCommand> RosterPlanner::review_roster(const View& view,
                                                                 const RosterMonitor& monitor,
                                                                 const UserRange& own_range) {
  const proto::LiveRoster& roster = monitor.get_roster();
  const Duration age = monitor.get_age(view.now);
  if (view.now < next_creation_time_ ||
      age < (monitor.is_losing_members() ? urgent_replacement_interval : replacement_interval) ||
      view.state.get_rosters().list_predecessors(roster).size() >= predecessors_max) {
    return std::nullopt;
  }
  std::vector<MemberOption> options =
      list_options(view, own_range, &monitor, /*is_provisional=*/false);
  const bool is_provisional = roster.is_provisional() && options.size() < witness::roster_size;
  if (is_provisional) {
    options = list_options(view, own_range, &monitor, is_provisional);
  }
  const std::vector<MemberOption> members = select_members(options, witness::roster_size);
  const std::size_t new_count = count_options(members, Membership::none);
  const std::size_t failed_count = count_options(members, Membership::failed);
  const bool can_have_successor = members.size() == witness::roster_size &&
                                  witness::roster_size - failed_count >= witness::fence_quorum;
  const bool has_disqualified_member = std::ranges::any_of(
      monitor.get_members(), std::bind_front(is_disqualified, std::cref(view.state)));
  const bool has_pool_shrunk =
      failed_count >= risky_member_count && monitor.count_members([&](const MemberState& member) {
        return is_absent_for(member, view.now, absence_max);
      }) >= risky_member_count;
  if (has_pool_shrunk ||
      (has_disqualified_member && !can_have_successor && age >= candidate_discovery_time)) {
    // A retirement is possible only while a quorum is left.
    proto::RosterCommand command;
    command.set_position(roster.position());
    command.set_start_retirement(true);
    return monitor.has_fence_quorum() && monitor.has_stable_contact(view.now)
               ? std::optional(command)
               : std::nullopt;
  }
  const bool splits = is_too_large(view.state, own_range) &&
                      count_options(options, Membership::none) >= 2 * witness::roster_size;
  const bool is_improved = is_provisional != roster.is_provisional() ||
                           new_count >= large_improvement_size ||
                           (new_count >= small_improvement_size &&
                            count_serving_members(options) >= risky_member_count) ||
                           (age >= improvement_interval &&
                            (new_count >= small_improvement_size || has_moved_member(monitor)));
  if (!can_have_successor ||
      (!splits && !is_improved && !has_disqualified_member && own_range == get_range(roster) &&
       failed_count == count_options(options, Membership::failed))) {
    return std::nullopt;
  }
  for (const MemberOption& option : options) {
    if (option.membership == Membership::failed) {
      exclusions_[option.candidate.key] = view.now + exclusion_duration;
    }
  }
  return build_creation(view.state, splits ? get_first_half(own_range) : own_range, members,
                        is_provisional);
}

}  // namespace cedarline::directory
