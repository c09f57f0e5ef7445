#pragma once

#include "supernode/index/feed.hpp"

namespace cedarline::presence {

/// A mirror of the records that this supernode's clients watch, one copy however many watch it. The
/// clients verify the records.
class WatchTable {
 public:
  /// `client_feed` defines the watched users, and is told of every change.
  WatchTable(Feed& client_feed, RecordPool* record_pool)
      : client_feed_(client_feed), record_pool_(record_pool) {}

  const RecordTable& get_records() const { return records_; }
  /// Returns whether no member has yet said if `user` has a record.
  bool is_awaited(UserId user) const { return awaited_users_.contains(user); }

  void add_user(UserId user) { awaited_users_.insert(user); }
  void erase_user(UserId user);
  /// Each records that the mirror holds what the member does.
  void confirm_user(UserId user);
  void confirm_range(Range range);

  /// Returns the version to subscribe with, or nothing if `user` is not watched.
  std::optional<Version> get_held_version(UserId user) const;
  /// Of the watched users of `range`, and of their held versions.
  Digest compute_range_digest(Range range) const;

  /// Returns false if the subscription of `update.user` must be sent again.
  bool handle_update(const Update& update);
  /// Erases the records that the group has lacked or hidden for three sweeps. That also
  /// discards a forged version. Returns the users whose subscriptions must be sent again.
  std::vector<UserId> sweep_records();

 private:
  Feed& client_feed_;
  RecordPool* record_pool_;
  RecordTable records_;
  absl::btree_set<UserId> awaited_users_;
};

}  // namespace cedarline::presence
