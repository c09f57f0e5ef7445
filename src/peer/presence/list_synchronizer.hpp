#pragma once

#include "base/rate_limiter.hpp"
#include "peer/presence/contact_book.hpp"
#include "peer/presence/index_connection.hpp"

namespace cedarline::presence {

/// Runs the list commands at the directory, and keeps the contact book equal to the directory's
/// state. It reads the directory only when a command, a sign-in or a record shows a difference.
class ListSynchronizer {
 public:
  ListSynchronizer(overlay::Context& context, overlay::DirectoryService& directory,
                   ContactBook& book, IndexConnection& connection)
      : context_(context), directory_(directory), book_(book), connection_(connection) {}

  void start_session(TimePoint now, const overlay::SessionInfo& session);
  void end_session(TimePoint now);

  /// If the directory is unreachable, replies from the cache of `owner_name`.
  void list_contacts(TimePoint now, CommandId id, const std::string& owner_name);
  void change_list(TimePoint now, CommandId id, CommandKind kind, const std::string& user_name);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min({list_read_time_, store_time_, book_.poll_timeout()});
  }

 private:
  /// Returns whether the directory may hold a change that the contact book lacks.
  bool has_unread_changes() const {
    return open_change_count_ > 0 || is_reading_list_ || list_read_time_ != no_deadline;
  }
  void send_list_reply(CommandId id, std::vector<overlay::ContactEntry> contacts, Reply reply);
  void read_list(TimePoint now);
  void read_access(TimePoint now, const std::vector<UserId>& users);
  void handle_list(TimePoint now, overlay::ContactList list);
  void handle_change_result(TimePoint now, CommandKind kind, const std::string& user_name,
                            const Result<overlay::ListChangeResult>& result);
  void schedule_list_read(TimePoint time) { list_read_time_ = std::min(list_read_time_, time); }
  void schedule_store(TimePoint now);
  void flush_cache();

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  ContactBook& book_;
  IndexConnection& connection_;
  /// Advances when a session ends, which voids the results that are still due to it.
  std::uint32_t generation_ = 0;
  std::uint32_t open_change_count_ = 0;
  std::uint8_t read_failure_count_ = 0;
  bool is_reading_list_ = false;
  bool is_cache_stored_ = true;
  /// Until then, a change with an unknown outcome may still be applied.
  TimePoint uncertainty_end_time_ = TimePoint::min();
  TimePoint list_read_time_ = no_deadline;
  TimePoint store_time_ = no_deadline;
  RateLimiter access_limiter_;
};

}  // namespace cedarline::presence
