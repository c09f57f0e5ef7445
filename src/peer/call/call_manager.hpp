#pragma once

#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/lazy.hpp"
#include "base/rate_limiter.hpp"
#include "peer/call/call_context.hpp"
#include "peer/call/caller_screen.hpp"
#include "peer/call/inbox_notifier.hpp"
#include "peer/call/invite_filter.hpp"
#include "peer/call/presence_key_exchange.hpp"
#include "peer/call/ring_outcomes.hpp"

namespace cedarline::peer {

class IncomingCall;

/// The client side of calls. It routes each input to its call, and keeps at most one call active.
class CallManager final : public overlay::Component, private link::Handler {
 public:
  CallManager(overlay::Context& context, overlay::DirectoryService& directory,
              overlay::AttachmentService& attachments, overlay::LocationService& locations,
              overlay::ContactService& contacts, overlay::WitnessService& witnesses);
  ~CallManager() override;

  /// Takes the commands of api::Handler::calls. `command.user` is normalized.
  void handle_command(TimePoint now, CommandId id, const Command& command);

  /// See CallContext::may_be_revoked.
  void set_revocation_check(std::function<bool()> check) {
    context_.may_be_revoked = std::move(check);
  }

  /// Fails a `call` command that has no reply yet with `cancelled`.
  void cancel_dial(TimePoint now);

  /// Takes the datagrams of wire::Family::media.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

  /// Drops a frame above audio_frame_size_max, or one for a call that is not connected, is muted or
  /// is held, and then returns false.
  bool send_audio(TimePoint now, CallId call_id, ByteView frame);

  const Call* get_active_call() const { return context_.active_call; }
  TimePoint get_ring_expiry() const;
  std::optional<CallQuality> get_call_quality() const;

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_session_seen(TimePoint now, const overlay::SeenSession& session) override;
  void handle_presence_key_missing(TimePoint now, UserId contact) override {
    key_exchange_.request_key(now, contact);
  }
  void handle_inbox_written(TimePoint now, UserId user) override {
    inbox_notifier_.add_notice(now, user);
  }
  void handle_notice_route_changed(TimePoint /*now*/, const overlay::NoticeRoute& route) override {
    context_.is_directory_silent = route.state == overlay::NoticeRoute::State::directory_silent;
  }
  void handle_timeout(TimePoint now) override { update_calls(now); }
  /// A step of the wall clock brings the expiry forward, which any input of the peer so detects.
  TimePoint poll_timeout() const override {
    return std::min(context_.update_time, get_ring_expiry());
  }
  bool is_ready_to_exit() const override;

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  /// `forwarder` is the attachment that has passed the datagram on, if any has.
  void handle_media_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                             const Address& forwarder);
  void handle_invite(TimePoint now, const call::InviteCopy& copy, const ReturnRoute& route);
  /// Verifies the signed invite in `payload`, and returns its call, or null if it gets none.
  IncomingCall* accept_invite(TimePoint now, ByteView payload, const ReturnRoute& route);
  IncomingCall* find_incoming_call(absl::FunctionRef<bool(const IncomingCall&)> predicate) const;
  bool admit_incoming_call(TimePoint now, const Address& router);
  Result<> place_call(TimePoint now, CommandId id, const Command& command);
  void control_call(TimePoint now, CommandId id, const Command& command);
  bool admit_invite(TimePoint now, const Address& router);
  /// Precedes each input, so that none is handled under a permit that expired during a suspend.
  void run_due_timers(TimePoint now);
  void update_calls(TimePoint now);
  void erase_ended_calls(TimePoint now);

  link::Port port_;
  CallContext context_;
  PresenceKeyExchange key_exchange_{context_};
  InboxNotifier inbox_notifier_{context_};
  CallerScreen caller_screen_{context_};
  /// Besides the active call: incoming calls in setup, and ended calls that are closing.
  std::vector<std::unique_ptr<Call>> calls_;
  std::optional<UserId> call_party_;
  /// Indexed by the attachment that delivers; the last is for every other supernode.
  Lazy<std::array<RateLimiter, attachments_max + 1>> invite_limiters_;
  Lazy<InviteFilter> invite_filter_;
  /// Of the calls that have left `calls_`.
  Lazy<RingOutcomes> ring_outcomes_;
  bool is_shutting_down_ = false;
};

}  // namespace cedarline::peer
