#pragma once

#include "supernode/index/membership.hpp"
#include "supernode/index/publication_table.hpp"
#include "supernode/index/report_repeater.hpp"
#include "supernode/index/watch_table.hpp"

namespace cedarline::presence {

/// This supernode as a poller. It has a session with one member of each group, through which it
/// publishes and subscribes. It compares its publications and its mirror with the member's Checks,
/// and leaves a member that fails, or that reports a long delay while another does not.
class GroupSessions {
 public:
  GroupSessions(overlay::Context& context, Messenger& messenger, Membership& membership,
                Feed& client_feed, WatchTable& watches, PublicationTable& publications)
      : context_(context),
        messenger_(messenger),
        membership_(membership),
        client_feed_(client_feed),
        watches_(watches),
        publications_(publications) {}

  /// Call it before any other function, and after each Membership::run_maintenance.
  /// `own_staleness` is that of this supernode's table as a member.
  void run_maintenance(TimePoint now, Duration own_staleness);

  /// Queues the reports of detached records that are due, and repeats the unacknowledged ones.
  void release_reports(TimePoint now);
  ReportRepeater& get_report_repeater() { return report_repeater_; }
  void mark_publication_queued(UserId user) { queue_session(get_session(user)); }
  void mark_watch_changed(TimePoint now, UserId user);
  /// Polls the member for `user` at once, so that its failure is noticed.
  void verify_member(TimePoint now, UserId user);
  /// The member of the group of `user` that was last heard from, to which a link is open, or 0.
  Lease get_lookup_member(UserId user);
  void set_lookup_member(UserId user, Lease member) { get_session(user).lookup_member = member; }

  /// Of the groups that no Check has confirmed for unconfirmed_duration_max, as in a Check.
  std::uint64_t compute_unconfirmed_ranges(TimePoint now) const;
  /// Returns whether every group has been confirmed once, or the unconfirmed ranges take over.
  bool is_mirror_loaded(TimePoint now) const {
    return unloaded_count_ == 0 || now >= start_time_ + unconfirmed_duration_max;
  }

  /// Returns the median of the delays that the other polled members report, as of the last sweep.
  Duration get_median_member_delay() const { return median_member_delay_; }
  void update_median_member_delay();

  pb::Response handle_updates(TimePoint now, const Address& sender, const pb::Updates& message);
  void handle_check(TimePoint now, const Address& sender, const pb::Check& check);

  /// Returns about how many bytes wait for the uplink, beyond what the least rate clears in time.
  std::size_t estimate_backlog() const;
  /// Sends a request of the next session in turn. Returns false if none is due.
  bool send_next(TimePoint now);

 private:
  /// One round of probes for a member.
  struct Search {
    /// A loading member is accepted if no other answers.
    bool accepts_loading_member = false;
    std::size_t open_count = 0;
    Membership::Candidate best;
  };

  struct Session {
    Group group;
    Lease member{};  ///< 0 until a search has found one.
    Lease lookup_member{};
    Subscription subscription;
    /// Null unless a search is open. The probes' callbacks hold weak references.
    std::shared_ptr<Search> search;
    TimePoint search_time;
    /// A member that reports a long delay is kept until then.
    TimePoint move_time_min;
    TimePoint poll_time;
    TimePoint request_time;
    /// The mirror has every change of the group up to then.
    TimePoint confirmation_time = TimePoint::min();
    TimePoint removal_time = TimePoint::min();
    /// The earliest at which each digest is next compared.
    TimePoint watch_comparison_time = TimePoint::min();
    TimePoint publication_comparison_time = TimePoint::min();
    /// Set while the member's list of this server's publications is to be requested from there on.
    std::optional<Position> list_position;
    std::uint32_t member_delay_ms = 0;
    /// The failures and fruitless searches since the member's last Check; at most 2.
    std::uint8_t failure_count = 0;
    bool is_queued = false;

    void record_failure() { failure_count = std::min(failure_count + 1, 2); }
  };

  using ResponseHandler =
      std::function<void(TimePoint now, Session& session, const pb::Response& response)>;

  Session& get_session(UserId user) {
    return sessions_[Group::from_position(get_position(user), sessions_.front().group.depth).index];
  }
  Session* find_session(const Address& member, std::uint32_t stream_id);
  void queue_session(Session& session);
  void schedule_session(Session& session);
  void reset_sessions(TimePoint now);
  /// Returns whether the session must use this supernode as its member.
  bool is_served_locally(TimePoint now, const Session& session) const;
  bool is_member_suitable(TimePoint now, const Session& session, Lease member) const;
  void start_search(TimePoint now, Session& session);
  void handle_probe(TimePoint now, Session& session, const Membership::Candidate& candidate);
  void close_stream(TimePoint now, const Session& session);
  void handle_refusal(TimePoint now, Session& session);
  /// Opens a new stream at `member`, or at none if that is 0.
  void set_member(TimePoint now, Session& session, Lease member);
  /// Returns false if the session has nothing to send.
  bool send_session_request(TimePoint now, Session& session);
  void send_subscription(TimePoint now, Session& session);
  void send_publication(TimePoint now, Session& session, const Bytes& batch);
  void request_publications(TimePoint now, Session& session);
  /// `handler` is not called after a timeout, or if the session has another stream by then.
  void send_request(TimePoint now, const Session& session, pb::Request request,
                    ResponseHandler handler);

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  Feed& client_feed_;
  WatchTable& watches_;
  PublicationTable& publications_;
  ReportRepeater report_repeater_{messenger_, membership_};
  /// Both are indexed by group. The second is dense, because each maintenance reads all of it.
  std::vector<Session> sessions_;
  std::vector<TimePoint> due_times_;
  std::deque<std::uint32_t> queued_groups_;
  RateLimiter move_limiter_;
  TimePoint start_time_;
  /// The sessions without a confirmation.
  std::size_t unloaded_count_ = 0;
  /// When the own table was last current, or else the start.
  TimePoint local_service_time_;
  Duration median_member_delay_ = Duration::max();
};

}  // namespace cedarline::presence
