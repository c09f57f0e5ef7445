#pragma once

#include <absl/container/btree_set.h>

#include "supernode/index/replication_stream.hpp"
#include "supernode/index/watch_table.hpp"

namespace cedarline::presence {

/// This supernode as a user of the index. It has a session with one member of each group, through
/// which it publishes its clients' records and detachments, and polls for the watched records.
/// All of that is soft state: a new session sends it again.
class GroupSessions {
 public:
  GroupSessions(overlay::Context& context, Messenger& messenger, Membership& membership,
                WatchTable& watches)
      : context_(context), messenger_(messenger), membership_(membership), watches_(watches) {}

  /// Starts the sessions over if the depth has changed. Call it before any other function.
  void update_groups(TimePoint now);

  /// Ignores a record that is not newer than the one published for its user.
  void publish_record(TimePoint now, const Record& record);
  void withdraw_record(UserId user) { published_.erase_entry(user); }
  void report_detachment(TimePoint now, const link::SessionId& client);
  void mark_watch_changed(TimePoint now, UserId user);
  /// The removal waits for the next regular poll.
  void mark_watch_removed(UserId user);
  pb::Response handle_updates(TimePoint now, const pb::Updates& message);

  /// Returns the member in use for the group of `user`, to which a link is already open.
  Lease get_member(TimePoint now, UserId user);

  /// Serves the session that has been due for longest. Returns false if none is due.
  bool send_next(TimePoint now);
  TimePoint poll_timeout() const { return timers_.empty() ? no_deadline : timers_.begin()->first; }
  void prefetch_timers(PrefetchBatch& batch) const { batch.add_root_node(timers_); }

 private:
  struct Session {
    Group group;
    Lease member{};  ///< 0 while the session waits to be opened at poll_time.
    Subscription subscription;
    /// Null while idle, which it nearly always is.
    std::unique_ptr<ReplicationStream> publications;
    /// Reports stay here until they are acknowledged.
    Lazy<std::vector<link::SessionId>> detachments;
    std::uint32_t detachments_in_flight_count = 0;
    /// The consecutive members that were loading.
    std::uint32_t redirection_count = 0;
    TimePoint poll_time;
    TimePoint expiry;
    TimePoint timer = no_deadline;

    ReplicationStream& open_publications() {
      if (!publications) {
        publications = std::make_unique<ReplicationStream>();
      }
      return *publications;
    }
    TimePoint get_publication_time() const {
      return publications ? publications->get_ready_time() : no_deadline;
    }
    bool has_unsent_detachments() const {
      return detachments.is_allocated() && detachments_in_flight_count == 0;
    }
  };

  struct RetainedMember {
    Lease member{};
    StreamId stream{};
  };

  Session& get_session(UserId user);
  bool is_member_suitable(TimePoint now, const Session& session) const;
  void open_session(TimePoint now, Session& session);
  void schedule_session(TimePoint now, Session& session);
  void send_poll(TimePoint now, Session& session);
  void send_publications(TimePoint now, Session& session);
  void send_detachments(TimePoint now, Session& session);
  void send_request(TimePoint now, const Session& session, pb::Request request);
  void handle_response(TimePoint now, Session& session, pb::Request::BodyCase request_kind,
                       const pb::Response& response);
  void handle_poll_response(TimePoint now, Session& session, const pb::Response& response);

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  WatchTable& watches_;
  RecordTable published_;
  /// Indexed by group.
  std::vector<Session> sessions_;
  /// By group, the members that a split has left in it, until its first poll. They keep their
  /// links.
  absl::btree_map<std::uint32_t, RetainedMember> retained_members_;
  absl::btree_set<std::pair<TimePoint, std::uint32_t>> timers_;
};

}  // namespace cedarline::presence
