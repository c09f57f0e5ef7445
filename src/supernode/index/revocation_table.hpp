#pragma once

#include <deque>

#include "supernode/index/membership.hpp"

namespace cedarline::presence {

/// A member's copy of the takeover notices of its group's logins. It refuses the records of the
/// sessions that they have replaced, also while the new session publishes none, so a modified
/// client gains nothing by ignoring its notice. Watchers and lookups never see this table.
///
/// A new member loads the notices once, and there are no digests. A member that lacks a notice may
/// accept a record, which every other member then finds in its sweep; they detach it, and send the
/// notice again. If all lack it, SessionAuditor fetches it from the directory.
class RevocationTable {
 public:
  RevocationTable(overlay::Context& context, Messenger& messenger, Membership& membership)
      : context_(context), messenger_(messenger), membership_(membership) {}

  /// Sends a notice with one session, that of `user`, to that user's group.
  void announce_notice(TimePoint now, UserId user, ByteView signed_notice);
  /// Returns the notice's session, or nothing if it is invalid or over the rate limit.
  std::optional<link::SessionId> handle_notice(TimePoint now, const Sender& sender,
                                               const pb::Revocation& revocation);

  /// The same for a notice in the reply to a role report, which may be empty. Returns nothing too
  /// if the table had the notice.
  std::optional<link::SessionId> handle_queried_notice(TimePoint now,
                                                       const std::string& signed_notice);
  /// Returns one page of notices for a loading member.
  pb::Response list_notices(UserId first_user) const;
  /// Requests the next page of the group's notices, if one is due.
  void run_maintenance(TimePoint now);

  /// Returns whether `session` has been replaced, and then tells its `server`.
  bool refuse_publication(TimePoint now, const link::SessionId& session, const Address& server);
  /// Takes a live record at each sweep. Returns whether it must be detached.
  bool check_record(TimePoint now, const Record& record);

 private:
  struct Entry {
    Epoch epoch{};
    TimePoint arrival_time;
    std::string signed_notice;
  };

  std::optional<link::SessionId> verify_notice(const std::string& signed_notice);
  /// Returns false if `session` is of another group, or the table has a notice that is as recent.
  bool try_store_notice(TimePoint now, const link::SessionId& session,
                        const std::string& signed_notice);
  void handle_page(TimePoint now, const pb::Response& response);
  /// Returns null unless `session` has been replaced.
  const Entry* find_revocation(const link::SessionId& session) const;
  void send_notice(TimePoint now, const Address& supernode, const std::string& signed_notice,
                   pb::Revocation::Purpose purpose);
  void broadcast_notice(TimePoint now, const std::string& signed_notice);

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  absl::btree_map<UserId, Entry> entries_;
  /// The keys of `entries_`, oldest first.
  std::deque<UserId> users_;
  /// The first user whose notice has not been loaded; empty after the last.
  std::optional<Position> load_position_ = 0;
  /// Of the next page's request; no_deadline while one is open.
  TimePoint load_time_ = TimePoint::min();
  SharedRateLimiter verification_limiter_;
  RateLimiter broadcast_limiter_;
  RateLimiter refusal_limiter_;
};

}  // namespace cedarline::presence
