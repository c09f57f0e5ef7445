#pragma once

#include "peer/call/call.hpp"

namespace cedarline::peer {

/// Rings once the caller has confirmed the handshake, and only while it holds a ring permit.
class IncomingCall final : public Call {
 public:
  /// `invite` is the verified content of `payload`. Sends the reply, numbered `serial`.
  IncomingCall(CallContext& context, TimePoint now, const call::Invite& invite, ByteView payload,
               const ReturnRoute& route, std::uint32_t serial);

  bool handle_repeated_invite(TimePoint now, ByteView invite, const ReturnRoute& route) override;
  bool is_answerable() const override { return get_stage() == Stage::ringing || merged_dial_id_; }
  bool has_id(CallId id) const override { return Call::has_id(id) || id == merged_dial_id_; }
  bool is_incoming() const override { return true; }
  TimePoint get_ring_expiry() const override {
    return get_stage() == Stage::ringing ? permit_expiry_ : no_deadline;
  }

  /// Returns the supernode that first delivered the invite.
  const Address& get_router() const { return router_; }
  TimePoint get_creation_time() const { return creation_time; }

 private:
  void update_stage(Schedule& schedule) override;
  void update_setup(Schedule& schedule);
  void announce_ring(TimePoint now);
  void renew_permit(Schedule& schedule);
  void handle_permit(TimePoint now, const Result<overlay::RingPermit>& permit);

  CallbackScope callbacks_;
  Address router_;
  Bytes invite_;
  Bytes reply_;
  TimePoint permit_request_time_ = never;
  TimePoint permit_expiry_ = never;
  std::optional<EndCause> permit_refusal_;
  /// The id of this user's own dial to the caller, which this call has replaced.
  std::optional<CallId> merged_dial_id_;
};

}  // namespace cedarline::peer
