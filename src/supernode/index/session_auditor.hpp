#pragma once

#include <deque>

#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

/// Selects the sessions about which a member asks the directory in its role reports: first those
/// that it has admitted to the index, and then its other records in turn. So the group regains a
/// takeover notice that all of its members have lost.
class SessionAuditor {
 public:
  /// The members of a group should differ in `first_position`.
  explicit SessionAuditor(Position first_position) : next_position_(first_position) {}

  void add_user(UserId user);
  /// A user of add_user is selected again until handle_answer has been called for it.
  std::vector<link::SessionId> select_queries(const RecordTable& records);
  /// The directory has checked the last queries up to that of `replaced_user`, or all if that is 0.
  void handle_answer(UserId replaced_user);

 private:
  /// Oldest first.
  std::deque<UserId> new_users_;
  /// The first elements of new_users_, which are in the last queries.
  std::size_t queried_count_ = 0;
  Position next_position_;
};

}  // namespace cedarline::presence
