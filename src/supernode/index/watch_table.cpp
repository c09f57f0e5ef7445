#include "supernode/index/watch_table.hpp"

namespace cedarline::presence {

const Record* WatchTable::find_record(UserId user) const {
  const auto entry = watches_.find(user);
  return entry == watches_.end() || absences_.contains(user) ? nullptr : entry->second.record.get();
}

std::vector<UserId> WatchTable::list_watched(Group group) const {
  std::vector<UserId> users;
  for (auto entry = watches_.lower_bound(UserId{group.get_first()});
       entry != watches_.end() && group.contains(get_position(entry->first)); ++entry) {
    users.push_back(entry->first);
  }
  return users;
}

bool WatchTable::is_lapsed(UserId user, const Version& version) const {
  const auto absence = absences_.find(user);
  return absence != absences_.end() && absence->second.is_lapsed &&
         watches_.at(user).record->version >= version;
}

bool WatchTable::update_live_lease(Watch& watch) const {
  const bool is_detached = watch.record->version.is_detached();
  const auto lease = is_detached ? std::nullopt : membership_.find_live_lease(*watch.record);
  watch.live_lease = lease.value_or(Lease{});
  return is_detached || lease;
}

std::optional<Version> WatchTable::get_held_version(UserId user) const {
  const auto entry = watches_.find(user);
  if (entry == watches_.end()) {
    return std::nullopt;
  }
  const auto absence = absences_.find(user);
  const bool is_missing = absence != absences_.end() && absence->second.missing_time;
  return is_missing ? Version{} : get_version(entry->second.record.get());
}

bool WatchTable::handle_update(TimePoint now, const Update& update) {
  const auto entry = watches_.find(update.user);
  if (entry == watches_.end() || update.record.version < get_held_version(update.user)) {
    return true;
  }
  Watch& watch = entry->second;
  const Version visible_version = get_version(find_record(update.user));
  if (update.is_absence()) {
    if (watch.record) {
      Absence& absence = absences_[update.user];
      absence.missing_time = absence.missing_time.value_or(now);
    }
  } else if (is_applicable(update, get_version(watch.record.get()))) {
    watch.record = share_record(record_pool_, apply_update(update, watch.record.get()));
    if (update_live_lease(watch)) {
      absences_.erase(update.user);
    } else {
      absences_[update.user] = {.lease_end_time = now};
    }
  } else {
    return false;
  }
  client_feed_.mark_changed(update.user, visible_version);
  return true;
}

bool WatchTable::check_record(TimePoint now, UserId user) {
  Watch& watch = watches_.at(user);
  const Version visible_version = get_version(find_record(user));
  const auto previous = absences_.extract(user);
  Absence absence = previous ? previous.mapped() : Absence{};
  if (absence.missing_time && now - *absence.missing_time > missing_record_timeout) {
    // This also discards a forged version, which would hide the user's true records.
    watch = {};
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

std::vector<UserId> WatchTable::check_records(TimePoint now, const LeaseSet& ended_leases) {
  absl::btree_set<UserId> users;
  for (const auto& [user, absence] : absences_) {
    users.insert(user);
  }
  if (!ended_leases.empty()) {
    for (const auto& [user, watch] : watches_) {
      if (watch.record && ended_leases.contains(watch.live_lease)) {
        users.insert(user);
      }
    }
  }
  std::vector<UserId> reset_users;
  for (const UserId user : users) {
    if (check_record(now, user)) {
      reset_users.push_back(user);
    }
  }
  return reset_users;
}

std::vector<UserId> WatchTable::erase_unwatched() {
  std::vector<UserId> erased_users;
  absl::erase_if(watches_, [&](const auto& entry) {
    if (client_feed_.has_subscriber(entry.first)) {
      return false;
    }
    erased_users.push_back(entry.first);
    absences_.erase(entry.first);
    return true;
  });
  return erased_users;
}

}  // namespace cedarline::presence
