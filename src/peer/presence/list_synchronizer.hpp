#pragma once

#include "base/rate_limiter.hpp"
#include "peer/presence/contact_cache.hpp"
#include "peer/presence/index_connection.hpp"
#include "peer/presence/own_record.hpp"

namespace cedarline::presence {

/// Runs the list commands at the directory, and keeps the contact book equal to the directory's
/// state. It reads the directory only when a command, a sign-in or a record shows a difference.
class ListSynchronizer {
 public:
  ListSynchronizer(overlay::Context& context, overlay::DirectoryService& directory,
                   ContactBook& book, ContactCache& cache, IndexConnection& connection,
                   OwnRecord& own_record)
      : context_(context),
        directory_(directory),
        book_(book),
        cache_(cache),
        connection_(connection),
        own_record_(own_record) {}

  /// A restored session uses the cached lists, which only this device has changed since its login.
  void start_session(TimePoint now, const overlay::SessionInfo& session);
  /// Follows start_session. Does nothing unless the sign-in has read the lists.
  void adopt_granted_lists(TimePoint now, const overlay::SessionInfo& session);
  /// Lets the device publish its presence before it has the other pages.
  void adopt_own_key(TimePoint now, const overlay::ContactList& first_page);
  /// For a restored session.
  void handle_grant(TimePoint now, const overlay::SessionInfo& session);
  /// The stored lists of a restored session lack a block. It has no presence until they are read.
  void handle_missing_block();
  void end_session(TimePoint now);
  /// Erases the records of login scope. After end_session, no open command writes them again.
  void erase_stored_lists();
  /// After a rotation of the directory's keys, only a read of the list replaces the presence key.
  void schedule_key_check(TimePoint now);

  /// If the directory is unreachable, replies from the cache of `owner_name`.
  void list_contacts(TimePoint now, CommandId id, const std::string& owner_name);
  void change_list(TimePoint now, CommandId id, CommandKind kind, const std::string& user_name);

  /// For a cause that another user controls, so it is rate-limited.
  void request_list_read(TimePoint now);
  /// Reads the lists, after a delay, if they are of another floor. The claim may be false.
  void handle_epoch_floor(TimePoint now, std::uint32_t epoch_floor, const LossCut& cut = {});

  /// Returns whether the book holds the lists that the directory has reported last.
  bool is_book_current() const;
  overlay::StoredBlock find_stored_block(UserId user) const;
  /// Returns whether the directory may hold a change that the book lacks.
  bool has_unread_changes() const {
    return !is_book_current() || is_reading_list_ || list_read_time_ != no_deadline ||
           loss_read_time_ != no_deadline;
  }

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min(
        {list_read_time_, check_time_, key_check_time_, loss_read_time_, book_.poll_timeout()});
  }

 private:
  struct CachedList;

  bool has_granted_lists(const overlay::SessionInfo& session) const;
  /// Returns whether the book may hold the lists of a deleted account that had the session's name.
  bool may_hold_earlier_account(const overlay::SessionInfo& session) const;
  std::size_t count_witnessed_unconfirmed_changes() const;
  bool is_block_uncertain(UserId user) const;
  std::shared_ptr<CachedList> share_cached_list(UserId owner);
  /// Returns false if there is no cached list.
  bool try_reply_from_cache(CommandId id, CachedList& cached);
  void send_list_reply(CommandId id, const std::vector<overlay::ContactEntry>& contacts,
                       const CachedList& cached, Reply reply);
  /// Stores the names only if `generation` is still current.
  void reply_with_names(TimePoint now, CommandId id, TimePoint deadline, std::uint32_t generation,
                        const std::shared_ptr<CachedList>& cached, overlay::ContactList list);
  void read_list(TimePoint now);
  void replace_presence_key(TimePoint now);
  void read_access(TimePoint now, const std::vector<UserId>& users);
  void handle_list(TimePoint now, overlay::ContactList list);
  void handle_unknown_outcome(TimePoint now, CommandKind kind, UserId user);
  void handle_change_result(TimePoint now, CommandKind kind, const std::string& user_name,
                            const overlay::ListChangeResult& result);
  void set_own_access(TimePoint now, const OwnAccess& access);
  void schedule_list_read(TimePoint time) { list_read_time_ = std::min(list_read_time_, time); }

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  ContactBook& book_;
  ContactCache& cache_;
  IndexConnection& connection_;
  OwnRecord& own_record_;
  /// Advances when a session ends, which voids the results that are still due to it.
  std::uint32_t generation_ = 0;
  std::uint32_t open_change_count_ = 0;
  /// At the latest list_contacts.
  std::uint32_t listed_contact_count_ = 0;
  std::uint8_t read_failure_count_ = 0;
  bool is_reading_list_ = false;
  /// The directory may hold a change that the book lacks, even if their list versions are equal.
  bool may_lack_change_ = false;
  TimePoint list_read_time_ = no_deadline;
  /// When the book is compared with the directory's list version: after all results of a batch.
  TimePoint check_time_ = no_deadline;
  TimePoint key_check_time_ = no_deadline;
  /// Set from a claim of another floor until such a list has been read, or its read is due.
  TimePoint loss_read_time_ = no_deadline;
  RateLimiter loss_limiter_;
  RateLimiter access_limiter_;
  RateLimiter key_replacement_limiter_;
  /// Counts the contacts of list_contacts commands that have waited for their start.
  RateLimiter delayed_list_limiter_;
  /// Shared by the open list_contacts commands.
  std::weak_ptr<CachedList> cached_list_;
};

}  // namespace cedarline::presence
