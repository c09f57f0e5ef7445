#pragma once

#include "peer/call/call.hpp"

namespace cedarline::peer {

/// Locates and invites the callee until one of its sessions rings, then answers the `call` command.
class OutgoingCall final : public Call {
 public:
  OutgoingCall(CallContext& context, TimePoint now, CommandId command_id, CallId id,
               const std::string& callee_name);

  bool handle_datagram(TimePoint now, const Endpoint& source,
                       const call::MediaDatagram& datagram) override;
  bool is_incoming() const override { return false; }
  /// Takes the attachments that the callee names in an invite of its own.
  void set_callee_supernodes(const overlay::AddressList& supernodes) {
    signals_.set_reported_supernodes(supernodes);
  }
  /// Ends this dial, and answers its command with `id`, the callee's own call to this user.
  void merge_into(TimePoint now, CallId id);

 private:
  void update_stage(Schedule& schedule) override;
  void apply_remote_phase(TimePoint now) override;
  void handle_remote_end(TimePoint now, EndCause cause) override;
  void handle_setup_failure(TimePoint now, EndCause cause) override;
  void handle_ring_end(TimePoint now, EndCause cause, CallEndReason reason,
                       bool is_connected) override;

  void send_invites(Schedule& schedule, const overlay::SessionInfo& session);
  void store_open_report(Schedule& schedule);
  void withdraw_open_report(TimePoint now);
  void handle_invite_reply(TimePoint now, ByteView payload);
  Error describe_failure(EndCause cause) const;
  /// For a dial that has timed out.
  CallFailureCause find_failure_cause() const;
  /// Returns nothing for an end that says nothing about the network.
  std::optional<CallOutcome> classify_failure(TimePoint now, EndCause cause) const;
  void report_outcome(TimePoint now, CallOutcome outcome) const;

  CommandId command_id_;
  TimePoint reply_deadline_;
  SignalSender signals_;
  crypto::ExchangeKeyPair ephemeral_keys_;
  Bytes invite_;
  /// The callee's epoch in the date of invite_; 0 if it has no date.
  Epoch dated_epoch_{};
  /// The reply that the connection was opened from.
  Bytes reply_;
  std::uint32_t reply_serial_ = 0;
  bool has_open_report_ = false;
  TimePoint ring_overdue_time_ = never;
  std::optional<TimePoint> locate_start_time_;
  std::optional<CallId> merged_id_;
};

/// Returns the active call if it is dialling `user` and has not rung, and otherwise null.
OutgoingCall* find_dial(const CallContext& context, UserId user);

}  // namespace cedarline::peer
