#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Answers the permit request of an `answer` command from the applied state, without a command and
/// without a wait for the log. That state may lack the latest entries, so the reply is no permit:
/// it counts only together with the caller's acceptance (docs/permits.md, models/answers.pml).
class AnswerChecker {
 public:
  explicit AnswerChecker(const ServiceContext& context) : context_(context) {}

  /// Takes every permit request. If it returns false, the caller proposes the request to the log,
  /// which alone refuses one.
  bool try_answer_request(TimePoint now, const PendingSessionRequest& pending);

 private:
  bool is_call_permitted(TimePoint now, const PendingSessionRequest& pending) const;

  const ServiceContext& context_;
  TimePoint read_proposal_time_ = TimePoint::min();
  /// The applied state has every entry that was committed before this time.
  TimePoint state_time_ = TimePoint::min();
};

}  // namespace cedarline::directory
