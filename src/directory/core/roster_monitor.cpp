#include "directory/core/roster_monitor.hpp"

#include "protocol/directory/directive.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration directive_interval = 5s;
constexpr Duration retransmission_interval = 1s;
/// A member is absent when a directive follows this many unanswered ones.
constexpr int unanswered_count_max = 3;
constexpr Duration reboot_duration_max = 2min;
/// How much longer each further rank waits before it does the work of the first.
constexpr Duration rank_delay = directive_interval + 2s;

/// A member gets at most about 700 kbit/s, and the pages of one replica take a fifth of a core.
constexpr std::size_t pages_per_burst = 8;
constexpr Duration burst_interval = 100ms;
constexpr Rate page_rate{.units_per_second = 2000, .burst_units = 250};

/// In a larger store, a read for each row of a page would wait for the disk.
constexpr std::size_t read_rows_max = 2'000'000;

/// How long directives go to the source of a MemberNotice without an answer.
constexpr Duration notice_source_timeout = 2 * directive_interval;
constexpr Duration quorum_query_interval = 5s;
/// Outlasts the loss of one query or confirmation.
constexpr Duration quorum_confirmation_lifetime = 3 * quorum_query_interval;

/// See proto::Directive. It is above every history number plus 1.
constexpr std::uint32_t handover_mark = UINT32_MAX;

constexpr Duration renewal_gap_min = 2s;
/// Members that answer, but acknowledge no floor, must not block takeovers for ever.
constexpr Duration fence_age_max = 4 * witness::witness_wait;

// The device of a user without blocks does not count an addition that it has yet to store.
std::uint32_t find_list_version(const ReplicatedState& state, const SessionRow& row) {
  const VersionOffsets& offsets = state.get_version_offsets();
  const bool needs_account = row.has_blocked_users != 0 ? offsets.latest > offsets.minimum
                                                        : row.list_version > initial_list_version &&
                                                              row.may_have_process();
  const auto account = needs_account && state.get_sessions().size() <= read_rows_max
                           ? state.get_accounts().find_account(row.user)
                           : std::nullopt;
  if (row.has_blocked_users == 0) {
    return account ? account->attributes.revocation_list_version() : 0;
  }
  return std::max(offsets.minimum, account ? account->version_offset : 0) + row.list_version;
}

InvisibilityVersion find_invisibility_version(const ReplicatedState& state, const SessionRow& row) {
  if (row.chosen_presence != to_underlying(Presence::invisible)) {
    return {};
  }
  const auto account = state.get_accounts().find_account(row.user);
  const InvisibilityVersion stored{account ? account->attributes.invisibility_version() : 0};
  return is_change_of_login(stored, row.epoch) ? stored
                                               : make_invisibility_version(make_epoch(row.epoch));
}

proto::TablePage build_page(const ReplicatedState& state, const UserRange& range) {
  proto::TablePage page;
  page.set_first_user(to_underlying(range.first));
  page.set_last_user(to_underlying(range.last));
  page.set_position(state.get_rosters().get_journal().get_position());
  for (const SessionRow* row :
       state.get_sessions().list_rows(range.first, range.last, directive_floors_max + 1)) {
    if (!has_room_for_floor(page.floors())) {
      page.set_last_user(to_underlying(row->user) - 1);
      break;
    }
    // The installation would need a read of the store for most rows.
    add_floor(*page.mutable_floors(),
              {.user = row->user,
               .login_epoch = row->epoch,
               .list_version = find_list_version(state, *row),
               .invisibility_version = find_invisibility_version(state, *row)});
  }
  return page;
}

}  // namespace

bool MemberState::is_absent() const { return unanswered_count > unanswered_count_max; }

RosterMonitor::RosterMonitor(TimePoint now, const RosterTable& table,
                             const proto::LiveRoster& roster, std::uint64_t first_nonce)
    : roster_(roster),
      member_timeout_(now),
      first_nonce_(first_nonce),
      last_nonce_(first_nonce),
      start_time_(now),
      next_renewal_time_(now) {
  for (std::size_t index = 0; index < members_.size(); ++index) {
    const proto::RosterMember& member = roster.members(static_cast<int>(index));
    members_[index] = {.key = *wire::parse_fixed_field<crypto::PublicKey>(member.key()),
                       .user = UserId{member.user()},
                       .address = wire::to_address(member.ipv4_address()),
                       .state_location = member.state_location(),
                       .login_epoch = member.login_epoch(),
                       .due_time = now,
                       .table_progress_time = now};
  }
  if (roster.renewal_count() > 0) {
    first_lease_time_ = now - witness::publication_time_min;  // Before this replica's start.
  }
  update_roster(now, table);
}

void RosterMonitor::update_roster(TimePoint now, const RosterTable& table) {
  const proto::LiveRoster& roster = table.get_rosters().at(roster_.position());
  roster_.set_renewal_count(roster.renewal_count());
  roster_.set_short_lease_members(table.is_current(roster) ? roster.short_lease_members()
                                                           : roster.upgraded_members());
  roster_.set_is_retiring(roster.is_retiring());
  roster_.set_is_succession_known(roster.is_succession_known());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (MemberSet(roster.erased_members())[index] && !members_[index].erasure_time) {
      members_[index].erasure_time = now;
    }
  }
  if (roster.renewal_count() > 0 && !first_lease_time_) {
    first_lease_time_ = now;
  }
  if (retirement_mark_ == 0 && (roster.is_retiring() || !table.is_current(roster))) {
    history_mark_ = table.get_history_number() + 1;
    retirement_mark_ = table.is_current(roster) ? history_mark_ : handover_mark;
    poll_members_now(now);
  }
}

// A member that answers disproves its erasure, as after a deletion under a running process.
std::vector<UserId> RosterMonitor::update_erasures(TimePoint now) {
  MemberSet erased_members;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    MemberState& member = members_[index];
    erased_members[index] = member.is_erased =
        member.erasure_time && now >= *member.erasure_time + witness::witness_wait &&
        member.is_absent();
  }
  return fences_.set_erased_members(erased_members);
}

void RosterMonitor::update_contact_time(TimePoint now) {
  if (count_members([](const MemberState& member) {
        return member.is_present() || member.is_erased;
      }) >= witness::late_retirement_quorum) {
    contact_time_ = contact_time_.value_or(now);
  } else {
    contact_time_.reset();
  }
}

bool RosterMonitor::has_stable_contact(TimePoint now) const {
  return contact_time_ && now - *contact_time_ >= 2 * directive_interval;
}

void RosterMonitor::announce_successor(TimePoint now) {
  if (!std::exchange(has_successor_, true)) {
    poll_members_now(now);
  }
}

// A member with an open directive is polled again when it answers.
bool RosterMonitor::request_update(TimePoint now, std::uint64_t position) {
  const auto has_update = [&](const MemberState& member) {
    return member.table_position >= position;
  };
  if (count_members(has_update) >= witness::fence_quorum) {
    return true;
  }
  bool is_finished = true;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    MemberState& member = members_[index];
    if (has_update(member) || member.is_absent() || (member.is_present() && !is_signing(member))) {
      continue;
    }
    is_finished = false;
    loading_members_.set(index);
    if (member.unanswered_count == 0) {
      member.due_time = std::min(member.due_time, std::max(now, member.send_time + burst_interval));
      member_timeout_ = std::min(member_timeout_, member.due_time);
    }
  }
  return is_finished;
}

void RosterMonitor::add_resumes(TimePoint now, std::span<const Resume> resumes) {
  for (const Resume& resume : resumes) {
    if (std::cmp_equal(resumes_.users_size(), directive_resumes_max)) {
      return;
    }
    resumes_.add_users(to_underlying(resume.user));
    resumes_.add_epochs(to_underlying(resume.epoch));
    // Half a directive leaves room for the next second's.
    resume_time_ =
        std::min(resume_time_, std::cmp_less(2 * resumes_.users_size(), directive_resumes_max)
                                   ? now + directive_interval
                                   : now);
  }
}

proto::WitnessedChoices RosterMonitor::collect_choices(TimePoint now) {
  proto::WitnessedChoices choices = choices_.finish_round(get_range(roster_));
  if (choices_.has_requests()) {
    member_timeout_ = now;
  }
  return choices;
}

void RosterMonitor::poll_members_now(TimePoint now) {
  member_timeout_ = now;
  for (MemberState& member : members_) {
    member.due_time = now;
  }
}

proto::Directive RosterMonitor::build_directive(std::size_t member_index,
                                                std::uint64_t nonce) const {
  proto::Directive directive;
  directive.set_nonce(nonce);
  directive.set_history_number(roster_.history_number());
  directive.set_roster_position(get_roster_id(roster_).position);
  directive.set_first_user(roster_.range().first_user());
  directive.set_last_user(roster_.range().last_user());
  directive.set_member_index(static_cast<std::uint32_t>(member_index));
  directive.set_has_successor(has_successor_);
  directive.set_retirement_mark(retirement_mark_);
  directive.set_is_provisional(roster_.is_provisional());
  directive.set_lease_nonce(members_[member_index].granted_lease_nonce);
  return directive;
}

void RosterMonitor::add_directive(std::size_t member_index, proto::Directive directive,
                                  std::vector<OutgoingDirective>& output) const {
  const MemberState& member = members_[member_index];
  output.push_back(
      {member.notice_source.value_or(member.address), member.key, std::move(directive)});
}

void RosterMonitor::poll_directives(TimePoint now, const Inputs& inputs,
                                    std::vector<OutgoingDirective>& output) {
  MemberSet absent_members;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    absent_members[index] = members_[index].is_absent();
  }
  if (const auto batch = fences_.take_due_batch(now, last_nonce_ + 1, absent_members)) {
    ++last_nonce_;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      if (batch->recipients[index]) {
        proto::Directive directive = build_directive(index, last_nonce_);
        *directive.mutable_fences() = batch->floors;
        add_directive(index, std::move(directive), output);
      }
    }
  }
  if (resume_time_ <= now) {
    resume_time_ = no_deadline;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      if (members_[index].is_present() && !members_[index].notice_source) {
        proto::Directive directive = build_directive(index, ++last_nonce_);
        *directive.mutable_resumes() = resumes_;
        add_directive(index, std::move(directive), output);
      }
    }
    resumes_.Clear();
  }
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (const auto first_user = choices_.take_request(index)) {
      proto::Directive directive = build_directive(index, ++last_nonce_);
      directive.set_first_choice_user(to_underlying(*first_user));
      add_directive(index, std::move(directive), output);
    }
    if (members_[index].due_time <= now) {
      poll_member(now, index, inputs, output);
    }
  }
  member_timeout_ = std::ranges::min_element(members_, {}, &MemberState::due_time)->due_time;
}

void RosterMonitor::poll_member(TimePoint now, std::size_t member_index, const Inputs& inputs,
                                std::vector<OutgoingDirective>& output) {
  MemberState& member = members_[member_index];
  if (const WitnessCandidate* candidate =
          inputs.state.get_pool().get_witness_candidates().find_candidate(member.user);
      candidate != nullptr && candidate->key == member.key) {
    member.address = candidate->address;
    member.login_epoch = candidate->login_epoch;
  }
  if (member.notice_source == member.address ||
      now > std::max(member.notice_time, member.report_time) + notice_source_timeout) {
    member.notice_source.reset();
  }
  if (!add_table_directives(now, member_index, inputs, output)) {
    add_directive(member_index, build_directive(member_index, ++last_nonce_), output);
  }
  if (member.unanswered_count == 0) {
    member.unanswered_since = now;
  }
  member.unanswered_count = std::min(member.unanswered_count, unanswered_count_max) + 1;
  member.sent_nonce = last_nonce_;
  member.send_time = now;
  // While takeovers wait for a quorum, a rebooting member's return is noticed within a second.
  const bool is_awaited =
      now < member.unanswered_since + reboot_duration_max && !has_fence_quorum();
  member.due_time =
      now + (member.is_absent() && !is_awaited ? directive_interval : retransmission_interval);
}

bool RosterMonitor::add_table_directives(TimePoint now, std::size_t member_index,
                                         const Inputs& inputs,
                                         std::vector<OutgoingDirective>& output) {
  const MemberState& member = members_[member_index];
  const FloorJournal& journal = inputs.state.get_rosters().get_journal();
  const bool is_stalled =
      !is_signing(member) && now - member.table_progress_time >= inputs.rank * rank_delay;
  // The source of a notice may be forged, so it gets no table.
  loading_members_[member_index] =
      (inputs.rank == 0 || is_stalled || loading_members_[member_index]) && member.is_present() &&
      !member.notice_source && retirement_mark_ == 0 &&
      member.table_position < journal.get_position();
  if (!loading_members_[member_index]) {
    return false;
  }
  UserRange range = get_range(roster_);
  if (auto update = member.table_position ? journal.build_update(range, *member.table_position)
                                          : std::nullopt) {
    // The journal of a large network always has newer floors, which wait for the next interval.
    loading_members_[member_index] = update->position() < journal.get_position();
    proto::Directive directive = build_directive(member_index, ++last_nonce_);
    *directive.mutable_update() = *std::move(update);
    add_directive(member_index, std::move(directive), output);
    return true;
  }
  if (!member.table_position) {
    range.first = std::clamp(UserId{member.next_user}, range.first, range.last);
  }
  std::size_t page_count = 0;
  while (page_count < pages_per_burst && inputs.page_limiter.try_consume(now, page_rate)) {
    ++page_count;
    proto::Directive directive = build_directive(member_index, ++last_nonce_);
    const std::uint64_t last_user =
        (*directive.mutable_page() = build_page(inputs.state, range)).last_user();
    add_directive(member_index, std::move(directive), output);
    if (UserId{last_user} == range.last) {
      break;
    }
    range.first = UserId{last_user + 1};
  }
  return page_count > 0;
}

std::optional<crypto::PublicKey> RosterMonitor::find_reporter_key(
    const proto::WitnessReport& report) const {
  if (report.member_index() >= members_.size() || report.nonce() <= first_nonce_ ||
      report.nonce() > last_nonce_) {
    return std::nullopt;
  }
  return members_[report.member_index()].key;
}

void RosterMonitor::record_table_progress(TimePoint now, MemberState& member,
                                          const proto::WitnessReport& report) {
  const auto position =
      report.has_table_position() ? std::optional(report.table_position()) : std::nullopt;
  const bool has_progress = position != member.table_position ||
                            report.next_user() != member.next_user || member.report_nonce == 0;
  member.table_position = position;
  member.next_user = report.next_user();
  if (has_progress) {
    member.table_progress_time = now;
  }
  if (report.nonce() != member.sent_nonce) {
    return;
  }
  // A member that makes no progress gets the next burst only after a pause.
  const bool is_advancing = member.table_progress_time >= member.send_time;
  if (loading_members_[report.member_index()] || member.report_nonce == 0) {
    member.due_time =
        std::min(member.due_time,
                 member.send_time + (is_advancing ? burst_interval : retransmission_interval));
  }
}

std::vector<UserId> RosterMonitor::handle_report(TimePoint now,
                                                 const proto::WitnessReport& report) {
  MemberState& member = members_[report.member_index()];
  if (report.nonce() > member.report_nonce) {
    if (report.nonce() >= member.sent_nonce && member.unanswered_count > 0 &&
        member.due_time == member.send_time + retransmission_interval) {
      member.due_time = member.send_time + directive_interval;
    }
    member.unanswered_count = 0;
    record_table_progress(now, member, report);
    member.report_nonce = report.nonce();
    member.report_time = now;
    // Version 0.3 would take any lease for a full one.
    member.lease_nonce =
        report.has_short_leases() || !roster_.is_provisional() ? report.lease_nonce() : 0;
    if (member.granted_lease_nonce != member.lease_nonce) {
      member.granted_lease_nonce = 0;
    }
    member.lease_expiry = now + std::min<Duration>(std::chrono::seconds(report.lease_remaining_s()),
                                                   get_lease_lifetime());
    member.has_short_leases = report.has_short_leases();
    member.has_successor = report.has_successor();
    if (retirement_mark_ != 0 && report.retirement_mark() != 0) {
      if (report.retirement_wait_ms() == 0) {
        member.has_retired = true;
        // Version 0.3 may have started this history's handover.
        member.attests_last = !member.has_successor && (report.retirement_mark() == handover_mark ||
                                                        report.retirement_mark() == history_mark_);
        member.had_lease_at_retirement = report.lease_remaining_s() > 0;
      } else {
        member.due_time = std::min(
            member.due_time,
            now + std::max<Duration>(std::chrono::milliseconds(report.retirement_wait_ms()),
                                     burst_interval));
      }
    }
  }
  member_timeout_ = std::min(member_timeout_, member.due_time);
  choices_.handle_report(report);
  return fences_.handle_report(now, report);
}

void RosterMonitor::handle_directive_request(TimePoint now, std::size_t member_index,
                                             const Address& source) {
  MemberState& member = members_[member_index];
  if (member.is_present()) {
    return;
  }
  member.notice_source = source;
  member.notice_time = now;
  member.due_time = std::min(member.due_time, member.send_time + retransmission_interval);
  member_timeout_ = std::min(member_timeout_, member.due_time);
}

std::optional<proto::RosterCommand> RosterMonitor::poll_quorum_command(TimePoint now) {
  if (confirmation_time_ < now - quorum_confirmation_lifetime) {
    confirmation_time_.reset();
  }
  // Without the time of the reports, a replica that has yet to notice an absence would confirm.
  const auto has_answered = [&](const MemberState& member) {
    return member.is_erased || (member.is_present() && member.report_time > query_time_);
  };
  proto::RosterCommand command;
  command.set_position(roster_.position());
  if (query_time_ && count_members(has_answered) >= witness::fence_quorum) {
    query_time_.reset();
    command.set_confirm_quorum(true);
  } else if (!has_fence_quorum() && now >= next_query_time_) {
    next_query_time_ = now + quorum_query_interval;
    command.set_query_quorum(true);
  } else {
    return std::nullopt;
  }
  return command;
}

void RosterMonitor::handle_quorum_query(TimePoint now) {
  next_query_time_ = now + quorum_query_interval;
  if (!has_fence_quorum()) {
    return;
  }
  query_time_ = query_time_.value_or(now);
  for (MemberState& member : members_) {
    if (member.unanswered_count == 0) {
      member.due_time = member_timeout_ = now;
    }
  }
}

void RosterMonitor::handle_quorum_confirmation(TimePoint now) {
  query_time_.reset();
  confirmation_time_ = now;
}

bool RosterMonitor::needs_renewal(TimePoint now, std::uint32_t rank) {
  const auto is_due = [&](const MemberState& member) {
    return is_signing(member) && member.lease_nonce != 0 && member.granted_lease_nonce == 0 &&
           member.lease_expiry < now + get_lease_lifetime() - witness::lease_renewal_interval;
  };
  const auto counts_for_fences = [&](const MemberState& member) {
    return is_signing(member) || member.is_erased;
  };
  const bool has_quorum = count_members(counts_for_fences) >= witness::fence_quorum;
  if (has_quorum) {
    quorum_time_ = now;
  }
  // A restart ends a lease. After a mass restart, the first members to return would otherwise get
  // none before the last, and the roster could sign nothing if the directory failed meanwhile.
  const bool lacks_vouchers =
      roster_.renewal_count() > 0 && now < quorum_time_ + reboot_duration_max &&
      count_vouchers(now) < witness::permit_quorum && count_vouchers(now) < count_signers();
  if (retirement_mark_ != 0 || count_members(is_due) == 0 || !(has_quorum || lacks_vouchers) ||
      fences_.get_oldest_age(now) > fence_age_max) {
    renewal_need_time_.reset();
    return false;
  }
  renewal_need_time_ = renewal_need_time_.value_or(now);
  return now >= std::max(next_renewal_time_, *renewal_need_time_ + rank * rank_delay);
}

proto::LeaseRenewal RosterMonitor::prepare_renewal(TimePoint now) {
  MemberSet upgraded_members;
  MemberSet short_lease_members(roster_.renewal_count() == 0 ? UINT32_MAX
                                                             : roster_.short_lease_members());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    MemberState& member = members_[index];
    member.proposed_lease_nonce = is_signing(member) ? member.lease_nonce : 0;
    upgraded_members[index] = member.has_short_leases;
    if (member.proposed_lease_nonce != 0) {
      short_lease_members[index] = member.has_short_leases;
    }
  }
  next_renewal_time_ = now + renewal_gap_min;
  renewal_proposal_id_ = ++last_nonce_;
  proto::LeaseRenewal renewal;
  renewal.set_renewal_count(roster_.renewal_count());
  renewal.set_proposal_id(renewal_proposal_id_);
  renewal.set_short_lease_members(short_lease_members.to_ulong());
  renewal.set_upgraded_members(upgraded_members.to_ulong());
  return renewal;
}

void RosterMonitor::handle_renewal(TimePoint now, std::uint64_t proposal_id) {
  if (proposal_id != renewal_proposal_id_) {
    return;
  }
  for (MemberState& member : members_) {
    if (member.proposed_lease_nonce != 0) {
      member.granted_lease_nonce = std::exchange(member.proposed_lease_nonce, 0);
      member.due_time = member_timeout_ = now;
    }
  }
}

Duration RosterMonitor::get_remaining_lease(TimePoint now) const {
  std::array<TimePoint, witness::roster_size> expiries{};
  std::ranges::transform(members_, expiries.begin(), [&](const MemberState& member) {
    return is_signing(member) ? std::max(member.lease_expiry, now) : now;
  });
  const auto last = expiries.begin() + witness::voucher_quorum - 1;
  std::ranges::nth_element(expiries, last, std::greater());
  return *last - now;
}

}  // namespace cedarline::directory
