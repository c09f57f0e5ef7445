#pragma once

#include "supernode/index/group_sessions.hpp"

namespace cedarline::presence {

/// Answers clients' location lookups by asking members of the user's group. When those are slow or
/// may lack the record it asks twice as many, so dead, dropping or loading members cost little.
class LookupResolver {
 public:
  LookupResolver(overlay::Context& context, Messenger& messenger, Membership& membership,
                 GroupSessions& sessions)
      : context_(context), messenger_(messenger), membership_(membership), sessions_(sessions) {}

  /// Returns whether `request` is a retransmission of a lookup in progress.
  bool is_open(const link::RequestHandle& request) const {
    return lookups_.contains({request.link, request.request_id});
  }
  void start_lookup(TimePoint now, const link::RequestHandle& request, UserId user);
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return hedge_times_.empty() ? no_deadline : hedge_times_.begin()->first;
  }

 private:
  using Key = std::pair<link::LinkId, std::uint32_t>;

  struct Lookup {
    link::RequestHandle request;
    UserId user{};
    TimePoint hedge_time;
    std::vector<Lease> queried_members;
    std::size_t open_count = 0;
    /// Sent if no member does better.
    pb::Response answer = make_refusal();
  };

  void send_queries(TimePoint now, const Key& key, Lookup& lookup);
  void handle_response(TimePoint now, const Key& key, Lease member, const pb::Response* response);

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  GroupSessions& sessions_;
  absl::flat_hash_map<Key, Lookup> lookups_;
  absl::btree_set<std::pair<TimePoint, Key>> hedge_times_;
  RateLimiter limiter_;
  RateLimiter hedge_limiter_;
};

}  // namespace cedarline::presence
