#pragma once

#include "peer/call/call.hpp"
#include "peer/call/caller_screen.hpp"
#include "peer/call/permit_renewer.hpp"
#include "peer/call/ring_outcomes.hpp"

namespace cedarline::peer {

/// Rings once the invite is proven fresh, and only while it holds a ring permit. Connects only with
/// a permit that was requested after the answer, or once the caller's clock has shown that the
/// permit of the ring was still valid (models/answers.pml).
class IncomingCall final : public Call {
 public:
  /// `is_new` says that no invite of this dial has reached this process before.
  IncomingCall(CallContext& context, CallerScreen& screen, TimePoint now,
               const call::Invite& invite, bool is_new, const ReturnRoute& route);

  /// Returns whether `signed_invite` is the one that set_invite last took.
  bool has_invite(ByteView signed_invite) const;
  /// Returns whether `invite` is of the dial that this call began with.
  bool has_same_dial(const call::Invite& invite) const;
  /// `invite` is the verified content of `signed_invite`, and has_same_dial.
  void set_invite(TimePoint now, const call::Invite& invite, ByteView signed_invite);
  /// Replies to a copy of the invite that the caller sent `age` after its dial.
  void handle_invite(TimePoint now, Duration age, const ReturnRoute& route);

  /// Requires is_answerable. The call connects, and the reply follows, once the answer is
  /// confirmed. Audio is sent from now on.
  void answer_call(TimePoint now, CommandId id);
  /// Fails an `answer` that still waits when the call has ended.
  void fail_open_answer();

  /// Ends a call that has rung, by a decision of this end that its caller may miss.
  void end_ring(TimePoint now, EndCause cause);
  /// A `presence` of busy, away or offline says that the user has not decided, and why.
  void reject_call(TimePoint now, Presence presence);
  /// Corrects the missed call of a ring that has ended: it had not reached the user.
  void report_user_offline(TimePoint now) const {
    report_dial(now, caller_key_, MissedCallReason::offline);
  }
  /// Returns nothing unless end_ring has ended the call.
  std::optional<RingOutcome> get_ring_outcome() const;
  /// Ends a new call without a ring, and tells its caller how the earlier ring of its dial ended.
  void repeat_ring_outcome(TimePoint now, EndCause cause);

  bool is_answerable() const override {
    return (get_stage() == Stage::ringing && !answer_command_) || merged_dial_id_;
  }
  bool has_id(CallId id) const override { return Call::has_id(id) || id == merged_dial_id_; }
  bool is_incoming() const override { return true; }
  TimePoint get_ring_expiry() const override;

  /// Returns the supernode that first delivered the invite.
  const Address& get_router() const { return router_; }
  TimePoint get_creation_time() const { return creation_time; }

 private:
  void update_stage(Schedule& schedule) override;
  void handle_setup_failure(TimePoint now, EndCause cause) override;
  void handle_ring_end(TimePoint now, EndCause cause, CallEndReason reason,
                       bool is_connected) override;
  bool has_open_answer() const override { return answer_command_.has_value(); }
  bool is_answer_confirmed(Schedule& schedule) const;
  void report_unconfirmed_answer(Schedule& schedule);
  bool has_ring_expired(Schedule& schedule);
  void update_setup(Schedule& schedule);
  bool is_of_current_session() const;
  bool is_fresh(TimePoint now) const;
  bool can_notify_caller(TimePoint now) const;
  bool expects_prompt_path() const;
  void notify_forwarded_caller(TimePoint now);
  /// Requires a permit.
  TimePoint get_ring_deadline() const;
  bool is_ring_due(Schedule& schedule) const;
  void announce_ring(TimePoint now);

  PermitRenewer permits_;
  CallerScreen& screen_;
  CallerScreen::Caller caller_;
  Address router_;
  Bytes signed_invite_;
  crypto::PublicKey caller_key_;
  bool is_new_;
  /// This user has dialled the caller during the setup.
  bool has_crossed_dial_ = false;
  /// The ring has not reached the user.
  bool is_user_offline_ = false;
  bool has_reported_answer_ = false;
  std::optional<EndCause> ring_end_cause_;
  /// Waits for its confirmation.
  std::optional<CommandId> answer_command_;
  TimePoint answer_time_;
  /// Set while a step of the wall clock has voided the permit.
  std::optional<TimePoint> renewal_deadline_;
  TimePoint permit_time_ = no_deadline;
  /// The log time in an invite that was dated for this session.
  std::optional<Duration> invite_log_time_;
  /// Estimates, which a supernode can shift. It could as well drop the invite.
  TimePoint dial_time_ = no_deadline;
  /// The shortest one-way delay between the ends, and when the first reply was sent.
  Duration transit_time_ = Duration::max();
  TimePoint reply_time_ = no_deadline;
  Duration caller_rtt_;
  Bytes reply_;
  /// Of forwarded copies of the invite. Each can still carry the notice of the ring.
  std::vector<ReturnRoute> notice_routes_;
  /// The notice of the ring needs no first packet, because the invite was forwarded.
  bool is_forwarded_ = false;
  /// The id of this user's own dial to the caller, which this call has replaced.
  std::optional<CallId> merged_dial_id_;
};

/// Returns whether this peer has a call that excludes one from `caller`. Its own dial to that user
/// does not. Nor does a call with that session, which has ended it, or it could not have dialled.
bool is_busy_for(const CallContext& context, const link::SessionId& caller);

}  // namespace cedarline::peer
