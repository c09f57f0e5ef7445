#include "supernode/index/watch_table.hpp"

namespace cedarline::presence {
namespace {

/// The member lacks the record. Clients still see it, so that its server can publish it again.
bool is_missing(const RecordEntry& entry) { return entry.unused_count > 0 && !entry.is_hidden; }

Version get_subscribed_version(const RecordEntry* entry) {
  return entry == nullptr || is_missing(*entry) ? Version{} : entry->get_state();
}

}  // namespace

void WatchTable::erase_user(UserId user) {
  records_.erase_entry(user);
  awaited_users_.erase(user);
}

void WatchTable::confirm_user(UserId user) {
  if (awaited_users_.erase(user) > 0) {
    client_feed_.mark_changed(user, {}, {});
  }
}

void WatchTable::confirm_range(Range range) {
  for (const UserId user : std::vector(awaited_users_.lower_bound(UserId{range.first}),
                                       awaited_users_.upper_bound(UserId{range.last}))) {
    confirm_user(user);
  }
}

std::optional<Version> WatchTable::get_held_version(UserId user) const {
  return client_feed_.has_subscriber(user)
             ? std::optional(get_subscribed_version(records_.find_entry(user)))
             : std::nullopt;
}

Digest WatchTable::compute_range_digest(Range range) const {
  Digest digest = 0;
  const std::vector<UserId> users = client_feed_.list_users(range);
  for (const UserId user : users) {
    digest ^= compute_digest(user);
  }
  records_.visit_entries(range, [&](const RecordEntry& entry) {
    if (const UserId user = entry.record->get_user(); std::ranges::binary_search(users, user)) {
      digest ^= compute_digest(user, get_subscribed_version(&entry), Granularity::content);
    }
    return true;
  });
  return digest;
}

bool WatchTable::handle_update(const Update& update) {
  const Version& version = update.record.version;
  RecordEntry* held = records_.find_entry(update.user);
  // No status could show a record again that was stored with the detached bit.
  if (held != nullptr && held->record->version.is_detached()) {
    records_.erase_entry(update.user);
    held = nullptr;
  }
  const Version previous = get_state(held);
  if (!client_feed_.has_subscriber(update.user) ||
      (held != nullptr && is_missing(*held) &&
       version < previous.round_down(Granularity::content))) {
    return true;
  }
  if (version.is_live() && update.kind != UpdateKind::missing &&
      !is_applicable(update, previous, Granularity::content)) {
    return false;
  }
  if (update.kind >= UpdateKind::body) {
    const auto record = apply_update(update, held != nullptr ? held->record.get() : nullptr);
    if (!record) {
      return false;
    }
    records_.store_entry({share_record(record_pool_, *record)});
  } else if (held != nullptr) {
    held->is_hidden = update.kind == UpdateKind::status ? !version.is_live() : held->is_hidden;
    held->unused_count = held->is_hidden || update.kind == UpdateKind::missing ? 1 : 0;
  }
  awaited_users_.erase(update.user);
  client_feed_.mark_changed(update.user, previous, get_state(records_.find_entry(update.user)));
  return true;
}

std::vector<UserId> WatchTable::sweep_records() {
  std::vector<UserId> missing_users;
  records_.erase_entries_if({}, [&](RecordEntry& entry) {
    entry.unused_count += entry.unused_count > 0 ? 1 : 0;
    if (entry.unused_count < lapse_sweep_count) {
      return false;
    }
    if (is_missing(entry)) {
      missing_users.push_back(entry.record->get_user());
      client_feed_.mark_changed(missing_users.back(), entry.get_state(), {});
    }
    return true;
  });
  return missing_users;
}

}  // namespace cedarline::presence
