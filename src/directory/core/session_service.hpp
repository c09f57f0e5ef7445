#pragma once

#include "directory/core/answer_checker.hpp"
#include "directory/core/proposal_table.hpp"
#include "directory/core/rate_limits.hpp"
#include "directory/core/role_reports.hpp"
#include "directory/core/service_context.hpp"
#include "directory/core/telemetry_collector.hpp"
#include "protocol/directory/session_request.hpp"

namespace cedarline::directory {

/// Serves the requests of a signed-in session, once authenticated and validated.
class SessionService {
 public:
  using Outcome = ProposalTable::Outcome;

  SessionService(const ServiceContext& context, SessionLimiters& limiters,
                 TelemetryCollector& telemetry)
      : context_(context), limiters_(limiters), telemetry_(telemetry) {}

  void handle_request(TimePoint now, PendingSessionRequest pending);
  void answer_request(TimePoint now, const PendingSessionRequest& pending);
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return held_replies_.empty() ? no_deadline : poll_time_; }

 private:
  /// The reply to a revocation or an `invisible`, until the witnesses have that change.
  struct HeldReply {
    PendingSessionRequest pending;
    Outcome outcome;
    /// Of the journal of floors.
    std::uint64_t position = 0;
    TimePoint deadline;
  };

  void handle_telemetry_report(TimePoint now, const PendingSessionRequest& pending);
  /// Returns whether the log, as far as this replica has applied it, takes the session's commands.
  bool is_session_accepted(const PendingSessionRequest& pending) const;
  /// Returns false unless `pending` is a copy of a request in `proposals_`.
  bool try_share_proposal(TimePoint now, const PendingSessionRequest& pending);
  /// Tells the client to wait for this replica, unless the command is overdue.
  void send_proposal_notice(TimePoint now, const PendingSessionRequest& pending,
                            TimePoint proposal_time);
  /// Proposes the request's command, or else a read.
  void propose_request(TimePoint now, PendingSessionRequest pending);
  /// Returns false unless the pool is large, and this replica takes the session for current.
  bool try_answer_report_early(TimePoint now, const PendingSessionRequest& pending,
                               proto::PoolMember& report);
  /// Returns the limiter that refuses the request, or null.
  const KeyedRateLimiter* apply_rate_limits(TimePoint now, const PendingSessionRequest& pending);
  /// Returns false if the write is to be dropped. Only the log can refuse one.
  bool try_admit_write(TimePoint now, PendingSessionRequest& pending);
  /// `budget_key` selects the budget of SessionLimiters::write_work.
  bool try_charge_write(TimePoint now, const PendingSessionRequest& pending,
                        std::uint64_t budget_key);
  bool try_admit_presence(TimePoint now, PendingSessionRequest& pending);
  GuessStatus charge_guess(TimePoint now, const PendingSessionRequest& pending);
  /// The operation is not set for a read.
  proto::Command build_command(TimePoint now, const PendingSessionRequest& pending) const;
  proto::VerifierChange build_verifier_change(const proto::PasswordChange& change) const;

  void answer_restored_request(TimePoint now, const PendingSessionRequest& pending,
                               const SessionRow& row);
  /// As send_outcome, but it may hold the reply. The caller holds the state's lock.
  void send_witnessed_outcome(TimePoint now, const PendingSessionRequest& pending, Outcome outcome);
  /// Also to the copies of `pending`.
  void send_outcome(const PendingSessionRequest& pending, const Outcome& outcome);
  void send_reply(const Requester& requester, const Outcome& outcome) const;
  /// Returns false unless the request is a deletion that its session has achieved.
  bool try_answer_deletion(TimePoint now, const PendingSessionRequest& pending);
  Failure explain_refused_deletion(const PendingSessionRequest& pending) const;
  /// Has the log remove the requester's deleted contacts, if there are any, before the answer.
  bool try_propose_purge(TimePoint now, const PendingSessionRequest& pending);

  /// `row` is the requester's, whose session is current.
  Outcome evaluate_request(TimePoint now, const PendingSessionRequest& pending,
                           const SessionRow& row);
  Outcome evaluate_password_change(TimePoint now, const PendingSessionRequest& pending,
                                   const SessionRow& row);
  proto::Response evaluate_permit(const SessionRow& callee,
                                  const PendingSessionRequest& pending) const;
  bool has_blocked(const SessionRow& callee, UserId caller) const;
  Outcome find_location(UserId caller, UserId user) const;
  /// The sample starts with `supernodes`.
  proto::Response sample_pool(AddressSample supernodes) const;

  ServiceContext context_;
  RoleReportService role_reports_{context_};
  AnswerChecker answer_checker_{context_};
  ProposalTable proposals_;
  std::vector<HeldReply> held_replies_;
  TimePoint poll_time_;
  SessionLimiters& limiters_;
  TelemetryCollector& telemetry_;
};

}  // namespace cedarline::directory
