#pragma once

#include "peer/takeover/notice_relay.hpp"
#include "peer/takeover/session_validator.hpp"

namespace cedarline::peer {

/// Learns that this peer's session, or that of its call party or of an attached client, has been
/// replaced, and broadcasts that through handle_session_seen.
class TakeoverMonitor final : public overlay::Component, private link::Handler {
 public:
  TakeoverMonitor(overlay::Context& context, Session& session,
                  const overlay::AttachmentService& attachments,
                  overlay::LocationService& locations, ClientFinder find_client);

  void handle_notice_datagram(TimePoint now, const Endpoint& source,
                              const directory::NoticeDatagram& datagram);
  void handle_link_datagram(TimePoint now) { validator_.handle_link_datagram(now); }

  void handle_change(TimePoint now, overlay::Change change) override {
    validator_.handle_change(now, change);
  }
  void handle_call_party_changed(TimePoint now, std::optional<UserId> user) override {
    validator_.set_call_party(now, user);
  }
  void handle_notice_route_changed(TimePoint now, const overlay::NoticeRoute& route) override {
    validator_.set_notice_route(now, route);
  }
  void handle_notice_holders_lost(TimePoint now, bool is_hint_update_pending) override {
    validator_.handle_notice_holders_lost(now, is_hint_update_pending);
  }
  void handle_takeover_claimed(TimePoint now) override { validator_.try_accept_claim(now); }
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override {
    return std::min(validator_.poll_timeout(), relay_ ? relay_->poll_timeout() : no_deadline);
  }

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  void forward_notice(TimePoint now, ByteView signed_notice);
  void request_proof(TimePoint now, link::LinkId link);
  void handle_notice(TimePoint now, const link::RequestHandle& request, ByteView signed_notice);

  overlay::Context& context_;
  const Session& session_;
  const overlay::AttachmentService& attachments_;
  link::Port port_;
  SessionValidator validator_;
  RateLimiter notice_limiter_;
  /// Null when the owner refuses the supernode role.
  std::unique_ptr<NoticeRelay> relay_;
};

}  // namespace cedarline::peer
