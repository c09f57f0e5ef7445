#pragma once

#include <absl/container/btree_map.h>

#include "protocol/presence/messages.hpp"
#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

/// The records of the clients whose server this supernode is. They are the source with which the
/// groups' copies are compared: any other live record that names this server is detached.
class PublicationTable {
 public:
  explicit PublicationTable(RecordPool* record_pool) : record_pool_(record_pool) {}

  Version get_version(UserId user) const { return get_state(records_.find_entry(user)); }
  std::vector<UserId> list_users() const { return records_.list_users({}); }
  /// Ignores a record that is not newer than the one held for its user.
  void store_record(const Record& record);
  /// Erases the record of `session`, and reports the session detached at `report_time` unless it
  /// publishes here again. Without a record, that is a standby's report.
  void withdraw_record(const link::SessionId& session, TimePoint report_time);
  /// Leaves any report to the next comparison.
  void erase_record(UserId user) { records_.erase_entry(user); }
  void cancel_standby_report(const link::SessionId& session);
  struct ReleasedReport {
    UserId user{};
    Version version;
    /// The server that the withdrawn record names; 0 for a standby's report and a repetition.
    Lease lease{};
  };
  /// Queues the reports that are due, and returns them.
  std::vector<ReleasedReport> release_reports(TimePoint now);

  /// Returns the next queued records and reports of `range`; empty if there are none.
  Bytes take_batch(Range range);
  Digest compute_range_digest(Range range) const;
  /// Queues what differs from `listed`, a member's live records of `range` that name this server.
  /// A listed record that this table lacks is reported only if `may_detach`.
  void queue_differences(Range range, const std::vector<UserVersion>& listed, bool may_detach);

 private:
  struct Report {
    TimePoint time;
    Version version;
    /// A member takes a standby's report only once it has seen the server's lease end.
    bool is_repeated = false;
    Lease lease{};
  };

  RecordPool* record_pool_;
  RecordTable records_;
  absl::btree_map<UserId, Report> scheduled_reports_;
  /// For each user, its record is sent or, without one, a report of this version.
  absl::btree_map<UserId, Version> queued_users_;
};

}  // namespace cedarline::presence
