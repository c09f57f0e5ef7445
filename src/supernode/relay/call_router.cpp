#include "supernode/relay/call_router.hpp"

#include "link/link_table.hpp"
#include "protocol/call/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

/// Signals to one user without a cookie. Past it, senders must prove their address, so a flood from
/// spoofed addresses costs real callers one round trip and nothing else.
constexpr Rate unvalidated_user_rate{.units_per_second = 10, .burst_units = 20};
/// Signals with a cookie to one user: from one endpoint, from one IP address, and from everyone.
constexpr Rate endpoint_rate{.units_per_second = 10, .burst_units = 10};
constexpr Rate ip_rate{.units_per_second = 50, .burst_units = 50};
constexpr Rate user_rate{.units_per_second = 120, .burst_units = 80};
/// Signals that are forwarded for one client, and the notices that return to it.
constexpr Rate forwarding_rate{.units_per_second = 40, .burst_units = 200};
/// The charge for a signal that needs a new link. The client chooses the address, so this bounds
/// the hellos that it can aim at a third party, which is sent nothing else.
constexpr double new_link_cost = 20;
/// The shares of the uplink for all signals without and with a cookie. With their replies they fit
/// the share of TrafficClass::call_setup.
constexpr double unvalidated_uplink_share = 0.07;
constexpr double validated_uplink_share = 0.13;
/// After a mass failure most signals are for users who are not attached, and the notices that say
/// so must not displace the signals that can be delivered.
constexpr double not_attached_uplink_share = 0.02;
/// About the size of the headers around a signal's payload, and of a notice.
constexpr std::size_t datagram_overhead_size = 60;
constexpr std::size_t limiter_table_size_min = 256;
constexpr std::size_t limiter_table_size_max = 65'536;
constexpr std::size_t held_signals_max = 256;

constexpr Duration return_route_lifetime = 3s;
constexpr std::size_t return_routes_max = 8192;

}  // namespace

CallRouter::CallRouter(overlay::Context& context, overlay::SupernodeHost& host, Relay& relay,
                       InvisibleUserLocator locate_invisible_user)
    : context_(context),
      host_(host),
      relay_(relay),
      locate_invisible_user_(std::move(locate_invisible_user)),
      port_(context.links, link::Channel::call_router, *this),
      validator_(context),
      hash_seed_(context.random()),
      unvalidated_user_limiters_(std::clamp<std::size_t>(
          context.config.supernode.capacity, limiter_table_size_min, limiter_table_size_max)),
      endpoint_limiters_(unvalidated_user_limiters_),
      ip_limiters_(unvalidated_user_limiters_),
      user_limiters_(unvalidated_user_limiters_),
      forwarding_limiters_(unvalidated_user_limiters_) {}

void CallRouter::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  handle_signal(now, {source}, datagram);
}

void CallRouter::handle_signal(TimePoint now, const Origin& origin, ByteView datagram) {
  const auto signal = call::parse_relay_datagram(datagram);
  if (!signal || signal->type != call::RelayType::signal) {
    ++context_.drops.malformed;
    return;
  }
  if (context_.drops_forwarded_traffic) {
    return;
  }
  const overlay::AttachedClient* client = host_.find_client(signal->user);
  // The notice goes first, so that its delay does not depend on whether the user is invisible.
  if ((client == nullptr || client->is_invisible) && !origin.is_from_member &&
      try_consume_uplink(now, not_attached_limiter_, not_attached_uplink_share, 0)) {
    send_notice(now, origin, call::MediaType::not_attached, signal->token);
  }
  if (client != nullptr) {
    route_signal(now, origin, *signal, *client, std::nullopt);
  } else if (signal->payload.size() >= call::notice_size) {
    hold_signal(now, origin, signal->user, datagram);
    forward_to_invisible_user(now, origin, *signal, datagram);
  }
}

void CallRouter::forward_to_invisible_user(TimePoint now, const Origin& origin,
                                           const call::RelayDatagram& signal, ByteView datagram) {
  overlay::AddressList routers =
      origin.is_from_member ? overlay::AddressList() : locate_invisible_user_(signal.user);
  routers.erase(std::remove(routers.begin(), routers.end(), host_.get_public_address()),
                routers.end());
  if (routers.empty() || !admit_signal(now, origin, signal)) {
    return;
  }
  call::RoutedSignal routed;
  call::ForwardedSignal& forwarded = *routed.mutable_forwarded();
  forwarded.set_sender(add_return_route(now, origin, signal, true));
  forwarded.set_signal(datagram.data(), datagram.size());
  forwarded.set_is_from_member(true);
  for (const Address& router : routers) {
    port_.send_message(now, port_.connect(now, router), link::Channel::call_router,
                       wire::serialize_message(routed));
  }
}

// Any other notice would show the sender that the signal was passed on.
void CallRouter::handle_invisible_user_reply(TimePoint now, ReturnRoute& route, ByteView notice) {
  const auto reply = call::parse_media_datagram(notice);
  if (reply && reply->type == call::MediaType::signal_reply && reply->token == route.token &&
      !reply->payload.empty() && reply->payload.size() <= route.reply_size_max) {
    route.reply_size_max = 0;
    send_notice(now, route.origin, call::MediaType::signal_reply, route.token, reply->payload);
  }
}

void CallRouter::hold_signal(TimePoint now, const Origin& origin, UserId user, ByteView datagram) {
  const auto previous = std::ranges::find_if(held_signals_, [&](const HeldSignal& held) {
    return held.user == user && held.origin == origin;
  });
  if (previous != held_signals_.end()) {
    held_signals_.erase(previous);
  }
  while (!held_signals_.empty() &&
         (held_signals_.front().expiry <= now || held_signals_.size() >= held_signals_max)) {
    held_signals_.pop_front();
  }
  held_signals_.push_back({user, origin, now + call::signal_hold_duration, to_bytes(datagram)});
}

void CallRouter::handle_client_attached(TimePoint now, const overlay::AttachedClient& client) {
  std::erase_if(held_signals_, [&](const HeldSignal& held) {
    const bool is_deliverable = held.user == client.session.user && now < held.expiry;
    if (is_deliverable) {
      route_signal(now, held.origin, *call::parse_relay_datagram(held.datagram), client,
                   now + call::signal_hold_duration - held.expiry);
    }
    return is_deliverable || held.expiry <= now;
  });
}

void CallRouter::route_signal(TimePoint now, const Origin& origin,
                              const call::RelayDatagram& signal,
                              const overlay::AttachedClient& client,
                              std::optional<Duration> hold_duration) {
  if (!admit_signal(now, origin, signal)) {
    // The not_attached notice has a cookie too.
    if (!client.is_invisible && !is_validated(now, origin, signal)) {
      send_notice(now, origin, call::MediaType::challenge, signal.token);
    }
    return;
  }
  call::RoutedSignal routed;
  routed.set_return_id(add_return_route(now, origin, signal, hold_duration || client.is_invisible));
  routed.set_payload(signal.payload.data(), signal.payload.size());
  routed.set_observed_address(client.address.to_integer());
  routed.set_hold_duration_ms(to_milliseconds(hold_duration.value_or(Duration{})).count());
  routed.set_can_relay(relay_.can_admit(call::Reservation::FIRST_PATH));
  routed.set_is_forwarded(origin.is_forwarded());
  port_.send_message(now, client.link, link::Channel::call_client, wire::serialize_message(routed));
}

bool CallRouter::try_consume_uplink(TimePoint now, RateLimiter& limiter, double share,
                                    std::size_t payload_size) const {
  const double bytes_per_second =
      std::max<double>(context_.get_uplink_kbps() * 1000.0 / 8 * share, datagram_size_max);
  return limiter.try_consume(now, {bytes_per_second, bytes_per_second},
                             static_cast<double>(datagram_overhead_size + payload_size));
}

RateLimiter& CallRouter::get_limiter(LimiterTable& table, UserId user, std::uint64_t key) const {
  return table[hash_integers(hash_seed_, user, key) % table.size()];
}

bool CallRouter::is_validated(TimePoint now, const Origin& origin,
                              const call::RelayDatagram& signal) {
  return origin.is_forwarded() || validator_.is_cookie_valid(now, origin.endpoint, signal.cookie);
}

bool CallRouter::admit_signal(TimePoint now, const Origin& origin,
                              const call::RelayDatagram& signal) {
  const auto try_consume = [&](LimiterTable& table, std::uint64_t key, const Rate& rate) {
    return get_limiter(table, signal.user, key).try_consume(now, rate);
  };
  const std::size_t size = signal.payload.size();
  const Endpoint& source = origin.endpoint;
  if (is_validated(now, origin, signal)) {
    return try_consume(endpoint_limiters_, source.to_integer() ^ to_underlying(origin.sender),
                       endpoint_rate) &&
           try_consume(ip_limiters_, source.address.ip, ip_rate) &&
           try_consume(user_limiters_, 0, user_rate) &&
           try_consume_uplink(now, validated_limiter_, validated_uplink_share, size);
  }
  return try_consume(unvalidated_user_limiters_, 0, unvalidated_user_rate) &&
         try_consume_uplink(now, unvalidated_limiter_, unvalidated_uplink_share, size);
}

CallRouter::ReturnRoute* CallRouter::find_return_route(TimePoint now, std::uint64_t return_id) {
  const std::uint64_t index = return_id - first_return_id_;
  return index < return_routes_.size() && now < return_routes_[index].expiry
             ? &return_routes_[index]
             : nullptr;
}

std::uint64_t CallRouter::add_return_route(TimePoint now, const Origin& origin,
                                           const call::RelayDatagram& signal, bool has_notice) {
  // The source may be forged, so a notice that it has drawn counts against the reply.
  const std::size_t size = signal.payload.size();
  const std::size_t notice_size =
      has_notice && !is_validated(now, origin, signal) ? std::min(size, call::notice_size) : 0;
  while (!return_routes_.empty() &&
         (return_routes_.front().expiry <= now || return_routes_.size() >= return_routes_max)) {
    return_routes_.pop_front();
    ++first_return_id_;
  }
  return_routes_.push_back(
      {origin, signal.token, signal.user, size - notice_size, now + return_route_lifetime});
  return first_return_id_ + return_routes_.size() - 1;
}

void CallRouter::send_notice(TimePoint now, const Origin& origin, call::MediaType type,
                             call::Token token, ByteView payload) {
  if (!origin.is_forwarded()) {
    validator_.send_notice(now, origin.endpoint, type, token, TrafficClass::call_setup, payload);
    return;
  }
  const wire::Writer notice = call::encode_datagram(
      call::MediaDatagram{.type = type,
                          .token = token,
                          .cookie = validator_.compute_cookie(now, origin.endpoint),
                          .payload = payload});
  call::RoutedSignal routed;
  routed.mutable_forwarded()->set_sender(to_underlying(origin.sender));
  routed.mutable_forwarded()->set_notice(notice.get_view().data(), notice.size());
  port_.send_message(now, origin.link, link::Channel::call_router, wire::serialize_message(routed));
}

void CallRouter::handle_message(TimePoint now, const link::Message& message) {
  auto routed = wire::parse_message<call::RoutedSignal>(message.payload);
  if (!routed || routed->payload().empty() != routed->has_forwarded()) {
    ++context_.drops.malformed;
  } else if (routed->has_forwarded()) {
    handle_forwarded_signal(now, message, std::move(*routed));
  } else {
    handle_reply(now, message, *routed);
  }
}

void CallRouter::handle_reply(TimePoint now, const link::Message& message,
                              const call::RoutedSignal& reply) {
  ReturnRoute* found_route = find_return_route(now, reply.return_id());
  if (found_route == nullptr) {
    return;
  }
  ReturnRoute& route = *found_route;
  if (!message.session || message.session->user != route.user ||
      reply.payload().size() > route.reply_size_max) {
    ++context_.drops.unauthenticated;
    return;
  }
  if (std::exchange(route.has_reply, true) || !route.origin.is_forwarded()) {
    route.reply_size_max = 0;
  }
  if (const auto secret = wire::parse_fixed_field<crypto::ShortKey>(reply.relay_secret())) {
    relay_.reserve_provisionally(now, message, *secret);
  }
  send_notice(now, route.origin, call::MediaType::signal_reply, route.token,
              as_byte_view(reply.payload()));
}

// The forwarding supernode keeps no state: a notice names the client that it returns to.
void CallRouter::handle_forwarded_signal(TimePoint now, const link::Message& message,
                                         call::RoutedSignal routed) {
  call::ForwardedSignal& forwarded = *routed.mutable_forwarded();
  const UserId sender{forwarded.sender()};
  const Address router = wire::to_address(forwarded.router());
  // A signal comes from the initiator of a link, and a notice from its responder.
  if (forwarded.has_signal() != message.session.has_value()) {
    ++context_.drops.unauthenticated;
  } else if (ReturnRoute* route = find_return_route(now, forwarded.sender());
             route != nullptr && !message.session) {
    handle_invisible_user_reply(now, *route, as_byte_view(forwarded.notice()));
  } else if (!message.session) {
    const overlay::AttachedClient* client = host_.find_client(sender);
    if (client != nullptr && admit_forwarding(now, sender, message.payload.size(), 1)) {
      forwarded.clear_sender();
      forwarded.set_router(message.source.address.to_integer());
      port_.send_message(now, client->link, link::Channel::call_client,
                         wire::serialize_message(routed));
    }
  } else if (router == Address{}) {
    handle_signal(now, {message.source, message.link, sender, forwarded.is_from_member()},
                  as_byte_view(forwarded.signal()));
  } else if (host_.find_client(message.session->user) != nullptr &&
             admit_forwarding(now, message.session->user, message.payload.size(),
                              context_.links.has_link_to(router) ? 1 : new_link_cost)) {
    forwarded.clear_router();
    forwarded.clear_is_from_member();
    forwarded.set_sender(to_underlying(message.session->user));
    port_.send_message(now, port_.connect(now, router), link::Channel::call_router,
                       wire::serialize_message(routed));
  }
}

bool CallRouter::admit_forwarding(TimePoint now, UserId user, std::size_t size, double cost) {
  RateLimiter& limiter = get_limiter(forwarding_limiters_, user, 0);
  return size <= call::signal_payload_size_max + datagram_overhead_size &&
         limiter.try_consume(now, forwarding_rate, cost) &&
         try_consume_uplink(now, validated_limiter_, validated_uplink_share, size);
}

}  // namespace cedarline::supernode
