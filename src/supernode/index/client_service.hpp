#pragma once

#include <absl/container/btree_map.h>

#include "supernode/index/lookup_resolver.hpp"

namespace cedarline::presence {

/// Serves the attached clients: it grants them its lease, publishes their records and detachments,
/// feeds them the records that they watch, and resolves their lookups.
class ClientService final : private Feed::Owner {
 public:
  ClientService(overlay::Context& context, overlay::SupernodeHost& host, Messenger& messenger,
                Membership& membership);

  void handle_client_attached(TimePoint now, const overlay::AttachedClient& attached);
  void handle_client_detached(TimePoint now, const link::SessionId& session,
                              overlay::DetachReason reason);
  std::optional<pb::Response> handle_request(TimePoint now, const link::Message& message,
                                             const pb::Request& request);

  /// Forwards the ticket to the attached session that it replaces, and detaches that session.
  void handle_newer_ticket(TimePoint now, const std::string& encoded_ticket);

  /// Repeats a greeting, or else sends a batch of updates. Returns false if neither is due.
  bool send_next(TimePoint now);
  void run_maintenance(TimePoint now);

  Feed& get_feed() { return feed_; }
  GroupSessions& get_sessions() { return sessions_; }
  LookupResolver& get_lookups() { return lookups_; }

 private:
  struct RequestState {
    StreamId stream{};
    std::array<StreamId, 3> replaced_streams{};  ///< The latest first.
    RateLimiter publication_limiter;
    RateLimiter subscription_limiter;
    RateLimiter lookup_limiter;
  };

  struct Client {
    Epoch epoch{};
    link::LinkId link{};
    std::uint32_t registration = 0;
    /// Most clients are standbys, which send no request.
    Lazy<RequestState> requests;
  };

  struct Greeting {
    UserId user{};
    std::uint32_t registration = 0;
  };

  void prefetch_records(std::span<const UserId> users) const override {
    watches_.prefetch_records(users);
  }
  const Record* find_record(UserId user) const override { return watches_.find_record(user); }
  bool is_lapsed(UserId user, const Version& version) const override {
    return watches_.is_lapsed(user, version);
  }
  void handle_user_added(TimePoint now, UserId user) override;
  void handle_user_removed(TimePoint now, UserId user) override;
  void handle_stream_failed(TimePoint now, StreamId stream) override;

  void send_greeting(TimePoint now, const Greeting& greeting);
  bool handle_publication(TimePoint now, const link::SessionId& session, ByteView batch);
  pb::Response handle_subscribe(TimePoint now, UserId user, RequestState& requests,
                                link::LinkId link, const pb::Subscribe& request);

  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  Messenger& messenger_;
  Membership& membership_;
  Feed feed_;
  WatchTable watches_;
  GroupSessions sessions_;
  LookupResolver lookups_;
  absl::btree_map<UserId, Client> clients_;
  absl::btree_multimap<TimePoint, Greeting> scheduled_greetings_;
  absl::btree_multimap<TimePoint, link::SessionId> scheduled_detachments_;
  /// The link of each user's lately replaced session, which awaits the newer ticket as proof.
  absl::flat_hash_map<UserId, link::LinkId> replaced_links_;
  std::uint32_t registration_count_ = 0;
  TimePoint lease_check_time_;
  RateLimiter ticket_limiter_;
};

}  // namespace cedarline::presence
