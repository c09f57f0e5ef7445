#include "peer/call/signal_sender.hpp"

#include <absl/algorithm/container.h>

#include "protocol/call/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

/// Leaves a margin for the variation of the signal's delay.
constexpr Duration held_signal_interval = call::signal_hold_duration * 3 / 5;
/// The first signal reaches the standbys this much later, so a nearby primary is the only one used.
constexpr Duration standby_delay = 20ms;
/// Beyond it, a retransmission would make the ring late.
constexpr Duration hedged_rtt_min = 500ms;
constexpr std::uint16_t system_port_max = 1023;
/// Signals to addresses that the other end has named, and that have never answered. It bounds what
/// that end can aim at a third party.
constexpr Rate unanswered_rate{.units_per_second = 8, .burst_units = 100};

overlay::AddressList guess_supernodes(const CallContext& context, UserId user) {
  if (user == context.last_callee) {
    return {context.last_callee_router};
  }
  // After a lookup, the caller learns of the ring in four round trips. If that is too late, its own
  // supernodes are the remaining chance, and a good one in a small network.
  const overlay::AddressList cached = context.locations.get_cached_attachments(user);
  return cached.empty() && 4 * context.get_typical_rtt().get_retransmit_timeout() > command_timeout
             ? context.attachments.get_attachments()
             : cached;
}

}  // namespace

SignalSender::SignalSender(CallContext& context, UserId user)
    : context_(context),
      user_(user),
      token_{context.peer.random()},
      locator_(context, user),
      cached_(guess_supernodes(context, user)) {}

void SignalSender::locate_user(Schedule& schedule, TimePoint start_time) {
  locator_.locate_user(schedule, start_time, reported_.empty());
}

void SignalSender::update_routes(TimePoint now) {
  const overlay::AddressList& hinted = locator_.get_hint().supernodes;
  const overlay::AddressList& indexed = locator_.get_indexed_location().supernodes;
  const bool uses_cache = indexed.empty() && reported_.empty();
  const std::array lists{&std::as_const(reported_), &hinted, uses_cache ? &cached_ : &indexed,
                         &locator_.get_forwarders()};
  const auto get_address = [](const Route& route) { return route.endpoint.address; };
  std::erase_if(routes_, [&](const Route& route) {
    return std::ranges::none_of(lists, [&](const overlay::AddressList* list) {
      return absl::c_linear_search(*list, get_address(route));
    });
  });
  for (const overlay::AddressList* list : lists) {
    for (std::size_t index = 0; index < std::min(list->size(), attachments_max); ++index) {
      const Address& address = (*list)[index];
      const bool is_standby = index > 0 && list != &hinted;  // A hint names no primary.
      if (std::ranges::find(routes_, address, get_address) == routes_.end() &&
          context_.may_probe(address)) {
        routes_.push_back({.endpoint = {address, context_.peer.links.get_preferred_protocol()},
                           .start_time = is_standby ? now + standby_delay : now});
      }
    }
  }
}

void SignalSender::restart_signal() {
  for (Route& route : routes_) {
    route.is_due = true;
  }
}

void SignalSender::restart_first_signal() {
  for (Route& route : routes_) {
    route.is_due |= &route == &routes_.front() || route.last_notice.has_value();
  }
}

TimePoint SignalSender::get_send_deadline(const Route& route, Duration interval_min) const {
  if (route.is_due) {
    return route.start_time;
  }
  const bool is_held =
      route.last_notice == call::MediaType::not_attached && !route.timer.is_unanswered();
  // A signal and its reply take two round trips. Earlier copies would multiply the load on the
  // supernodes that survive a mass failure, and the other routes already hedge against a loss.
  const RttEstimator& rtt = context_.get_typical_rtt();
  const Duration interval =
      is_held ? held_signal_interval
              : std::min(2 * rtt.get_rtt() + get_hedge_interval(rtt), held_signal_interval);
  // A distant caller has no time for that, and the hint may name only one live supernode.
  const bool is_hedge = route.timer.get_unanswered_count() == 1 && rtt.get_rtt() > hedged_rtt_min;
  return route.timer.get_retry_time(
      std::max(is_hedge ? Duration(hedge_interval_min) : interval, interval_min));
}

void SignalSender::send_signal(Schedule& schedule, Duration interval_min,
                               const std::function<Bytes()>& encode_payload) {
  const TimePoint now = schedule.now;
  update_routes(now);
  for (Route& route : routes_) {
    if (!schedule.is_due(get_send_deadline(route, interval_min))) {
      continue;
    }
    route.is_due = false;
    route.timer.record_send(now);
    schedule.add_deadline(get_send_deadline(route, interval_min));
    if (!route.last_notice && absl::c_linear_search(reported_, route.endpoint.address) &&
        !unanswered_limiter_.try_consume(now, unanswered_rate)) {
      continue;
    }
    const Bytes payload = encode_payload();
    const wire::Writer datagram =
        call::encode_datagram(call::RelayDatagram{.type = call::RelayType::signal,
                                                  .token = token_,
                                                  .cookie = route.cookie.value_or(call::Cookie{}),
                                                  .user = user_,
                                                  .payload = payload});
    const overlay::AddressList& attachments = context_.attachments.get_attachments();
    const bool sends_directly = (!is_address_hidden_ && context_.peer.config.allows_direct_media) ||
                                absl::c_linear_search(attachments, route.endpoint.address);
    if (sends_directly) {
      context_.send_to_supernode(
          now, link::ServerKind::supernode, route.endpoint, datagram.get_view(),
          is_protocol_confirmed(route) ? Duration{} : now - route.timer.get_first_send_time());
    }
    if (sends_directly ? should_forward(now, route) : !attachments.empty()) {
      forward_signal(now, route, datagram.get_view());
    }
  }
}

// A router acknowledges no signal that it delivers, so its silence alone does not refute a cookie.
bool SignalSender::is_protocol_confirmed(const Route& route) const {
  return route.cookie && (route.endpoint.protocol != Protocol::udp ||
                          !context_.peer.links.get_protocol_selector().is_udp_block_suspected());
}

// A peer behind a firewall that allows few ports can attach only on those, so its attachments show
// the firewall. One that allows few addresses shows only as silence.
bool SignalSender::should_forward(TimePoint now, const Route& route) const {
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  const Address& router = route.endpoint.address;
  if (route.cookie || attachments.empty() || absl::c_linear_search(attachments, router)) {
    return false;
  }
  const bool is_port_filtered = absl::c_all_of(attachments, [&](const Address& attachment) {
    return attachment.port != router.port &&
           (attachment.port <= system_port_max || attachment.port == attachments.front().port);
  });
  if (is_port_filtered && context_.uses_tcp()) {
    return true;
  }
  const auto is_reachable = [&](const Route& other) {
    return other.cookie && !absl::c_linear_search(attachments, other.endpoint.address);
  };
  return route.start_time + get_loss_timeout(context_.get_typical_rtt()) <= now &&
         (is_port_filtered || (context_.uses_tcp() && absl::c_none_of(routes_, is_reachable)));
}

// Each new pair of supernodes costs a handshake, so a route keeps its attachment until that has had
// the time to return a reply.
void SignalSender::forward_signal(TimePoint now, const Route& route, ByteView datagram) {
  constexpr int reply_round_trip_count = 4;
  const Duration period = std::min<Duration>(
      reply_round_trip_count * get_retransmit_interval(context_.get_typical_rtt()), ring_delay_max);
  const auto turn =
      static_cast<std::size_t>(&route - routes_.data() + (now - route.start_time) / period);
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  const Address& attachment = attachments[turn % attachments.size()];
  call::RoutedSignal message;
  message.mutable_forwarded()->set_router(route.endpoint.address.to_integer());
  message.mutable_forwarded()->set_signal(datagram.data(), datagram.size());
  context_.port.send_message(now, context_.port.connect(now, attachment),
                             link::Channel::call_router, wire::serialize_message(message));
}

void SignalSender::handle_notice(const Endpoint& source, const call::MediaDatagram& notice) {
  const auto route = std::ranges::find_if(
      routes_, [&](const Route& entry) { return entry.endpoint.address == source.address; });
  if (route == routes_.end()) {
    return;
  }
  route->timer.record_answer();
  route->last_notice = notice.type;
  if (!notice.is_forwarded()) {
    route->is_due |=
        notice.type == call::MediaType::challenge && (!route->cookie || route->endpoint != source);
    route->endpoint = source;
    route->cookie = notice.cookie;
  }
}

overlay::AddressList SignalSender::list_replying_supernodes() const {
  overlay::AddressList supernodes;
  for (const Route& route : routes_) {
    if (route.last_notice == call::MediaType::signal_reply && supernodes.size() < attachments_max) {
      supernodes.push_back(route.endpoint.address);
    }
  }
  return supernodes;
}

}  // namespace cedarline::peer
