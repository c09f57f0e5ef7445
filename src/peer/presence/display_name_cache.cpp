#include "peer/presence/display_name_cache.hpp"

#include "peer/presence/state.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::presence {
namespace {

constexpr std::uint32_t format_version = 1;

}  // namespace

DisplayNameCache::DisplayNameCache(overlay::StateStore& store, UserId owner)
    : store_(store),
      owner_(owner),
      record_(store.load_record(overlay::StateKey::display_names).value_or(Bytes())) {
  const auto stored = wire::parse_message<pb::StoredDisplayNames>(record_);
  if (stored && stored->format_version() == format_version && UserId{stored->owner()} == owner) {
    for (const pb::StoredDisplayNames::Entry& entry : stored->entries()) {
      entries_[UserId{entry.user()}] = {entry.name()};
    }
  }
}

std::string DisplayNameCache::find_name(UserId user) const {
  const auto entry = entries_.find(user);
  return entry != entries_.end() ? entry->second.name : "";
}

std::vector<UserId> DisplayNameCache::list_outdated_users(
    const std::vector<overlay::ContactEntry>& contacts, TimePoint time) const {
  std::vector<UserId> users;
  for (const overlay::ContactEntry& contact : contacts) {
    const auto entry = entries_.find(contact.access.user);
    if (entry == entries_.end() || entry->second.read_time <= time) {
      users.push_back(contact.access.user);
    }
  }
  std::ranges::stable_partition(users, [this](UserId user) { return !entries_.contains(user); });
  return users;
}

void DisplayNameCache::add_names(const overlay::DisplayNames& names, TimePoint read_time) {
  for (const auto& [user, name] : names) {
    if (Entry& entry = entries_[user]; entry.read_time <= read_time) {
      entry = {name, read_time};
    }
  }
}

void DisplayNameCache::store_names(const std::vector<overlay::ContactEntry>& contacts) {
  pb::StoredDisplayNames stored;
  stored.set_format_version(format_version);
  stored.set_owner(to_underlying(owner_));
  for (const overlay::ContactEntry& contact : contacts) {
    if (const auto match = entries_.find(contact.access.user); match != entries_.end()) {
      pb::StoredDisplayNames::Entry& entry = *stored.add_entries();
      entry.set_user(to_underlying(match->first));
      entry.set_name(match->second.name);
    }
  }
  Bytes record = stored.entries().empty() ? Bytes() : wire::serialize_message(stored);
  if (record != record_) {
    record_ = std::move(record);
    store_.queue_record(overlay::StateKey::display_names, record_);
  }
}

}  // namespace cedarline::presence
