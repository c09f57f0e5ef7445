#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "directory/core/session_table.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

/// The users who have changed their password, and have not replaced the certificate from before.
/// The set is replicated. The deadlines are this replica's own, in service time, and begin again at
/// its start.
class ReplacementTable {
 public:
  explicit ReplacementTable(KeyValueStore& store);

  bool has_user(UserId user) const {
    return deadlines_.contains(user) || expired_sessions_.contains(user);
  }
  /// Does nothing if the user's certificate has expired.
  void add_user(Duration service_time, UserId user);
  /// The session's secret is in no state directory, so the directory still serves that session.
  void record_expiry(UserId user, std::uint64_t session_id);
  /// Returns whether `row` has a session that is served, with or without a valid certificate.
  bool has_served_session(const SessionRow& row) const {
    return row.session_id != 0 || expired_sessions_.contains(row.user);
  }
  bool is_expired_session(UserId user, std::uint64_t session_id) const;
  /// These two do nothing for a user that is not in the table.
  void extend_deadline(Duration service_time, UserId user);
  void erase_user(UserId user);

  void extend_all_deadlines(Duration service_time);
  /// Returns each user again after replacement_extension_interval, until it is erased.
  std::vector<UserId> take_overdue_users(Duration service_time);

 private:
  KeyValueStore& store_;
  std::map<UserId, Duration> deadlines_;
  std::map<UserId, std::uint64_t> expired_sessions_;
};

}  // namespace cedarline::directory
