#pragma once

#include <absl/container/flat_hash_map.h>

#include "supernode/index/group_sessions.hpp"

namespace cedarline::presence {

/// Answers clients' location lookups by asking members of the user's group. It asks another member
/// when one is slow or has no record, so a dead, dropping or still loading member costs little.
class LookupResolver {
 public:
  LookupResolver(Messenger& messenger, Membership& membership, GroupSessions& sessions,
                 std::uint32_t uplink_kbps);

  /// Returns whether `request` is a retransmission of a lookup in progress.
  bool is_open(const link::RequestHandle& request) const;
  void start_lookup(TimePoint now, const link::RequestHandle& request, UserId user);
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return timers_.empty() ? no_deadline : timers_.front().first; }

 private:
  using Key = std::pair<link::LinkId, std::uint32_t>;

  struct Lookup {
    link::RequestHandle request;
    UserId user{};
    TimePoint deadline;
    std::vector<Lease> queried_members;
    int response_count = 0;
    int miss_count = 0;
  };

  Lease select_member(TimePoint now, const Lookup& lookup);
  void send_query(TimePoint now, const Key& key, Lookup& lookup);
  void handle_response(TimePoint now, const Key& key, const pb::Response* response);

  Messenger& messenger_;
  Membership& membership_;
  GroupSessions& sessions_;
  absl::flat_hash_map<Key, Lookup> lookups_;
  std::deque<std::pair<TimePoint, Key>> timers_;
  /// The users of recent misses, indexed by user id modulo the size.
  std::array<UserId, 16> missed_users_{};
  Rate rate_;
  RateLimiter limiter_;
};

}  // namespace cedarline::presence
