#pragma once

#include "base/rate_limiter.hpp"
#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Asks the directory whether this session, and that of the call party, are still current: slowly
/// at all times, soon after a takeover notice may have been missed or lost, and by
/// polling while none can arrive. The session acts on the answer. No answer changes nothing.
class SessionValidator {
 public:
  /// Takes a notice, of any user, that a poll has brought for this client's supernode.
  using NoticeHandler = std::function<void(TimePoint now, ByteView signed_notice)>;

  SessionValidator(Session& session, const overlay::AttachmentService& attachments, Random& random,
                   bool has_liveness_pings, NoticeHandler handle_notice = {})
      : session_(session),
        attachments_(attachments),
        random_(random),
        handle_notice_(std::move(handle_notice)),
        has_liveness_pings_(has_liveness_pings) {}

  void handle_change(TimePoint now, overlay::Change change);
  void set_call_party(TimePoint now, std::optional<UserId> user);
  void set_notice_route(TimePoint now, const overlay::NoticeRoute& route);
  void handle_link_datagram(TimePoint now);
  void handle_notice_holders_lost(TimePoint now, bool is_hint_update_pending);
  /// See Listener::handle_takeover_claimed. Returns false without a session, or over the rate
  /// limit, which defers the validation.
  bool try_accept_claim(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return std::min(validation_time_, poll_time_); }

 private:
  Duration draw_interval() const;
  /// Returns nothing while no poll is needed.
  std::optional<Duration> get_poll_interval() const;
  void schedule_first_poll(TimePoint now);
  void send_poll(TimePoint now);
  /// Sends a request by `deadline`, and repeats it until the directory answers.
  void require_validation(TimePoint deadline);
  void restart_backoff(TimePoint now);
  void validate_silence_if_attached(TimePoint now);
  void handle_result(std::uint32_t requirement_count, TimePoint now, const Result<>& result);

  Session& session_;
  const overlay::AttachmentService& attachments_;
  Random& random_;
  NoticeHandler handle_notice_;
  /// no_deadline without a session.
  TimePoint validation_time_ = no_deadline;
  /// A validation follows the repair of the route, which does not bring every missed notice.
  TimePoint poll_time_ = no_deadline;
  overlay::NoticeRoute route_;
  TimePoint last_link_datagram_time_;
  RateLimiter claim_limiter_;
  std::optional<UserId> call_party_;
  /// Set from a silence or claim until the directory has answered: the number of requests that
  /// failed.
  std::optional<std::uint16_t> failure_count_;
  /// Of the calls of require_validation. A request that was sent at a lower count may have been
  /// answered before the latest silence or claim.
  std::uint32_t requirement_count_ = 0;
  /// A silence has ended while the route was detached.
  bool has_unvalidated_silence_ = false;
  /// A peer has said that the session is replaced, and no validation has succeeded since.
  bool has_open_claim_ = false;
  bool has_liveness_pings_;
};

}  // namespace cedarline::peer
