#include "witness/floor_table.hpp"

#include "base/epoch.hpp"

namespace cedarline::witness {
namespace {

std::uint32_t get_key_prefix(const crypto::TicketClaims& claims) {
  return wire::Reader(claims.signing_key).read<std::uint32_t>();
}

template <typename Value>
void append_entry(std::string& field, const std::pair<const UserId, Value>& entry) {
  field += as_string_view(wire::Writer().write(entry.first, entry.second).get_view());
}

template <typename Value>
bool visit_entries(std::string_view field, const auto& visitor) {
  wire::Reader reader(as_byte_view(field));
  while (reader.get_remaining_size() >= sizeof(UserId) + sizeof(Value)) {
    const auto user = reader.read<UserId>();
    visitor(user, reader.read<Value>());
  }
  return reader.is_complete();
}

}  // namespace

bool FloorTable::raise_floor(const directory::Floor& floor) {
  if (directory::is_change_of_login(floor.invisibility_version, floor.login_epoch)) {
    raise_invisibility_version(floor.user, floor.invisibility_version);
  }
  if (const auto choice = unstored_choices_.find(floor.user);
      choice != unstored_choices_.end() &&
      choice->second <=
          std::max(floor.invisibility_version,
                   directory::make_invisibility_version(make_epoch(floor.login_epoch), 0))) {
    unstored_choices_.erase(choice);
  }
  if (floor.installation_tag != 0 || floor.list_version != 0) {
    raise_detail(floor.user, {floor.installation_tag != 0 ? floor.login_epoch : 0,
                              floor.installation_tag, floor.list_version});
  }
  return raise_login_epoch(floor.user, floor.login_epoch);
}

void FloorTable::raise_detail(UserId user, const Detail& detail) {
  Detail& current = details_[user];
  Detail merged = detail.login_epoch > current.login_epoch ? detail : current;
  merged.list_version = std::max(detail.list_version, current.list_version);
  if (std::exchange(current, merged) != merged) {
    mark_changed(user);
  }
}

bool FloorTable::raise_login_epoch(UserId user, std::uint32_t login_epoch) {
  std::uint32_t& floor = floors_[user];
  if (login_epoch <= floor) {
    return false;
  }
  floor = login_epoch;
  mark_changed(user);
  return true;
}

bool FloorTable::is_current(const link::SessionId& session) const {
  const auto entry = floors_.find(session.user);
  const std::uint32_t floor = entry == floors_.end() ? 0 : entry->second;
  const std::uint32_t login_epoch = get_login_epoch(session.epoch);
  // A login of an earlier history that exceeds the floor is one that `restore` has lost.
  const bool passes_floor = login_epoch > history_ ? login_epoch >= floor : login_epoch == floor;
  const auto process = processes_.find(session.user);
  return passes_floor && (process == processes_.end() || session.epoch >= process->second.epoch);
}

// Only the directory can tell whether `restore` has lost a login of an earlier history.
bool FloorTable::is_taken_over(const link::SessionId& session,
                               std::uint32_t installation_tag) const {
  const auto detail = details_.find(session.user);
  const std::uint32_t login_epoch = get_login_epoch(session.epoch);
  return detail != details_.end() && installation_tag != 0 && login_epoch > history_ &&
         detail->second.login_epoch > login_epoch &&
         detail->second.installation_tag != installation_tag;
}

bool FloorTable::is_list_outdated(const link::SessionId& session,
                                  std::uint32_t list_version) const {
  if (const auto detail = details_.find(session.user);
      detail != details_.end() && detail->second.list_version > list_version) {
    return true;
  }
  return find_confirmed_list_version(session) > list_version;
}

std::uint32_t FloorTable::find_confirmed_list_version(const link::SessionId& session) const {
  const auto process = processes_.find(session.user);
  return process != processes_.end() &&
                 get_login_epoch(process->second.epoch) == get_login_epoch(session.epoch)
             ? process->second.list_version
             : 0;
}

bool FloorTable::is_presence_outdated(const link::SessionId& session,
                                      directory::InvisibilityVersion version) const {
  const auto entry = invisibility_versions_.find(session.user);
  return entry != invisibility_versions_.end() && entry->second > version &&
         directory::is_change_of_login(entry->second, get_login_epoch(session.epoch));
}

bool FloorTable::raise_invisibility_version(UserId user, directory::InvisibilityVersion version) {
  if (version == directory::InvisibilityVersion{} || version <= invisibility_versions_[user]) {
    return false;
  }
  invisibility_versions_[user] = version;
  unstored_choices_.erase(user);
  mark_changed(user);
  return true;
}

bool FloorTable::add_unstored_choice(UserId user, directory::InvisibilityVersion version) {
  const auto latest = invisibility_versions_.find(user);
  if (latest == invisibility_versions_.end() || latest->second != version ||
      !unstored_choices_.emplace(user, version).second) {
    return false;
  }
  mark_changed(user);
  return true;
}

bool FloorTable::has_other_process(const crypto::TicketClaims& claims) const {
  const auto process = processes_.find(claims.user);
  return process != processes_.end() && process->second.epoch == claims.epoch &&
         process->second.key_prefix != 0 && process->second.key_prefix != get_key_prefix(claims);
}

bool FloorTable::record_process(const crypto::TicketClaims& claims, std::uint32_t list_version) {
  list_version = std::max(list_version, find_confirmed_list_version({claims.user, claims.epoch}));
  return raise_process(claims.user, {claims.epoch, list_version, get_key_prefix(claims)});
}

bool FloorTable::record_resume(const link::SessionId& session) {
  return raise_process(session.user, {session.epoch, find_confirmed_list_version(session)});
}

bool FloorTable::raise_process(UserId user, const ProcessRecord& record) {
  ProcessRecord& current = processes_[user];
  if (record <= current) {
    return false;
  }
  current = record;
  mark_changed(user);
  return true;
}

void FloorTable::mark_changed(UserId user) {
  if (changed_users_.size() < changed_users_max) {
    changed_users_.insert(user);
  } else {
    needs_snapshot_ = true;
  }
}

void FloorTable::clear_changes() {
  changed_users_.clear();
  written_change_count_ = 0;
  needs_snapshot_ = false;
}

void FloorTable::erase_users(const std::function<bool(UserId)>& predicate) {
  const auto matches = [&](const auto& entry) { return predicate(entry.first); };
  const std::size_t erased_count =
      absl::erase_if(floors_, matches) + absl::erase_if(details_, matches) +
      absl::erase_if(processes_, matches) + absl::erase_if(invisibility_versions_, matches);
  absl::erase_if(unstored_choices_, matches);
  needs_snapshot_ |= erased_count > 0;
}

void FloorTable::write_changes(proto::StoredState& record) {
  written_change_count_ += changed_users_.size();
  needs_snapshot_ |=
      written_change_count_ > std::max(changed_users_max, floors_.size() + processes_.size());
  for (const UserId user : changed_users_) {
    if (const auto entry = floors_.find(user); entry != floors_.end()) {
      append_entry(*record.mutable_floors(), *entry);
    }
    if (const auto entry = details_.find(user); entry != details_.end()) {
      append_entry(*record.mutable_details(), *entry);
    }
    if (const auto entry = processes_.find(user); entry != processes_.end()) {
      append_entry(*record.mutable_processes(), *entry);
    }
    if (const auto entry = invisibility_versions_.find(user);
        entry != invisibility_versions_.end()) {
      append_entry(*record.mutable_invisibility_versions(), *entry);
    }
    if (const auto entry = unstored_choices_.find(user); entry != unstored_choices_.end()) {
      append_entry(*record.mutable_unstored_choices(), *entry);
    }
  }
}

void FloorTable::write_snapshot(proto::StoredState& record) {
  record.mutable_floors()->reserve(floors_.size() * (sizeof(UserId) + sizeof(std::uint32_t)));
  for (const auto& entry : floors_) {
    append_entry(*record.mutable_floors(), entry);
  }
  for (const auto& entry : details_) {
    append_entry(*record.mutable_details(), entry);
  }
  for (const auto& entry : processes_) {
    append_entry(*record.mutable_processes(), entry);
  }
  for (const auto& entry : invisibility_versions_) {
    append_entry(*record.mutable_invisibility_versions(), entry);
  }
  for (const auto& entry : unstored_choices_) {
    append_entry(*record.mutable_unstored_choices(), entry);
  }
  clear_changes();
}

bool FloorTable::merge_record(const proto::StoredState& record, bool is_snapshot) {
  if (record.table_history() != history_) {
    *this = FloorTable(record.table_history());
  }
  const bool is_valid =
      visit_entries<std::uint32_t>(record.floors(),
                                   std::bind_front(&FloorTable::raise_login_epoch, this)) &&
      visit_entries<Detail>(record.details(), std::bind_front(&FloorTable::raise_detail, this)) &&
      visit_entries<ProcessRecord>(record.processes(),
                                   std::bind_front(&FloorTable::raise_process, this)) &&
      visit_entries<directory::InvisibilityVersion>(
          record.invisibility_versions(),
          std::bind_front(&FloorTable::raise_invisibility_version, this)) &&
      visit_entries<directory::InvisibilityVersion>(
          record.unstored_choices(), std::bind_front(&FloorTable::add_unstored_choice, this));
  if (is_snapshot) {
    clear_changes();
  }
  return is_valid;
}

}  // namespace cedarline::witness
