#pragma once

#include <map>
#include <vector>

#include "base/ids.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

/// The users who have changed their password, and still have the certificate from before. The set
/// is replicated. The deadlines are this replica's own, in service time, and begin again at its
/// start.
class ReplacementTable {
 public:
  explicit ReplacementTable(KeyValueStore& store);

  bool has_user(UserId user) const { return deadlines_.contains(user); }
  void add_user(Duration service_time, UserId user);
  /// These two do nothing for a user that is not in the table.
  void extend_deadline(Duration service_time, UserId user);
  void erase_user(UserId user);

  void extend_all_deadlines(Duration service_time);
  /// Returns each user again after replacement_extension_interval, until it is erased.
  std::vector<UserId> take_overdue_users(Duration service_time);

 private:
  KeyValueStore& store_;
  std::map<UserId, Duration> deadlines_;
};

}  // namespace cedarline::directory
