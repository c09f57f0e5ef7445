#include "directory/core/roster_service.hpp"

#include <cmath>
#include <ranges>

#include "directory/core/member_erasures.hpp"
#include "directory/core/store_format.hpp"
#include "protocol/directory/datagram_type.hpp"
#include "protocol/directory/directive.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration maintenance_interval = 1s;
/// The replica at which a login waits runs its fence at once. The others follow one by one.
constexpr Duration fence_rank_delay = 1s;
/// The log may lose a command.
constexpr Duration proposal_interval = 2s;
/// Of a predecessor. Any fence quorum then includes a sound member that knows of the successor.
constexpr std::size_t succession_quorum = witness::permit_quorum;
/// Their signatures delay the front end's requests by about 2 ms.
constexpr std::size_t directives_per_call_max = 96;
/// They fit the request that ends them.
constexpr int listed_waits_max = 64;
/// Each takes a signature check and a pass over all members: together at most 5% of a core.
constexpr Rate notice_rate{.units_per_second = 400, .burst_units = 800};
/// Each takes 31 signatures and their checks: together at most a fifth of a core.
constexpr Rate presence_update_rate{.units_per_second = 80, .burst_units = 160};

bool is_usable(TimePoint now, const RosterMonitor& monitor) {
  const Duration lease_time = monitor.get_remaining_lease(now);
  const std::size_t quorum =
      monitor.get_roster().is_provisional() || witness::is_short_lease(lease_time)
          ? witness::permit_quorum
          : witness::extended_permit_quorum;
  return !monitor.get_roster().is_retiring() &&
         monitor.get_lease_age(now) >= witness::publication_time_min &&
         monitor.count_signers() >= quorum && lease_time > 0s;
}

// One without a lease ends as soon as a fence is stuck on it.
bool is_blocking(const RosterMonitor& monitor) {
  return monitor.get_roster().renewal_count() > 0 && !monitor.has_fence_quorum() &&
         !monitor.has_confirmed_quorum();
}

bool can_acknowledge(const MemberState& member) { return !member.is_absent() || member.is_erased; }

/// Returns how long a roster blocks takeovers if none of its absent members returns.
Duration compute_blocked_time(TimePoint now, const LeaseTimers& timers,
                              const RosterMonitor& monitor) {
  const std::uint64_t position = monitor.get_roster().position();
  const Duration wait = timers.get_roster_wait(now, position);
  const Duration retirement_time = witness::witness_wait + maintenance_interval;
  return monitor.has_late_quorum(can_acknowledge)
             ? std::min(wait, timers.get_short_wait(now, position) + retirement_time)
             : wait;
}

/// Returns how long earlier histories block takeovers if no absent member returns.
Duration compute_history_wait(TimePoint now, const ReplicatedState& state,
                              const RosterMonitors& monitors) {
  const RosterTable& table = state.get_rosters();
  const auto ends_with_short_leases = [&](const proto::LiveRoster* roster) {
    const auto monitor = monitors.find(roster->position());
    return roster->is_provisional() ||
           (monitor != monitors.end() && monitor->second.has_late_quorum(can_acknowledge));
  };
  std::vector<UserRange> proven_ranges;
  for (const RosterMonitor& monitor : monitors | std::views::values) {
    if (has_proof_of_last_roster(monitor) &&
        std::ranges::all_of(table.list_predecessors(monitor.get_roster()),
                            ends_with_short_leases)) {
      proven_ranges.push_back(get_range(monitor.get_roster()));
    }
  }
  const LeaseTimers& timers = state.get_lease_timers();
  return std::ranges::all_of(
             table.get_unsettled_ranges(),
             [&](const UserRange& range) { return subtract_ranges(range, proven_ranges).empty(); })
             ? std::min(timers.get_history_wait(now),
                        timers.get_short_history_wait(now) + 2 * maintenance_interval)
             : timers.get_history_wait(now);
}

std::uint32_t round_up_to_seconds(Duration duration) {
  return static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::seconds>(duration).count());
}

std::uint32_t to_parts_per_million(double share) {
  return static_cast<std::uint32_t>(std::lround(share * WitnessStatus::whole_ppm));
}

}  // namespace

RosterService::RosterService(TimePoint now, const crypto::Suite& suite, const Authority& authority,
                             const ReplicatedState& state, Proposer& proposer, std::uint64_t seed,
                             std::optional<proto::RosterRecord> record)
    : suite_(suite),
      authority_(authority),
      state_(state),
      table_(state.get_rosters()),
      proposer_(proposer),
      publisher_(suite, authority),
      nonce_key_(SeededRandom(~seed).draw_bytes<sizeof(crypto::ShortKey)>()),
      timeout_(now),
      adoption_(table_, std::move(record)),
      maintenance_time_(now) {
  update_monitors(now);
  for (const UserId user : table_.get_fences() | std::views::keys) {
    update_fence(now, user);
  }
  publisher_.publish_rosters(table_);
  update_status(now);
}

bool RosterService::handle_entry(TimePoint now, const RosterEvents& events) {
  if (events.is_empty()) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  if (events.has_roster_change) {
    update_monitors(now);
  }
  for (const auto& [position, proposal_id] : events.renewals) {
    if (const auto match = monitors_.find(position); match != monitors_.end()) {
      match->second.handle_renewal(now, proposal_id);
    }
  }
  for (const std::uint64_t position : events.quorum_queries) {
    if (const auto match = monitors_.find(position); match != monitors_.end()) {
      match->second.handle_quorum_query(now);
    }
  }
  for (const std::uint64_t position : events.quorum_confirmations) {
    if (const auto match = monitors_.find(position); match != monitors_.end()) {
      match->second.handle_quorum_confirmation(now);
    }
  }
  for (const UserId user : events.fence_users) {
    update_fence(now, user);
  }
  if (resumes_.size() < monitors_.size() * directive_resumes_max) {
    resumes_.insert(resumes_.end(), events.resumes.begin(), events.resumes.end());
  }
  const TimePoint previous_timeout = timeout_;
  publish_timeout();
  return timeout_.load() < previous_timeout;
}

void RosterService::update_monitors(TimePoint now) {
  const std::size_t ended_count = std::erase_if(monitors_, [&](const auto& entry) {
    if (table_.get_rosters().contains(entry.first)) {
      return false;
    }
    is_record_outdated_ = true;
    // It may have been the last roster that a fence waited for.
    const UserRange range = get_range(entry.second.get_roster());
    for (auto fence = table_.get_fences().lower_bound(range.first);
         fence != table_.get_fences().end() && range.contains(fence->first); ++fence) {
      fence_checks_.emplace(now, fence->first);
    }
    return true;
  });
  if (ended_count > 0) {
    member_locations_.clear();
  }
  for (const auto& [position, roster] : table_.get_rosters()) {
    wire::Writer input;
    const std::uint64_t first_nonce =
        crypto::compute_short_tag(nonce_key_, input.write(position).get_view()) >> 1;
    const auto [entry, is_new] = monitors_.try_emplace(position, now, table_, roster, first_nonce);
    is_record_outdated_ |= is_new;
    if (is_new || ended_count > 0) {
      for (const proto::RosterMember& member : roster.members()) {
        member_locations_.insert(member.state_location());
      }
    }
    if (!is_new) {
      entry->second.update_roster(now, table_);
    }
  }
}

void RosterService::update_fence(TimePoint now, UserId user) {
  const Fence* fence = table_.find_fence(user);
  for (const proto::LiveRoster* roster : table_.list_covering_rosters(user)) {
    FenceRunner& runner = monitors_.at(roster->position()).get_fences();
    if (fence != nullptr && roster->position() < fence->position) {
      const std::uint32_t rank = state_.get_replica_rank(to_underlying(user));
      runner.add_fence(now + (rank + 1) * fence_rank_delay, user, *fence);
      if (runner.get_progress(user, *fence).is_finished) {
        fence_checks_.emplace(now, user);
      }
    } else {
      runner.erase_fence(user);
    }
  }
}

void RosterService::handle_erasure(TimePoint now, UserId user, std::uint64_t state_location) {
  const std::scoped_lock lock(mutex_);
  if (state_location == 0 || !member_locations_.contains(state_location)) {
    return;
  }
  propose_commands(now, list_erasure_commands(monitors_, [&](const MemberState& member) {
                     return member.user == user && member.state_location == state_location;
                   }));
}

void RosterService::handle_member_notice(TimePoint now, const Endpoint& source,
                                         const witness::MemberNotice& notice) {
  std::unique_lock lock(mutex_);
  const bool is_admitted = source.protocol == Protocol::udp && !monitors_.empty() &&
                           notice_limiter_.try_consume(now, notice_rate, source.address.ip);
  lock.unlock();
  if (!is_admitted || !verify_member_notice(suite_, notice)) {
    return;
  }
  lock.lock();
  if (notice.kind == witness::MemberNotice::Kind::erasure) {
    propose_commands(now, list_erasure_commands(monitors_, [&](const MemberState& member) {
                       return member.key == notice.key && !member.is_present();
                     }));
    return;
  }
  for (RosterMonitor& monitor : monitors_ | std::views::values) {
    const auto members = monitor.get_members();
    if (const auto member = std::ranges::find(members, notice.key, &MemberState::key);
        member != members.end()) {
      monitor.handle_directive_request(now, member - members.begin(), source.address);
      lower_timeout(monitor.poll_timeout());
    }
  }
}

bool RosterService::try_handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                                        Transport& transport) {
  if (const auto notice = witness::parse_member_notice(datagram)) {
    handle_member_notice(now, source, *notice);
    return true;
  }
  if (const auto header = wire::parse_header(datagram);
      header && header->family == wire::Family::witness) {
    const auto reply = publisher_.answer_query(datagram);
    if (reply) {
      transport.send(source, reply->get_view());
    }
    return reply.has_value();
  }
  const auto report = parse_witness_report(datagram);
  if (!report) {
    return false;
  }
  std::unique_lock lock(mutex_);
  RosterMonitor* monitor = find_monitor(*report);
  const auto key = monitor == nullptr ? std::nullopt : monitor->find_reporter_key(*report);
  lock.unlock();
  if (!key || !is_witness_report_signed(suite_, *key, datagram)) {
    return true;
  }
  lock.lock();
  if (monitor = find_monitor(*report); monitor != nullptr) {
    for (const UserId user : monitor->handle_report(now, *report)) {
      fence_checks_.emplace(now, user);
      lower_timeout(now);
    }
    lower_timeout(monitor->poll_timeout());
  }
  return true;
}

RosterMonitor* RosterService::find_monitor(const proto::WitnessReport& report) {
  const witness::RosterId id{report.history_number(), report.roster_position()};
  const auto has_id = [&](const auto& entry) {
    return get_roster_id(entry.second.get_roster()) == id;
  };
  const auto match = id.history == table_.get_history_number()
                         ? monitors_.find(id.position)
                         : std::ranges::find_if(monitors_, has_id);
  return match != monitors_.end() && has_id(*match) ? &match->second : nullptr;
}

void RosterService::handle_timeout(TimePoint now, Transport& transport, bool is_serving) {
  if (now < timeout_.load()) {
    return;
  }
  std::vector<OutgoingDirective> directives;
  {
    const auto state_lock = state_.lock_for_reading();
    const std::scoped_lock lock(mutex_);
    if (!is_serving) {
      timeout_ = now + maintenance_interval;
      status_ = {};
      return;
    }
    propose_fence_ends(now);
    if (now >= maintenance_time_) {
      maintenance_time_ = now + maintenance_interval;
      maintain_rosters(now);
    }
    for (auto& [position, monitor] : monitors_) {
      if (monitor.poll_timeout() <= now && directives.size() < directives_per_call_max) {
        monitor.poll_directives(now, {state_, state_.get_replica_rank(position), page_limiter_},
                                directives);
      }
    }
    publish_timeout();
  }
  const crypto::SigningKeyPair& keys = authority_.get_keys().generations.front().ticket_keys;
  for (OutgoingDirective& outgoing : directives) {
    transport.send({outgoing.address}, encode_directive(suite_, keys, outgoing.member_key,
                                                        std::move(outgoing.directive))
                                           .get_view());
  }
}

// The table may be one entry ahead of the monitors. A fence without a run is unfinished.
RosterService::FenceProgress RosterService::get_progress(UserId user, const Fence& fence) const {
  FenceProgress total{.is_finished = table_.is_settled(user)};
  for (const proto::LiveRoster* roster : table_.list_covering_rosters(user, fence.position)) {
    const auto monitor = monitors_.find(roster->position());
    const FenceRunner::Progress progress =
        monitor == monitors_.end() ? FenceRunner::Progress{}
                                   : monitor->second.get_fences().get_progress(user, fence);
    total.is_finished &= progress.is_finished;
    total.end_time = std::max(total.end_time, progress.end_time.value_or(TimePoint::min()));
    total.parties.insert(total.parties.end(), progress.parties.begin(), progress.parties.end());
  }
  std::ranges::sort(total.parties);
  total.parties.erase(std::ranges::unique(total.parties).begin(), total.parties.end());
  return total;
}

std::optional<Duration> RosterService::find_blocked_time(TimePoint now, UserId user,
                                                         bool is_first_login) const {
  if (table_.get_last_roster_position() == 0) {
    return adoption_.is_history_wait_missing() ? std::optional(maintenance_interval) : std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  // After this replica's start, members count as absent only once they have been asked for 3 s.
  const auto is_unverified = [&](const proto::LiveRoster* roster) {
    const auto monitor = monitors_.find(roster->position());
    return roster->renewal_count() > 0 && monitor != monitors_.end() &&
           monitor->second.has_fence_quorum() && !monitor->second.has_confirmed_quorum() &&
           monitor->second.count_members([](const MemberState& member) {
             return member.is_present() || member.is_erased;
           }) < witness::fence_quorum;
  };
  if (!is_first_login && std::ranges::any_of(table_.list_covering_rosters(user), is_unverified)) {
    return maintenance_interval;
  }
  return find_wait_before(now, user, is_first_login ? 0 : UINT64_MAX);
}

std::optional<Duration> RosterService::find_wait_before(TimePoint now, UserId user,
                                                        std::uint64_t position) const {
  if (!table_.is_settled(user)) {
    return state_.get_lease_timers().get_history_wait(now);
  }
  std::optional<Duration> wait;
  for (const proto::LiveRoster* roster : table_.list_covering_rosters(user, position)) {
    if (const auto monitor = monitors_.find(roster->position());
        monitor != monitors_.end() && is_blocking(monitor->second)) {
      wait = std::max(wait, std::optional(compute_blocked_time(now, state_.get_lease_timers(),
                                                               monitor->second)));
    }
  }
  return wait;
}

FenceStatus RosterService::request_fence(TimePoint now, UserId user) {
  const Fence* fence = table_.find_fence(user);
  if (fence == nullptr) {
    return {.is_finished = true};
  }
  const std::scoped_lock lock(mutex_);
  for (const proto::LiveRoster* roster : table_.list_covering_rosters(user, fence->position)) {
    if (const auto monitor = monitors_.find(roster->position()); monitor != monitors_.end()) {
      monitor->second.get_fences().expedite_fence(now, user);
      lower_timeout(monitor->second.get_fences().poll_timeout());
    }
  }
  const FenceProgress progress = get_progress(user, *fence);
  if (progress.is_finished) {
    // The acknowledgements are what makes it safe, so only the parties' notices need the log.
    return {.is_finished = progress.parties.empty()};
  }
  return {.remaining_time = progress.end_time > now
                                ? progress.end_time - now
                                : find_wait_before(now, user, fence->position).value_or(0s)};
}

// A retiring roster gets no updates, and its members stop signing at their next directive.
bool RosterService::request_update(TimePoint now, UserId user, std::uint64_t position) {
  const std::scoped_lock lock(mutex_);
  bool is_finished = true;
  for (const proto::LiveRoster* roster : table_.list_covering_rosters(user)) {
    if (const auto monitor = monitors_.find(roster->position());
        monitor != monitors_.end() && roster->renewal_count() > 0 && !roster->is_retiring()) {
      is_finished &= monitor->second.request_update(now, position);
      lower_timeout(monitor->second.poll_timeout());
    }
  }
  return is_finished;
}

bool RosterService::try_admit_presence_update(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return presence_update_limiter_.try_consume(now, presence_update_rate);
}

void RosterService::propose_fence_ends(TimePoint now) {
  while (!fence_checks_.empty() && fence_checks_.begin()->first <= now) {
    const UserId user = fence_checks_.extract(fence_checks_.begin()).value().second;
    const Fence* fence = table_.find_fence(user);
    if (fence == nullptr) {
      continue;
    }
    if (const FenceProgress progress = get_progress(user, *fence); progress.is_finished) {
      proto::RosterCommand command;
      command.set_position(fence->position);
      command.mutable_end_fence()->set_user(to_underlying(user));
      for (const UserId party : progress.parties) {
        command.mutable_end_fence()->add_parties(to_underlying(party));
      }
      propose_command(now, std::move(command));
      fence_checks_.emplace(now + proposal_interval, user);
    }
  }
}

void RosterService::propose_command(TimePoint now, proto::RosterCommand command) {
  if (proposer_.is_full()) {
    return;
  }
  command.set_history_number(table_.get_history_number());
  proposer_.add_commands(now, encode_roster_command(std::move(command)));
}

void RosterService::propose_commands(TimePoint now, std::vector<proto::RosterCommand> commands) {
  for (proto::RosterCommand& command : commands) {
    propose_command(now, std::move(command));
  }
}

void RosterService::distribute_resumes(TimePoint now) {
  std::ranges::sort(resumes_, {}, &Resume::user);
  for (auto& [position, monitor] : monitors_) {
    const proto::LiveRoster& roster = monitor.get_roster();
    if (table_.is_current(roster) && !roster.is_retiring() &&
        state_.get_replica_rank(position) == 0) {
      const UserRange range = get_range(roster);
      monitor.add_resumes(now, {std::ranges::lower_bound(resumes_, range.first, {}, &Resume::user),
                                std::ranges::upper_bound(resumes_, range.last, {}, &Resume::user)});
    }
  }
  resumes_.clear();
}

void RosterService::maintain_rosters(TimePoint now) {
  distribute_resumes(now);
  for (RosterMonitor& monitor : monitors_ | std::views::values) {
    for (const UserId user : monitor.update_erasures(now)) {
      fence_checks_.emplace(now, user);
    }
    monitor.update_contact_time(now);
    if (auto command = monitor.poll_quorum_command(now);
        command && proposer_.has_recent_commit(now)) {
      propose_command(now, *std::move(command));
    }
  }
  publisher_.publish_rosters(table_);
  update_status(now);
  const auto has_position = [](const auto& left, const auto& right) {
    return left.first == right.first;
  };
  if (!proposer_.has_recent_commit(now) ||
      !std::ranges::equal(monitors_, table_.get_rosters(), has_position)) {
    return;
  }
  propose_commands(now, adoption_.list_commands());
  propose_commands(now,
                   list_implied_erasures(monitors_, state_.get_pool().get_witness_candidates()));
  if (!table_.get_unsettled_ranges().empty() && !adoption_.is_history_wait_missing() &&
      state_.get_lease_timers().get_history_wait(now) == 0s) {
    proto::RosterCommand command;
    command.set_end_history_wait(true);
    propose_command(now, std::move(command));
  }
  for (auto& [position, monitor] : monitors_) {
    if (auto command = table_.is_current(monitor.get_roster())
                           ? find_roster_command(now, monitor)
                           : find_handover_command(now, state_, monitor)) {
      command->set_position(position);
      propose_command(now, *std::move(command));
    }
    proto::RosterCommand command;
    if (state_.get_replica_rank(position) == 0) {
      *command.mutable_store_choices() = monitor.collect_choices(now);
    }
    if (!command.store_choices().choices().empty()) {
      propose_command(now, std::move(command));
    }
  }
  if (state_.get_replica_rank(0) == 0 && !adoption_.is_history_wait_missing()) {
    if (auto command = planner_.plan_change(now, state_, monitors_)) {
      propose_command(now, *std::move(command));
    }
  }
}

// The timer and the renewal count that an expiry names are read under one lock.
std::optional<proto::RosterCommand> RosterService::find_roster_command(TimePoint now,
                                                                       RosterMonitor& monitor) {
  const proto::LiveRoster& roster = table_.get_rosters().at(monitor.get_roster().position());
  // Supernodes that hear of a roster only from others take longer.
  const Duration retirement_delay =
      (monitor.is_losing_members() ? 1 : 2) *
      witness::compute_publication_time(state_.get_pool().get_supernode_count());
  const auto has_leases = [&](const RosterMonitor& successor) {
    return !successor.get_roster().is_retiring() &&
           successor.get_lease_age(now) >= retirement_delay &&
           successor.count_vouchers(now) >= witness::fence_quorum;
  };
  const auto has_retired = [&](const MemberState& member) {
    return member.has_retired || member.is_erased || (roster.is_abandoned() && member.is_absent());
  };
  const bool are_short_leases_over =
      state_.get_lease_timers().get_short_wait(now, roster.position()) == 0s;
  proto::RosterCommand command;
  if (state_.get_lease_timers().get_roster_wait(now, roster.position()) == 0s ||
      (roster.renewal_count() == 0 && !monitor.has_confirmed_quorum() &&
       monitor.get_fences().has_unanswered_fence())) {
    command.set_expire_roster(roster.renewal_count());
  } else if (roster.is_retiring()) {
    // Nothing renews a retiring roster, so the end needs no condition.
    if (monitor.count_members(has_retired) < witness::fence_quorum &&
        !(are_short_leases_over && monitor.has_late_quorum(has_retired))) {
      return std::nullopt;
    }
    command.set_end_roster(true);
  } else if (list_own_ranges(monitors_, monitor, has_leases).empty() ||
             witness::roster_size - monitor.count_members(&MemberState::is_erased) <
                 witness::permit_quorum ||
             (are_short_leases_over && is_blocking(monitor) && monitor.has_stable_contact(now) &&
              monitor.has_late_quorum(can_acknowledge))) {
    command.set_start_retirement(true);
  } else if ((roster.renewal_count() > 0 || announce_succession(now, monitor)) &&
             monitor.needs_renewal(now, state_.get_replica_rank(roster.position()))) {
    *command.mutable_renew_lease() = monitor.prepare_renewal(now);
  } else {
    return std::nullopt;
  }
  return command;
}

// A later history may take a predecessor whose members know of no successor for the last roster.
bool RosterService::announce_succession(TimePoint now, const RosterMonitor& successor) {
  // An announcement cannot be withdrawn, so it waits until the successor can get its lease.
  if (successor.count_signers() < witness::fence_quorum) {
    return false;
  }
  bool is_known = true;
  for (const proto::LiveRoster* roster : table_.list_predecessors(successor.get_roster())) {
    RosterMonitor& predecessor = monitors_.at(roster->position());
    predecessor.announce_successor(now);
    is_known &=
        roster->is_succession_known() || predecessor.count_members([](const MemberState& member) {
          return member.has_successor || member.is_erased;
        }) >= succession_quorum;
  }
  return is_known;
}

proto::LeaseWaits RosterService::list_lease_waits() const {
  const std::scoped_lock lock(mutex_);
  proto::LeaseWaits waits;
  waits.set_has_history_wait(!table_.get_unsettled_ranges().empty());
  waits.set_blocked_ppm(status_.blocked_ppm);
  waits.set_remaining_seconds(status_.blocked_remaining_s);
  for (const auto& [position, roster] : table_.get_rosters()) {
    if (const auto monitor = monitors_.find(position);
        monitor != monitors_.end() && is_blocking(monitor->second) && table_.is_current(roster) &&
        !roster.is_abandoned() && waits.roster_positions_size() < listed_waits_max) {
      waits.add_roster_positions(position);
    }
  }
  return waits;
}

void RosterService::update_status(TimePoint now) {
  const LeaseTimers& timers = state_.get_lease_timers();
  std::vector<UserRange> covered_ranges;
  std::vector<UserRange> blocked_ranges = table_.get_unsettled_ranges();
  Duration wait = blocked_ranges.empty() ? 0s : compute_history_wait(now, state_, monitors_);
  std::optional<Duration> lease;
  const auto counts = std::bind_front(is_usable, now);
  for (const auto& [position, monitor] : monitors_) {
    if (!table_.is_current(monitor.get_roster())) {
      continue;
    }
    if (is_usable(now, monitor) && !list_own_ranges(monitors_, monitor, counts).empty()) {
      covered_ranges.push_back(get_range(monitor.get_roster()));
      lease = std::min(lease.value_or(Duration::max()), monitor.get_remaining_lease(now));
    }
    if (is_blocking(monitor)) {
      blocked_ranges.push_back(get_range(monitor.get_roster()));
      wait = std::max(wait, compute_blocked_time(now, timers, monitor));
    }
  }
  status_ = {.coverage_ppm = to_parts_per_million(get_covered_share(std::move(covered_ranges))),
             .lease_remaining_s = round_up_to_seconds(lease.value_or(0s)),
             .blocked_ppm = to_parts_per_million(get_covered_share(std::move(blocked_ranges))),
             .blocked_remaining_s = round_up_to_seconds(wait),
             .roster_count = static_cast<std::uint32_t>(table_.get_rosters().size()),
             .fence_count = static_cast<std::uint32_t>(table_.get_fences().size())};
}

WitnessStatus RosterService::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

std::optional<proto::RosterRecord> RosterService::take_record() {
  const auto state_lock = state_.lock_for_reading();
  const std::scoped_lock lock(mutex_);
  auto record = is_record_outdated_ ? build_roster_record(table_) : std::nullopt;
  is_record_outdated_ &= !record;
  return record;
}

void RosterService::lower_timeout(TimePoint time) { timeout_ = std::min(timeout_.load(), time); }

void RosterService::publish_timeout() {
  TimePoint timeout = maintenance_time_;
  if (!fence_checks_.empty()) {
    timeout = std::min(timeout, fence_checks_.begin()->first);
  }
  for (const RosterMonitor& monitor : monitors_ | std::views::values) {
    timeout = std::min(timeout, monitor.poll_timeout());
  }
  timeout_ = timeout;
}

}  // namespace cedarline::directory
