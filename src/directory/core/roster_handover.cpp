#include "directory/core/roster_handover.hpp"

#include <ranges>

namespace cedarline::directory {
namespace {

/// About 25 kB of the log in each second.
constexpr std::size_t adoptions_per_call_max = 16;

}  // namespace

bool has_proof_of_last_roster(const RosterMonitor& monitor) {
  return monitor.count_members(&MemberState::attests_last) >= witness::fence_quorum &&
         monitor.count_members([](const MemberState& member) {
           return member.attests_last && member.had_lease_at_retirement;
         }) >= witness::voucher_quorum;
}

std::optional<proto::RosterCommand> find_handover_command(TimePoint now,
                                                          const ReplicatedState& state,
                                                          const RosterMonitor& monitor) {
  const RosterTable& table = state.get_rosters();
  proto::RosterCommand command;
  // Until the proven roster knows of a successor, a further history could prove it again.
  if (table.is_settled(get_range(monitor.get_roster()))) {
    if (monitor.get_roster().is_succession_known()) {
      command.set_end_roster(true);
    } else if (monitor.get_age(now) >= witness::lease_wait) {
      command.set_expire_roster(monitor.get_roster().renewal_count());
    } else {
      return std::nullopt;
    }
    return command;
  }
  const std::size_t retired_count = monitor.count_members(&MemberState::has_retired);
  const std::size_t attesting_count = monitor.count_members(&MemberState::attests_last);
  if (has_proof_of_last_roster(monitor)) {
    command.set_settle_last_roster(true);
    return table.list_predecessors(monitor.get_roster()).empty() ? std::optional(command)
                                                                 : std::nullopt;
  }
  const auto has_stopped = [](const MemberState& member) {
    return member.has_retired || member.is_erased;
  };
  // No earlier history has renewed a lease since this one's wait began.
  const bool are_short_leases_over = state.get_lease_timers().get_short_history_wait(now) == 0s;
  const bool has_ended = monitor.count_members(has_stopped) >= witness::fence_quorum ||
                         (are_short_leases_over && monitor.has_late_quorum(has_stopped));
  // It stays while the proof may yet come from other members.
  if ((has_ended && retired_count - attesting_count > witness::faulty_members_max) ||
      (are_short_leases_over && monitor.get_roster().is_provisional())) {
    command.set_end_roster(true);
    return command;
  }
  return std::nullopt;
}

std::optional<proto::RosterRecord> build_roster_record(const RosterTable& table) {
  if (table.get_last_roster_position() == 0 || !table.get_unsettled_ranges().empty()) {
    return std::nullopt;
  }
  proto::RosterRecord record;
  record.set_history_number(table.get_history_number());
  record.set_has_only_provisional_rosters(table.has_only_provisional_rosters());
  for (const proto::LiveRoster& roster : table.get_rosters() | std::views::values) {
    *record.add_rosters() = roster;
  }
  return record;
}

RecordAdoption::RecordAdoption(const RosterTable& table, std::optional<proto::RosterRecord> record)
    : table_(table) {
  if (!record || record->history_number() >= table.get_history_number()) {
    return;
  }
  has_earlier_record_ = true;
  has_only_provisional_rosters_ = record->has_only_provisional_rosters();
  are_leases_over_ = record->waived_history_number() == table.get_history_number();
  const auto& rosters = record->rosters();
  for (auto latest = rosters.begin(); latest != rosters.end(); ++latest) {
    const auto overlaps = [&](const proto::LiveRoster& other) {
      return have_overlap(get_range(other), get_range(*latest));
    };
    if (std::none_of(latest + 1, rosters.end(), overlaps)) {
      proto::RosterAdoption& adoption = adoptions_.emplace_back();
      std::copy_if(rosters.begin(), latest + 1,
                   google::protobuf::RepeatedFieldBackInserter(adoption.mutable_rosters()),
                   overlaps);
    }
  }
}

bool RecordAdoption::is_history_wait_missing() const {
  return has_earlier_record_ && !are_leases_over_ &&
         (table_.get_last_roster_position() == 0 ||
          (table_.has_only_provisional_rosters() && !has_only_provisional_rosters_));
}

std::vector<proto::RosterCommand> RecordAdoption::list_commands() {
  std::vector<proto::RosterCommand> commands;
  if (are_leases_over_) {
    if (!table_.get_unsettled_ranges().empty()) {
      commands.emplace_back().set_end_history_wait(true);
    }
  } else if (is_history_wait_missing() && has_only_provisional_rosters_) {
    commands.emplace_back().set_start_short_history_wait(true);
  } else if (is_history_wait_missing()) {
    commands.emplace_back().set_start_history_wait(true);
  } else {
    std::erase_if(adoptions_, [this](const auto& adoption) { return !table_.is_news(adoption); });
    for (const auto& adoption : adoptions_ | std::views::take(adoptions_per_call_max)) {
      *commands.emplace_back().mutable_adopt_rosters() = adoption;
    }
  }
  return commands;
}

}  // namespace cedarline::directory
