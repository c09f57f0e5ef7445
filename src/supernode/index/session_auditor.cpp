#include "supernode/index/session_auditor.hpp"

#include "protocol/directory/takeover_notice.hpp"

namespace cedarline::presence {
namespace {

/// The queries of about four minutes. Further users wait for the rotation.
constexpr std::size_t new_users_max = 1024;
/// Of each report. The 78 members of a group query each of 16,000 records about every 4 minutes.
constexpr std::size_t rotating_query_count = 4;

}  // namespace

void SessionAuditor::add_user(UserId user) {
  if (new_users_.size() < new_users_max) {
    new_users_.push_back(user);
  }
}

std::vector<link::SessionId> SessionAuditor::select_queries(const RecordTable& records) {
  std::vector<link::SessionId> queries;
  const auto add_query = [&queries](const RecordEntry* entry) {
    if (get_state(entry).is_live()) {
      queries.push_back({entry->record->get_user(), entry->record->version.epoch});
    }
  };
  for (queried_count_ = 0;
       queried_count_ < new_users_.size() && queries.size() < directory::session_queries_max;
       ++queried_count_) {
    add_query(records.find_entry(new_users_[queried_count_]));
  }
  const std::size_t query_count_max =
      std::min(queries.size() + rotating_query_count, directory::session_queries_max);
  const auto visit_entry = [&](const RecordEntry& entry) {
    if (queries.size() >= query_count_max) {
      return false;
    }
    add_query(&entry);
    return true;
  };
  // After the last record, the position wraps to 0.
  next_position_ = records.visit_entries({.first = next_position_}, visit_entry) + 1;
  return queries;
}

void SessionAuditor::handle_answer(UserId replaced_user) {
  for (; queried_count_ > 0; --queried_count_) {
    const UserId user = new_users_.front();
    new_users_.pop_front();
    if (user == replaced_user) {
      break;
    }
  }
  queried_count_ = 0;
}

}  // namespace cedarline::presence
