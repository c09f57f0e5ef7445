#include "peer/takeover/takeover_monitor.hpp"

namespace cedarline::peer {
namespace {

/// Each notice costs one signature verification.
constexpr Rate notice_rate{.units_per_second = 100, .burst_units = 100};

}  // namespace

TakeoverMonitor::TakeoverMonitor(overlay::Context& context, Session& session,
                                 overlay::LocationService& locations, ClientFinder find_client)
    : context_(context),
      port_(context.links, link::Channel::takeover, *this),
      validator_(session, context.random) {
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
  // Only a link that another peer has initiated carries a session.
  if (message.session && relay_) {
    relay_->handle_request(now, *message.request, message.payload);
    return;
  }
  if (message.payload.empty()) {
    // The supernode has seen a newer ticket.
    port_.send_response(now, *message.request, {});
    validator_.handle_claim(now);
    return;
  }
  if (!notice_limiter_.try_consume(now, notice_rate)) {
    return;
  }
  const auto notice = directory::verify_notice(context_.suite, context_.config.network.ticket_keys,
                                               message.payload);
  if (!notice) {
    ++context_.drops.unauthenticated;
    return;
  }
  port_.send_response(now, *message.request, {});
  for (const directory::NewSession& session : notice->sessions) {
    context_.broadcast.handle_session_seen(now, {session.user, Epoch{session.epoch}});
  }
}

void TakeoverMonitor::handle_timeout(TimePoint now) {
  validator_.handle_timeout(now);
  if (relay_) {
    relay_->handle_timeout(now);
  }
}

}  // namespace cedarline::peer
