#pragma once

#include "base/rate_limiter.hpp"
#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Asks the directory whether this session, and that of the call party, are still current: slowly
/// at all times, and soon after a silence in which a takeover notice may have been missed. The
/// session acts on the answer. No answer changes nothing.
class SessionValidator {
 public:
  SessionValidator(Session& session, Random& random) : session_(session), random_(random) {}

  void handle_change(TimePoint now, overlay::Change change);
  void set_call_party(TimePoint now, std::optional<UserId> user);
  void handle_link_datagram(TimePoint now);
  /// See Listener::handle_takeover_claimed. Returns false without a session, or over the rate
  /// limit.
  bool try_accept_claim(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return validation_time_; }

 private:
  Duration draw_interval() const;
  void handle_result(TimePoint now, const Result<>& result);

  Session& session_;
  Random& random_;
  /// no_deadline without a session.
  TimePoint validation_time_ = no_deadline;
  TimePoint last_link_datagram_time_;
  RateLimiter claim_limiter_;
  std::optional<UserId> call_party_;
  /// Set from a silence or claim until the directory has answered: the number of requests that
  /// failed.
  std::optional<std::uint16_t> failure_count_;
};

}  // namespace cedarline::peer
