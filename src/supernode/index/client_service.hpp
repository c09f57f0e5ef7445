#pragma once

#include "base/shared_rate_limiter.hpp"
#include "supernode/index/lookup_resolver.hpp"
#include "supernode/index/split_detector.hpp"

namespace cedarline::presence {

/// This supernode as the server of its clients: it publishes their records and detachments, feeds
/// them the records that they watch, and resolves their lookups.
class ClientService final : private Feed::Owner {
 public:
  ClientService(overlay::Context& context, overlay::SupernodeHost& host, Messenger& messenger,
                Membership& membership);

  void handle_client_attached(TimePoint now, const overlay::AttachedClient& client);
  void handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                              overlay::DetachReason reason);
  std::optional<pb::Response> handle_request(TimePoint now, const link::Message& message,
                                             const pb::Request& request);

  /// Forwards the ticket to the attached session that it replaces, and detaches that session.
  void handle_newer_ticket(TimePoint now, const Sender& sender, const std::string& encoded_ticket);
  /// `own_staleness` is that of this supernode's table as a member.
  void run_maintenance(TimePoint now, bool is_sweep_due, Duration own_staleness);

  Feed& get_feed() { return feed_; }
  GroupSessions& get_sessions() { return sessions_; }
  LookupResolver& get_lookups() { return lookups_; }

 private:
  struct Client {
    Epoch epoch{};
    StreamId newest_stream{};
    TimePoint publication_time = TimePoint::min();
    /// Of the first refusal since its last subscription was admitted.
    TimePoint refusal_time = TimePoint::min();
    RateLimiter publication_limiter;
    RateLimiter subscription_limiter;
    RateLimiter lookup_limiter;
  };

  const RecordTable& get_records() const override { return watches_.get_records(); }
  bool is_absence_known(UserId user) const override { return !watches_.is_awaited(user); }
  void handle_user_added(TimePoint now, UserId user) override;
  void handle_user_removed(TimePoint now, UserId user) override;
  bool has_room_for_user(UserId user) const override;
  Duration complete_check(TimePoint now, SubscriberKey key, pb::Check& check) override;

  /// Returns how far this supernode is behind, as an estimate for the whole index.
  Duration get_delay() const;
  std::optional<pb::Response> handle_publication(TimePoint now, Client& client,
                                                 const link::SessionId& session, ByteView batch);
  /// Returns false for a new subscription whose records would wait for the uplink. The client
  /// still publishes here until it has another server.
  bool try_admit_subscriber(TimePoint now, Client& client, UserId user,
                            const pb::Subscribe& request);
  /// Returns whether the backlog exceeds `delay_max`, and twice that of another supernode.
  bool is_overloaded(TimePoint now, Duration delay_max) const;
  /// Finds what this supernode cannot confirm, and tells its clients of a change at once.
  void update_confidence(TimePoint now);
  /// Returns supernodes of the larger part of a split pool, if this one is in a smaller part.
  std::vector<Address> list_redirection_targets() const;
  void request_checks(TimePoint now);
  /// Lets all records of this server lapse, unless their clients publish again.
  void replace_lease(TimePoint now);
  /// Returns whether a client that stopped during a long pause of this process may still be live.
  bool is_recovering_from_pause(TimePoint now) const;
  /// Closes the stream of a client that is expected to publish through another server.
  void release_client(TimePoint now, const link::SessionId& session);

  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  Messenger& messenger_;
  Membership& membership_;
  /// The distinct watched users in each quarter of the positions.
  std::array<std::uint32_t, 4> quarter_user_counts_{};
  Feed feed_;
  WatchTable watches_;
  PublicationTable publications_;
  GroupSessions sessions_;
  LookupResolver lookups_;
  /// Those that have sent a request, which most standbys have not.
  absl::btree_map<UserId, Client> clients_;
  SharedRateLimiter ticket_limiter_;
  SplitDetector split_detector_;
  TimePoint maintenance_time_ = no_deadline;
  /// After a pause of this process, a timeout says nothing of a client until it could have
  /// returned.
  TimePoint timeout_report_time_min_ = TimePoint::min();
  /// The end of the recovery from a long pause, or no_deadline if none is in progress.
  TimePoint pause_recovery_time_ = no_deadline;
  /// As of the last sweep.
  std::uint64_t unconfirmed_ranges_ = 0;
};

}  // namespace cedarline::presence
