#pragma once

#include <array>
#include <deque>
#include <memory>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/pointee_key.hpp"
#include "overlay/supernode_services.hpp"

namespace cedarline::supernode {

/// The sessions attached to one supernode, at most one per user.
class ClientTable {
 public:
  struct Entry {
    overlay::AttachedClient client;
    std::uint32_t attachment_id = 0;
    /// Of the newest request. An older one that arrives later is ignored.
    std::uint32_t request_id = 0;
    TimePoint expiry;
    std::array<Address, attachments_max - 1> other_attachments{};
  };

  /// Called after the table has changed, so it may call back into it.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_client_attached(TimePoint now, const overlay::AttachedClient& client) = 0;
    virtual void handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                                        overlay::DetachReason reason) = 0;
  };

  explicit ClientTable(Listener& listener) : listener_(listener) {}

  /// The pointer is valid until the table next changes.
  const Entry* find_entry(UserId user) const;
  /// Starts to load the user's slot at depth 0, and its entry at depth 1.
  void prefetch_entry(int depth, UserId user, PrefetchBatch& batch) const;
  std::size_t get_client_count() const { return entries_.size(); }
  std::uint32_t get_primary_count() const { return primary_count_; }

  /// Adds the user's entry or replaces it.
  void store_entry(TimePoint now, const Entry& entry);
  void detach_client(TimePoint now, UserId user, overlay::DetachReason reason);
  void detach_expired_clients(TimePoint now);
  void postpone_expiries(Duration delay);

  /// Detaches the user's session if it is older than `current`, and remembers to refuse it.
  void detach_superseded(TimePoint now, const link::SessionId& current);
  bool is_superseded(const link::SessionId& session) const;

  /// Returns the distinct elements of every Entry::other_attachments, in order.
  std::vector<Address> list_other_attachments() const;

  /// Returns the clients whose entry satisfies `predicate`, ordered by user.
  template <typename Predicate>
  std::vector<overlay::AttachedClient> select_clients(Predicate predicate) const {
    std::vector<overlay::AttachedClient> clients;
    for (const auto& entry : entries_) {
      if (predicate(*entry)) {
        clients.push_back(entry->client);
      }
    }
    std::ranges::sort(clients, {}, &overlay::AttachedClient::session);
    return clients;
  }

 private:
  static UserId get_user(const Entry& entry) { return entry.client.session.user; }
  using EntryKey = PointeeKey<Entry, get_user>;

  Listener& listener_;
  /// Up to half of a table's slots are empty, so they hold only pointers.
  absl::flat_hash_set<std::unique_ptr<Entry>, EntryKey, EntryKey> entries_;
  std::uint32_t primary_count_ = 0;
  absl::flat_hash_map<UserId, Epoch> superseding_epochs_;
  /// The keys of superseding_epochs_, the oldest first.
  std::deque<UserId> superseded_users_;
};

}  // namespace cedarline::supernode
