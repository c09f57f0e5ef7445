#include "supernode/host/client_table.hpp"

namespace cedarline::supernode {
namespace {

/// Forgetting one lets its old session take a slot again. It cannot ring: that needs a permit.
constexpr std::size_t superseded_users_max = 1024;

}  // namespace

const ClientTable::Entry* ClientTable::find_entry(UserId user) const {
  const auto entry = entries_.find(user);
  return entry == entries_.end() ? nullptr : entry->get();
}

void ClientTable::prefetch_entry(int depth, UserId user, PrefetchBatch& batch) const {
  if (depth == 0) {
    batch.add_slot(entries_, user);
  } else {
    entries_.contains(PrefetchKey<UserId>{user, batch});
  }
}

void ClientTable::store_entry(TimePoint now, const Entry& entry) {
  const overlay::AttachedClient& client = entry.client;
  overlay::AttachedClient previous;
  if (const auto stored = entries_.find(client.session.user); stored != entries_.end()) {
    previous = std::exchange(**stored, entry).client;
  } else {
    entries_.insert(std::make_unique<Entry>(entry));
  }
  primary_count_ = primary_count_ + (client.is_primary ? 1 : 0) - (previous.is_primary ? 1 : 0);
  if (previous.session != client.session || previous.link != client.link ||
      previous.is_primary != client.is_primary) {
    listener_.handle_client_attached(now, client);
  }
}

void ClientTable::detach_client(TimePoint now, UserId user, overlay::DetachReason reason) {
  if (const auto node = entries_.extract(user)) {
    primary_count_ -= node.value()->client.is_primary ? 1 : 0;
    listener_.handle_client_detached(now, node.value()->client, reason);
  }
}

void ClientTable::detach_expired_clients(TimePoint now) {
  for (const auto& client :
       select_clients([&](const Entry& entry) { return entry.expiry <= now; })) {
    detach_client(now, client.session.user, overlay::DetachReason::timed_out);
  }
}

void ClientTable::postpone_expiries(Duration delay) {
  for (const auto& entry : entries_) {
    entry->expiry += delay;
  }
}

void ClientTable::detach_superseded(TimePoint now, const link::SessionId& current) {
  const Entry* entry = find_entry(current.user);
  if (entry == nullptr || entry->client.session.epoch >= current.epoch) {
    return;
  }
  if (superseding_epochs_.insert_or_assign(current.user, current.epoch).second) {
    superseded_users_.push_back(current.user);
  }
  if (superseded_users_.size() > superseded_users_max) {
    superseding_epochs_.erase(superseded_users_.front());
    superseded_users_.pop_front();
  }
  detach_client(now, current.user, overlay::DetachReason::superseded);
}

std::vector<Address> ClientTable::list_other_attachments() const {
  std::vector<Address> addresses;
  for (const auto& entry : entries_) {
    std::ranges::remove_copy(entry->other_attachments, std::back_inserter(addresses), Address{});
  }
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  return addresses;
}

bool ClientTable::is_superseded(const link::SessionId& session) const {
  if (const Entry* entry = find_entry(session.user)) {
    return session.epoch < entry->client.session.epoch;
  }
  const auto epoch = superseding_epochs_.find(session.user);
  return epoch != superseding_epochs_.end() && session.epoch < epoch->second;
}

}  // namespace cedarline::supernode
