// An account's inbox holds its missed calls and contact requests. Other users write it, so it is a
// value of its own: their writes neither rewrite the account's lists nor change a version.
//
// Invariants:
// - A sender's entry is void once that name has been deleted, as a contact is (account.hpp).
// - No reply to a sender depends on the recipient's presence, blocks or rejections.
// - SessionRow::has_unread_inbox is set while last_number exceeds read_number.
#pragma once

#include "directory/core/account.hpp"
#include "directory/core/log_entry.hpp"
#include "directory/core/session_table.hpp"
#include "directory/core/stored_inbox.pb.h"

namespace cedarline::directory {

/// When a reported dial began, by the wall clock of the report's proposer.
struct DialDate {
  std::int64_t time = 0;
  /// A later date of an earlier command is that of a wall clock which has been set back since.
  std::int64_t credible_time_max = INT64_MAX;
  /// The same instant on the log clock, which nobody sets back.
  std::optional<LogDate> log_date;

  bool precedes(std::int64_t change_time) const {
    return time < change_time && change_time <= credible_time_max;
  }
  bool precedes(const proto::StoredListChange& change) const {
    return log_date && log_date->era == change.clock_era()
               ? log_date->time < Duration(change.log_time_ns())
               : precedes(change.unix_time());
  }
};

class InboxStore {
 public:
  InboxStore(KeyValueStore& store, const AccountStore& accounts, SessionTable& sessions)
      : store_(store), accounts_(accounts), sessions_(sessions) {}

  /// Leaves out the void entries.
  proto::StoredInbox load_inbox(UserId user) const;
  /// Reads the store, so it serves a user who has no SessionRow yet.
  bool has_unread_entries(UserId user) const;
  /// The page has at most `size_max` bytes.
  proto::InboxPage read_page(UserId user, const proto::InboxQuery& query,
                             std::size_t size_max = SIZE_MAX) const;

  /// These two may change the SessionRow of any user. A copy of either command changes nothing.
  void apply_reports(UserId reporter, const proto::MissedCallReports& reports,
                     std::int64_t unix_time, const std::optional<LogDate>& log_date,
                     LogRules rules);
  void mark_as_read(UserId user, std::uint64_t number);

  /// The part of a write of `user` that concerns inboxes. It follows the list changes, and leaves
  /// the SessionRow of `user` as it is.
  void apply_write(UserId user, Account& account, const proto::Command& command, LogRules rules);
  /// Sends or closes the contact request that list change `index` of `command` concerns. `account`
  /// has the lists after that change; under the rules of version 0.3, after the whole write.
  void apply_list_change(UserId user, Account& account, const proto::Command& command, int index,
                         LogRules rules);
  /// `changes` are those of one write that have altered a list. `account` has their result.
  void record_list_changes(UserId user, const Account& account,
                           std::span<const proto::ListChange* const> changes,
                           std::int64_t unix_time, const std::optional<LogDate>& log_date);
  /// In its place, under the rules of version 0.3: a change has ended the exclusion of `caller`.
  void add_admission(UserId user, UserId caller, std::int64_t unix_time);
  void erase_inbox(UserId user);

 private:
  void store_inbox(UserId user, const proto::StoredInbox& inbox);
  proto::StoredEntry create_entry(proto::StoredInbox& inbox, proto::InboxEntryKind kind,
                                  UserId sender, std::int64_t unix_time) const;
  bool accepts_missed_call(UserId callee, UserId caller, const DialDate& dial) const;
  bool was_excluded(const proto::StoredInbox& inbox, UserId callee, UserId caller,
                    const DialDate& dial) const;
  bool was_excluded_by_lists(const proto::StoredInbox& inbox, UserId callee, UserId caller,
                             const DialDate& dial) const;

  /// The next three, and apply_list_change, are in contact_requests.cpp.
  /// Returns false if a limit refuses it.
  bool try_send_request(UserId sender, Account& account, UserId recipient, std::int64_t unix_time);
  void close_request(UserId sender, UserId recipient, proto::StoredEntry::RequestState state,
                     std::int64_t unix_time, LogRules rules);
  void erase_answered_requests(UserId user, const Account& account);

  KeyValueStore& store_;
  const AccountStore& accounts_;
  SessionTable& sessions_;
};

/// Returns whether a block or the call policy excludes `caller`, who may be get_strangers_id().
inline bool is_caller_excluded(const Account& account, UserId caller) {
  return account.blocks_strangers() ? !account.grants_access(caller) : account.has_blocked(caller);
}

/// Returns whether any entry matched.
bool erase_entries(auto& entries, const auto& matches) {
  const int old_size = entries.size();
  entries.erase(std::remove_if(entries.begin(), entries.end(), matches), entries.end());
  return entries.size() != old_size;
}

}  // namespace cedarline::directory
