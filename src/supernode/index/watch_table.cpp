#include "supernode/index/watch_table.hpp"

#include <bitset>

#include <absl/container/btree_set.h>

namespace cedarline::presence {

const Record* WatchTable::find_record(UserId user) const {
  const Watch* watch = watches_.find_entry(user);
  return watch == nullptr || absences_.contains(user) ? nullptr : watch->record.get();
}

void WatchTable::erase_record(UserId user) {
  watches_.erase_entry(user);
  absences_.erase(user);
}

bool WatchTable::is_lapsed(UserId user, const Version& version) const {
  const auto absence = absences_.find(user);
  return absence != absences_.end() && absence->second.is_lapsed &&
         watches_.find_entry(user)->record->version >= version;
}

bool WatchTable::update_live_lease(Watch& watch) const {
  const bool is_detached = watch.record->version.is_detached();
  const auto lease = is_detached ? std::nullopt : membership_.find_live_lease(*watch.record);
  watch.live_incarnation = get_incarnation(lease.value_or(Lease{}));
  return is_detached || lease;
}

std::optional<Version> WatchTable::get_held_version(UserId user) const {
  const Watch* watch = watches_.find_entry(user);
  if (watch == nullptr) {
    return client_feed_.has_subscriber(user) ? std::optional(Version{}) : std::nullopt;
  }
  const auto absence = absences_.find(user);
  const bool is_missing = absence != absences_.end() && absence->second.missing_time;
  return is_missing ? Version{} : watch->record->version;
}

bool WatchTable::handle_update(TimePoint now, const Update& update) {
  const std::optional<Version> held_version = get_held_version(update.user);
  if (!held_version || update.record.version < *held_version) {
    return true;
  }
  const Watch* held = watches_.find_entry(update.user);
  const Record* held_record = held != nullptr ? held->record.get() : nullptr;
  const Version visible_version =
      absences_.contains(update.user) ? Version{} : get_version(held_record);
  if (update.is_absence()) {
    if (held != nullptr) {
      Absence& absence = absences_[update.user];
      absence.missing_time = absence.missing_time.value_or(now);
    }
  } else if (is_applicable(update, get_version(held_record))) {
    Watch watch{share_record(record_pool_, apply_update(update, held_record))};
    if (update_live_lease(watch)) {
      absences_.erase(update.user);
    } else {
      absences_[update.user] = {.lease_end_time = now};
    }
    watches_.store_entry(std::move(watch));
  } else {
    return false;
  }
  client_feed_.mark_changed(update.user, visible_version);
  return true;
}

bool WatchTable::check_record(TimePoint now, UserId user) {
  Watch& watch = *watches_.find_entry(user);
  const Version visible_version = get_version(find_record(user));
  const auto previous = absences_.extract(user);
  Absence absence = previous ? previous.mapped() : Absence{};
  if (absence.missing_time && now - *absence.missing_time > missing_record_timeout) {
    // This also discards a forged version, which would hide the user's true records.
    watches_.erase_entry(user);
    return true;
  }
  // A short poll cycle leaves part of the presence bound unused. A third of that part goes to
  // clients that have lost every supernode, and are attaching again.
  const Duration lapse_delay = (poll_cycle_max - get_poll_cycle(membership_.get_depth())) / 3;
  absence.lease_end_time =
      update_live_lease(watch) ? std::nullopt : std::optional(absence.lease_end_time.value_or(now));
  const bool was_lapsed = std::exchange(
      absence.is_lapsed, absence.lease_end_time && now - *absence.lease_end_time >= lapse_delay);
  if (absence.lease_end_time || absence.missing_time) {
    absences_[user] = absence;
  }
  if (was_lapsed != absence.is_lapsed || visible_version != get_version(find_record(user))) {
    client_feed_.mark_changed(user, visible_version);
  }
  return false;
}

std::vector<UserId> WatchTable::check_records(TimePoint now, std::span<const Lease> ended_leases) {
  absl::btree_set<UserId> users;
  for (const auto& [user, absence] : absences_) {
    users.insert(user);
  }
  if (!ended_leases.empty()) {
    std::bitset<UINT16_MAX + 1> has_ended;
    for (const Lease lease : ended_leases) {
      has_ended.set(get_incarnation(lease));
    }
    watches_.visit_entries({}, [&](const Watch& watch) {
      if (has_ended[watch.live_incarnation]) {
        users.insert(watch.record->get_user());
      }
      return true;
    });
  }
  std::vector<UserId> reset_users;
  for (const UserId user : users) {
    if (check_record(now, user)) {
      reset_users.push_back(user);
    }
  }
  return reset_users;
}

}  // namespace cedarline::presence
