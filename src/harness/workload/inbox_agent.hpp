#pragma once

#include "harness/workload/device.hpp"

namespace cedarline::harness {

/// Records missed calls, and reacts to them and to contact requests as an application and its user
/// would: it reads the list, and sometimes clears it or rejects the request.
class InboxAgent {
 public:
  /// Of all its commands. No promise is checked on their replies.
  static constexpr CommandId command_id{std::uint64_t{1} << 61};

  explicit InboxAgent(Device& device) : device_(device) {}

  /// Takes missed_call and contact_request.
  void handle_event(const Event& event);
  void handle_timeout();
  TimePoint poll_timeout() const { return action_time_; }

 private:
  Device& device_;
  TimePoint action_time_ = no_deadline;
  /// Of the latest request, until the action.
  std::optional<UserIndex> request_sender_;
  bool has_missed_call_ = false;
};

}  // namespace cedarline::harness
