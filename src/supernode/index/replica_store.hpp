#pragma once

#include <deque>

#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

/// A member's records, whose verification may be deferred until they are used. A record that an
/// unverified one replaces is kept for a while, and restored if that one proves forged.
class ReplicaStore {
 public:
  explicit ReplicaStore(overlay::Context& context) : context_(context) {}

  RecordTable& get_records() { return records_; }
  const RecordTable& get_records() const { return records_; }

  /// Returns the held record with `update` applied, without storing it. Requires is_applicable.
  RecordEntry build_entry(Update update) const;
  /// Verifies the signatures of `entry` that are not yet verified. Returns whether all are valid.
  bool verify_entry(RecordEntry& entry);
  /// Requires can_defer_verification, unless `entry` is verified or only changes the detached bit.
  void store_entry(TimePoint now, RecordEntry entry);
  bool can_defer_verification() const;

  /// Replaces the forged record of `user` by the newest authentic one that is kept, or erases it.
  void restore_record(UserId user);
  /// Returns the users that have a replaced record.
  std::vector<UserId> list_replaced_users() const;
  void expire_replaced_records(TimePoint now);

 private:
  struct ReplacedRecord {
    TimePoint expiry;
    RecordEntry entry;
  };

  overlay::Context& context_;
  RecordTable records_;
  /// Oldest first.
  std::deque<ReplacedRecord> replaced_records_;
};

}  // namespace cedarline::presence
