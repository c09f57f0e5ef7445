#include "peer/takeover/takeover_monitor.hpp"

#include "protocol/presence/update.hpp"

namespace cedarline::peer {
namespace {

/// Each notice costs one signature verification.
constexpr Rate notice_rate{.units_per_second = 100, .burst_units = 100};

}  // namespace

TakeoverMonitor::TakeoverMonitor(overlay::Context& context, Session& session,
                                 const overlay::AttachmentService& attachments,
                                 overlay::LocationService& locations, ClientFinder find_client)
    : context_(context),
      session_(session),
      attachments_(attachments),
      port_(context.links, link::Channel::takeover, *this),
      validator_(session, attachments, context.random, context.config.policy.liveness_pings,
                 std::bind_front(&TakeoverMonitor::forward_notice, this)) {
  if (context.config.supernode.mode != overlay::SupernodeMode::never) {
    relay_ = std::make_unique<NoticeRelay>(context, port_, locations, std::move(find_client));
  }
}

void TakeoverMonitor::handle_notice_datagram(TimePoint now, const Endpoint& source,
                                             const directory::NoticeDatagram& datagram) {
  if (relay_) {
    relay_->handle_datagram(now, source, datagram);
  } else {
    ++context_.drops.unauthenticated;
  }
}

void TakeoverMonitor::handle_message(TimePoint now, const link::Message& message) {
  if (!message.request) {
    ++context_.drops.malformed;
    return;
  }
  if (message.session && relay_) {
    // Only a link that another peer has initiated carries a session.
    relay_->handle_request(now, message);
  } else if (message.payload.empty()) {
    port_.send_response(now, *message.request, {});
    if (validator_.try_accept_claim(now)) {
      request_proof(now, message.link);
    }
  } else if (std::ranges::equal(message.payload, ticket_request)) {
    wire::Writer ticket;
    if (const overlay::SessionInfo* session = session_.get_session()) {
      crypto::write_ticket(ticket, session->ticket);
    }
    port_.send_response(now, *message.request, ticket.get_view());
  } else {
    handle_notice(now, *message.request, message.payload);
  }
}

// The directory never sends to this client unasked, so its address stays out of the pool.
void TakeoverMonitor::forward_notice(TimePoint now, ByteView signed_notice) {
  const overlay::AddressList& supernodes = attachments_.get_attachments();
  if (!supernodes.empty() && signed_notice.size() == directory::single_notice_size) {
    wire::Writer request;
    port_.send_request(now, port_.connect(now, supernodes.front()), link::Channel::takeover,
                       request.write(lookup_prefix).write_bytes(signed_notice).get_view(),
                       command_timeout, {});
  }
}

// The directory may be out of reach.
void TakeoverMonitor::request_proof(TimePoint now, link::LinkId link) {
  port_.send_request(
      now, link, link::Channel::takeover, {}, command_timeout,
      [this](TimePoint now, std::optional<ByteView> ticket) {
        if (const auto session = ticket && !ticket->empty()
                                     ? presence::verify_encoded_ticket(context_, *ticket)
                                     : std::nullopt) {
          context_.broadcast.handle_session_seen(now, *session);
        }
      });
}

void TakeoverMonitor::handle_notice(TimePoint now, const link::RequestHandle& request,
                                    ByteView signed_notice) {
  if (!notice_limiter_.try_consume(now, notice_rate)) {
    return;
  }
  const auto notice =
      directory::verify_notice(context_.suite, context_.config.network.ticket_keys, signed_notice);
  if (!notice) {
    ++context_.drops.unauthenticated;
    return;
  }
  port_.send_response(now, request, {});
  for (const directory::NewSession& session : notice->sessions) {
    context_.broadcast.handle_session_seen(now, {session.user, session.epoch, session.login_tag});
  }
}

void TakeoverMonitor::handle_timeout(TimePoint now) {
  validator_.handle_timeout(now);
  if (relay_) {
    relay_->handle_timeout(now);
  }
}

}  // namespace cedarline::peer
