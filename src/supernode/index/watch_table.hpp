#pragma once

#include "supernode/index/feed.hpp"
#include "supernode/index/membership.hpp"
#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

/// A mirror of the records that this supernode's clients watch, one copy however many watch it.
/// The clients verify the records. A record whose leases have all ended is hidden; that verdict is
/// local and reversible, so a supernode with a wrong view misleads only its own clients.
class WatchTable final : public RecordSource {
 public:
  WatchTable(const Membership& membership, Feed& client_feed, RecordPool* record_pool)
      : membership_(membership), client_feed_(client_feed), record_pool_(record_pool) {}

  const Record* find_record(UserId user) const override;
  bool is_lapsed(UserId user, const Version& version) const override;

  void prefetch_records(std::span<const UserId> users) const { watches_.prefetch_entries(users); }
  void erase_record(UserId user);
  std::vector<UserId> list_watched(Group group) const { return client_feed_.list_users(group); }
  /// Returns the version to subscribe with, or nothing if `user` is not watched.
  std::optional<Version> get_held_version(UserId user) const;

  /// Returns false if the subscription of `update.user` must be sent again.
  bool handle_update(TimePoint now, const Update& update);

  /// Returns the users whose subscriptions must be sent again.
  std::vector<UserId> check_records(TimePoint now, std::span<const Lease> ended_leases);

 private:
  struct Watch {
    SharedRecord record;
    /// Of the lease that keeps the record visible. The record is not read again until a lease with
    /// this incarnation ends.
    std::uint16_t live_incarnation = 0;
    std::uint16_t sort_key = 0;
  };

  /// Why a held record is reported as absent.
  struct Absence {
    /// Since when a session that is not detached has had no live lease.
    std::optional<TimePoint> lease_end_time;
    bool is_lapsed = false;
    /// Since when the group has lacked the record.
    std::optional<TimePoint> missing_time;
  };

  /// Returns false if the session of `watch.record` is not detached and has no live lease.
  bool update_live_lease(Watch& watch) const;
  /// Returns whether the record of `user` has been discarded.
  bool check_record(TimePoint now, UserId user);

  const Membership& membership_;
  Feed& client_feed_;
  RecordPool* record_pool_;
  /// Only the watched users that have a record, which most offline users do not.
  UserTable<Watch> watches_;
  absl::flat_hash_map<UserId, Absence> absences_;
};

}  // namespace cedarline::presence
