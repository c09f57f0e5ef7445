#pragma once

#include <absl/container/btree_map.h>

#include "supernode/index/membership.hpp"

namespace cedarline::presence {

/// Repeats a server's reports of detached records until a member that can broadcast them has
/// acknowledged them. The repetitions have the priority of pings: those keep the server's lease
/// live, and with it the records, however long its bulk traffic waits. If even they fail, the
/// server must replace its lease.
class ReportRepeater {
 public:
  ReportRepeater(Messenger& messenger, Membership& membership)
      : messenger_(messenger), membership_(membership) {}

  /// Call it when the report is queued as bulk traffic.
  void add_report(TimePoint now, UserId user, const Version& version);
  /// `response` is that of `member` to the publication of `batch`.
  void handle_response(Lease member, ByteView batch, const pb::Response& response);
  /// Returns whether this supernode's uplink keeps a report from every member.
  bool is_stalled(TimePoint now) const;
  void clear_reports() { reports_.clear(); }
  /// Sends the repetitions that are due. `get_linked_member` returns a member of the user's group
  /// that needs no handshake, or 0.
  void send_repetitions(TimePoint now, const std::function<Lease(UserId)>& get_linked_member);

 private:
  struct Report {
    Version version;
    TimePoint send_time;
    TimePoint start_time;
    bool is_repeated = false;
    /// A member that is too slow to broadcast it has answered.
    bool is_answered = false;
  };

  /// Returns whether the uplink is too slow for any subscriber, whatever the backlog.
  bool is_uplink_slow() const {
    return messenger_.get_budget().get_transfer_delay() > service_delay_max;
  }
  /// Returns a random holder of the group of `user`, other than this supernode if there is one.
  Lease select_holder(TimePoint now, UserId user) const;
  void send_reports(TimePoint now, UserId first_user, Lease member);

  Messenger& messenger_;
  Membership& membership_;
  /// One for each client that has left in the last presence_lag_max, at most.
  absl::btree_map<UserId, Report> reports_;
  RateLimiter limiter_;
};

}  // namespace cedarline::presence
