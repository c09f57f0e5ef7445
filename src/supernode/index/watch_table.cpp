#include "supernode/index/watch_table.hpp"

namespace cedarline::presence {

const Record* WatchTable::get_visible_record(const Mirror* mirror) {
  return mirror != nullptr && !mirror->lease_end_time && !mirror->absence_time ? &mirror->record
                                                                               : nullptr;
}

const Record* WatchTable::find_record(UserId user) const {
  const auto entry = watches_.find(user);
  return entry == watches_.end() ? nullptr : get_visible_record(entry->second.get());
}

bool WatchTable::is_lapsed(UserId user, const Version& version) const {
  const auto entry = watches_.find(user);
  return entry != watches_.end() && entry->second && entry->second->is_lapsed &&
         entry->second->record.version >= version;
}

bool WatchTable::has_ended_leases(const Record& record) const {
  return !record.version.is_detached() && !membership_.has_live_lease(record);
}

std::optional<Version> WatchTable::get_held_version(UserId user) const {
  const auto entry = watches_.find(user);
  if (entry == watches_.end()) {
    return std::nullopt;
  }
  const Mirror* mirror = entry->second.get();
  return mirror != nullptr && !mirror->absence_time ? mirror->record.version : Version{};
}

bool WatchTable::handle_update(TimePoint now, const Update& update) {
  const auto entry = watches_.find(update.user);
  if (entry == watches_.end()) {
    return true;
  }
  std::unique_ptr<Mirror>& mirror = entry->second;
  const Record* held = mirror ? &mirror->record : nullptr;
  const Version visible_version = get_version(get_visible_record(mirror.get()));
  if (update.record.version < get_held_version(update.user)) {
    return true;
  }
  if (update.is_absence()) {
    if (mirror && !mirror->absence_time) {
      mirror->absence_time = now;
    }
  } else if (is_applicable(update, get_version(held))) {
    const Record record = apply_update(update, held);
    mirror = std::make_unique<Mirror>(Mirror{.record = record});
    if (has_ended_leases(record)) {
      mirror->lease_end_time = now;
    }
  } else {
    return false;
  }
  client_feed_.mark_changed(update.user, visible_version);
  return true;
}

std::vector<UserId> WatchTable::check_records(TimePoint now) {
  // A short poll cycle leaves part of the presence bound unused. A third of that part goes to
  // clients that have lost every supernode, and are attaching again.
  const Duration lapse_delay = (poll_cycle_max - get_poll_cycle(membership_.get_depth())) / 3;
  std::vector<UserId> reset_users;
  for (auto& [user, mirror] : watches_) {
    if (!mirror) {
      continue;
    }
    if (mirror->absence_time && now - *mirror->absence_time > missing_record_timeout) {
      // This also discards a forged version, which would hide the user's true records.
      mirror.reset();
      reset_users.push_back(user);
      continue;
    }
    const Version visible_version = get_version(get_visible_record(mirror.get()));
    mirror->lease_end_time = has_ended_leases(mirror->record)
                                 ? std::optional(mirror->lease_end_time.value_or(now))
                                 : std::nullopt;
    const bool is_lapsed = mirror->lease_end_time && now - *mirror->lease_end_time >= lapse_delay;
    if (std::exchange(mirror->is_lapsed, is_lapsed) != is_lapsed ||
        visible_version != get_version(get_visible_record(mirror.get()))) {
      client_feed_.mark_changed(user, visible_version);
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
    return true;
  });
  return erased_users;
}

}  // namespace cedarline::presence
