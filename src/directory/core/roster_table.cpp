#include "directory/core/roster_table.hpp"

#include <set>

#include "directory/core/store_format.hpp"
#include "protocol/witness/constants.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

/// Rosters are stored under their positions, which start at 1.
constexpr std::uint64_t summary_number = 0;

template <typename Message>
Message parse_record(ByteView value) {
  auto record =
      wire::parse_message<Message>(open_versioned_value(value, "a roster").read_remaining());
  check_stored_value(record.has_value(), "a roster");
  return *std::move(record);
}

template <typename Roster>
bool is_well_formed(const Roster& roster) {
  std::set<std::string_view> keys;
  for (const proto::RosterMember& member : roster.members()) {
    if (member.key().size() != sizeof(crypto::PublicKey) || !keys.insert(member.key()).second) {
      return false;
    }
  }
  return keys.size() == witness::roster_size &&
         roster.range().first_user() <= roster.range().last_user();
}

}  // namespace

RosterTable::RosterTable(KeyValueStore& store, std::uint32_t history_number)
    : store_(store), history_number_(history_number), journal_(store) {
  store.scan_prefix(
      std::array{to_underlying(KeyPrefix::roster)}, [this](ByteView key, ByteView value) {
        if (const std::uint64_t number = get_key_number(key); number == summary_number) {
          summary_ = parse_record<proto::RosterSummary>(value);
        } else {
          rosters_[number] = parse_record<proto::LiveRoster>(value);
        }
      });
  store.scan_prefix(std::array{to_underlying(KeyPrefix::fence)}, [this](ByteView key,
                                                                        ByteView value) {
    wire::Reader reader = open_versioned_value(value, "a fence");
    fences_[UserId{get_key_number(key)}] = {
        reader.read<std::uint32_t>(), reader.read<std::uint64_t>(), reader.read<std::uint32_t>()};
    check_stored_value(reader.is_complete(), "a fence");
  });
  update_unsettled_ranges();
}

void RosterTable::store_record(std::uint64_t number, const google::protobuf::MessageLite& record) {
  Bytes value{format_version};
  append_elements(value, wire::serialize_message(record));
  store_.put_value(encode_store_key(KeyPrefix::roster, number), value);
  events_.has_roster_change = true;
}

void RosterTable::update_unsettled_ranges() {
  std::vector<UserRange> settled_ranges;
  if (summary_.last_roster_position() == 0) {
    settled_ranges.emplace_back();
  } else if (summary_.settled_history_number() == history_number_) {
    std::ranges::transform(summary_.settled_ranges(), std::back_inserter(settled_ranges),
                           decode_range);
  }
  unsettled_ranges_ = subtract_ranges({}, std::move(settled_ranges));
}

bool RosterTable::is_settled(const UserRange& range) const {
  return std::ranges::none_of(unsettled_ranges_, std::bind_front(have_overlap, range));
}

const Fence* RosterTable::find_fence(UserId user) const {
  const auto match = fences_.find(user);
  return match == fences_.end() ? nullptr : &match->second;
}

std::vector<const proto::LiveRoster*> RosterTable::list_covering_rosters(
    UserId user, std::uint64_t position) const {
  std::vector<const proto::LiveRoster*> covering;
  for (const auto& [roster_position, roster] : rosters_) {
    if (roster_position < position && is_current(roster) && get_range(roster).contains(user)) {
      covering.push_back(&roster);
    }
  }
  return covering;
}

std::vector<const proto::LiveRoster*> RosterTable::list_predecessors(
    const proto::LiveRoster& roster) const {
  std::vector<const proto::LiveRoster*> predecessors;
  for (const auto& [position, other] : rosters_) {
    if (position < roster.position() && have_overlap(get_range(other), get_range(roster))) {
      predecessors.push_back(&other);
    }
  }
  return predecessors;
}

bool RosterTable::is_fence_needed(UserId user, std::uint64_t position) const {
  return !is_settled(user) || !list_covering_rosters(user, position).empty();
}

void RosterTable::add_detail(const Floor& floor) {
  if (summary_.last_roster_position() != 0) {
    journal_.add_floor(floor);
  }
}

void RosterTable::start_fence(const Floor& floor, bool is_first_login) {
  const UserId user = floor.user;
  // A first login replaces nothing, unless a lost part of the log has issued a certificate.
  if (summary_.last_roster_position() == 0 || (is_first_login && is_settled(user))) {
    return;
  }
  const Fence fence{floor.login_epoch, journal_.add_floor(floor), floor.installation_tag};
  if (is_fence_needed(user, fence.position)) {
    fences_[user] = fence;
    wire::Writer value;
    store_.put_value(
        encode_store_key(KeyPrefix::fence, to_underlying(user)),
        value.write(format_version, fence.login_epoch, fence.position, fence.installation_tag)
            .get_view());
    events_.fence_users.push_back(user);
  }
}

void RosterTable::erase_fence(UserId user) {
  fences_.erase(user);
  store_.erase_value(encode_store_key(KeyPrefix::fence, to_underlying(user)));
  events_.fence_users.push_back(user);
}

void RosterTable::erase_unneeded_fences(const UserRange& range) {
  std::vector<UserId> users;
  for (auto fence = fences_.lower_bound(range.first);
       fence != fences_.end() && range.contains(fence->first); ++fence) {
    if (!is_fence_needed(fence->first, fence->second.position)) {
      users.push_back(fence->first);
    }
  }
  std::ranges::for_each(users, std::bind_front(&RosterTable::erase_fence, this));
}

bool RosterTable::apply_command(const proto::RosterCommand& command) {
  if (command.history_number() != history_number_) {
    return false;
  }
  if (command.has_create_roster()) {
    return create_roster(command.create_roster());
  }
  if (command.has_end_fence()) {
    const UserId user{command.end_fence().user()};
    const Fence* fence = find_fence(user);
    const bool is_ended =
        fence != nullptr && fence->position == command.position() && is_settled(user);
    if (is_ended) {
      erase_fence(user);
    }
    return is_ended;
  }
  if (command.has_end_history_wait() && !unsettled_ranges_.empty()) {
    settle_range({});
    return true;
  }
  if ((command.has_start_history_wait() || command.has_start_short_history_wait()) &&
      summary_.last_roster_position() == 0) {
    summary_.set_has_only_provisional_rosters(command.has_start_short_history_wait());
    add_position();
    update_unsettled_ranges();
    return true;
  }
  if (command.has_start_history_wait() && has_only_provisional_rosters()) {
    summary_.clear_has_only_provisional_rosters();
    store_record(summary_number, summary_);
    return true;
  }
  if (command.has_adopt_rosters() && is_news(command.adopt_rosters())) {
    adopt_rosters(command.adopt_rosters());
    return true;
  }
  const auto match = rosters_.find(command.position());
  return match != rosters_.end() && apply_roster_command(match->second, command);
}

std::uint64_t RosterTable::add_position() {
  summary_.set_last_roster_position(journal_.add_roster());
  store_record(summary_number, summary_);
  return summary_.last_roster_position();
}

bool RosterTable::is_news(const proto::RosterAdoption& adoption) const {
  const auto is_valid = [this](const proto::LiveRoster& roster) {
    return roster.history_number() < history_number_ && is_well_formed(roster);
  };
  if (adoption.rosters().empty() || !std::ranges::all_of(adoption.rosters(), is_valid)) {
    return false;
  }
  const proto::LiveRoster& latest = *adoption.rosters().rbegin();
  return subtract_ranges(get_range(latest), unsettled_ranges_).empty() &&
         std::ranges::none_of(rosters_, [&](const auto& entry) {
           return have_overlap(get_range(entry.second), get_range(latest)) &&
                  get_roster_id(entry.second) >= get_roster_id(latest);
         });
}

// An earlier roster of the range that the adoption lacks had ended when the record was written.
void RosterTable::adopt_rosters(const proto::RosterAdoption& adoption) {
  std::map<witness::RosterId, proto::LiveRoster> missing_rosters;
  for (const proto::LiveRoster& roster : adoption.rosters()) {
    missing_rosters[get_roster_id(roster)] = roster;
  }
  std::vector<std::uint64_t> ended_positions;
  for (const auto& [position, roster] : rosters_) {
    if (missing_rosters.erase(get_roster_id(roster)) == 0 &&
        have_overlap(get_range(roster), get_range(*adoption.rosters().rbegin()))) {
      ended_positions.push_back(position);
    }
  }
  std::ranges::for_each(ended_positions, std::bind_front(&RosterTable::erase_roster, this));
  for (auto& [id, roster] : missing_rosters) {
    roster.set_original_position(id.position);
    roster.set_position(add_position());
    store_record(roster.position(), rosters_[roster.position()] = roster);
  }
}

bool RosterTable::create_roster(const proto::RosterCreation& creation) {
  if (creation.last_roster_position() != summary_.last_roster_position() ||
      !is_well_formed(creation) || !is_settled(decode_range(creation.range()))) {
    return false;
  }
  summary_.set_has_only_provisional_rosters(
      creation.is_provisional() &&
      (summary_.last_roster_position() == 0 || has_only_provisional_rosters()));
  if (summary_.last_roster_position() == 0) {
    summary_.set_settled_history_number(history_number_);
    *summary_.add_settled_ranges() = encode_range({});
  }
  const std::uint64_t position = add_position();
  proto::LiveRoster& roster = rosters_[position];
  roster.set_history_number(history_number_);
  roster.set_position(position);
  *roster.mutable_range() = creation.range();
  *roster.mutable_members() = creation.members();
  roster.set_is_provisional(creation.is_provisional());
  store_record(position, roster);
  return true;
}

bool RosterTable::apply_roster_command(proto::LiveRoster& roster,
                                       const proto::RosterCommand& command) {
  const bool is_renewable = is_current(roster) && !roster.is_retiring();
  // A replica may have proposed end_roster before settle_last_roster took effect.
  const bool is_proven_last = !is_current(roster) && is_settled(get_range(roster));
  if (is_proven_last && command.has_end_roster() && !roster.is_succession_known()) {
    return false;
  }
  if (command.has_renew_lease() && is_renewable &&
      command.renew_lease().renewal_count() == roster.renewal_count()) {
    renew_lease(roster, command.renew_lease());
  } else if ((command.has_start_retirement() && is_renewable) ||
             (command.has_abandon_roster() && is_current(roster))) {
    roster.set_is_retiring(true);
    roster.set_is_abandoned(command.has_abandon_roster());
    store_record(roster.position(), roster);
  } else if (command.has_end_roster() ||
             (command.has_expire_roster() && (is_current(roster) || is_proven_last) &&
              command.expire_roster() == roster.renewal_count())) {
    erase_roster(roster.position());
  } else if (command.has_erase_member() && command.erase_member() < witness::roster_size) {
    roster.set_erased_members(roster.erased_members() | (1U << command.erase_member()));
    store_record(roster.position(), roster);
  } else if (command.has_end_last_roster() && !is_current(roster) &&
             list_predecessors(roster).empty()) {
    settle_range(get_range(roster));
  } else if (command.has_settle_last_roster() && !is_current(roster) && !is_proven_last &&
             list_predecessors(roster).empty()) {
    settle_range(get_range(roster), roster.position());
  } else if (command.has_query_quorum()) {
    events_.quorum_queries.push_back(roster.position());
  } else if (command.has_confirm_quorum()) {
    events_.quorum_confirmations.push_back(roster.position());
  } else {
    return false;
  }
  return true;
}

void RosterTable::renew_lease(proto::LiveRoster& roster, const proto::LeaseRenewal& renewal) {
  for (const proto::LiveRoster* predecessor : list_predecessors(roster)) {
    if (!predecessor->is_succession_known()) {
      proto::LiveRoster& stored = rosters_.at(predecessor->position());
      stored.set_is_succession_known(true);
      store_record(stored.position(), stored);
    }
  }
  roster.set_renewal_count(roster.renewal_count() + 1);
  roster.set_short_lease_members(renewal.short_lease_members());
  roster.set_upgraded_members(roster.upgraded_members() | renewal.upgraded_members());
  store_record(roster.position(), roster);
  events_.renewals.push_back({roster.position(), renewal.proposal_id()});
}

void RosterTable::erase_roster(std::uint64_t position) {
  const UserRange range = get_range(rosters_.extract(position).mapped());
  store_.erase_value(encode_store_key(KeyPrefix::roster, position));
  events_.has_roster_change = true;
  erase_unneeded_fences(range);
}

// A roster of an earlier history that overlaps `range` is the last one, or a successor of it that
// has never had a lease, unless the whole wait is over.
void RosterTable::settle_range(const UserRange& range, std::uint64_t kept_position) {
  if (summary_.settled_history_number() != history_number_) {
    summary_.set_settled_history_number(history_number_);
    summary_.clear_settled_ranges();
  }
  *summary_.add_settled_ranges() = encode_range(range);
  store_record(summary_number, summary_);
  update_unsettled_ranges();
  std::vector<std::uint64_t> positions;
  for (const auto& [position, roster] : rosters_) {
    if (!is_current(roster) && position != kept_position &&
        have_overlap(get_range(roster), range)) {
      positions.push_back(position);
    }
  }
  std::ranges::for_each(positions, std::bind_front(&RosterTable::erase_roster, this));
  erase_unneeded_fences(range);
}

}  // namespace cedarline::directory
