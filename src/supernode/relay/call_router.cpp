#include "supernode/relay/call_router.hpp"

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
/// The shares of the uplink for all signals without and with a cookie.
constexpr double unvalidated_uplink_share = 0.06;
constexpr double validated_uplink_share = 0.09;

constexpr Duration return_route_lifetime = 3s;
constexpr std::size_t return_routes_max = 8192;

Rate compute_signal_rate(std::uint32_t uplink_kbps, double share) {
  constexpr double signals_per_second_min = 10;
  const double count = std::max(uplink_kbps * 1000.0 / 8 * share / call::signal_payload_size_max,
                                signals_per_second_min);
  return {.units_per_second = count, .burst_units = count};
}

}  // namespace

CallRouter::CallRouter(overlay::Context& context, overlay::SupernodeHost& host)
    : context_(context),
      host_(host),
      port_(context.links, link::Channel::call_router, *this),
      validator_(context),
      hash_seed_(context.random()) {}

void CallRouter::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  const auto signal = call::parse_relay_datagram(datagram);
  if (!signal || signal->type != call::RelayType::signal) {
    ++context_.drops.malformed;
    return;
  }
  if (context_.drops_forwarded_traffic) {
    return;
  }
  const overlay::AttachedClient* client = host_.find_client(signal->user);
  if (client == nullptr) {
    validator_.send_notice(now, source, call::MediaType::not_attached, signal->token);
    return;
  }
  if (!admit_signal(now, source, *signal)) {
    return;
  }
  call::RoutedSignal routed;
  routed.set_return_id(add_return_route(
      now,
      {source, signal->token, signal->user, signal->payload.size(), now + return_route_lifetime}));
  routed.set_payload(signal->payload.data(), signal->payload.size());
  port_.send_message(now, client->link, link::Channel::call_client,
                     wire::serialize_message(routed));
}

bool CallRouter::admit_signal(TimePoint now, const Endpoint& source,
                              const call::RelayDatagram& signal) {
  const auto try_consume = [&](LimiterTable& table, std::uint64_t key, const Rate& rate) {
    return table[hash_integers(hash_seed_, signal.user, key) % table.size()].try_consume(now, rate);
  };
  const std::uint32_t uplink_kbps = context_.config.supernode.uplink_kbps;
  if (validator_.is_cookie_valid(now, source, signal.cookie)) {
    return try_consume(endpoint_limiters_, source.to_integer(), endpoint_rate) &&
           try_consume(ip_limiters_, source.address.ip, ip_rate) &&
           try_consume(user_limiters_, 0, user_rate) &&
           validated_limiter_.try_consume(now,
                                          compute_signal_rate(uplink_kbps, validated_uplink_share));
  }
  if (try_consume(unvalidated_user_limiters_, 0, unvalidated_user_rate) &&
      unvalidated_limiter_.try_consume(
          now, compute_signal_rate(uplink_kbps, unvalidated_uplink_share))) {
    return true;
  }
  validator_.send_notice(now, source, call::MediaType::challenge, signal.token);
  return false;
}

std::uint64_t CallRouter::add_return_route(TimePoint now, const ReturnRoute& route) {
  while (!return_routes_.empty() &&
         (return_routes_.front().expiry <= now || return_routes_.size() >= return_routes_max)) {
    return_routes_.pop_front();
    ++first_return_id_;
  }
  return_routes_.push_back(route);
  return first_return_id_ + return_routes_.size() - 1;
}

void CallRouter::handle_message(TimePoint now, const link::Message& message) {
  const auto reply = wire::parse_message<call::RoutedSignal>(message.payload);
  if (!reply || reply->payload().empty()) {
    ++context_.drops.malformed;
    return;
  }
  const std::uint64_t index = reply->return_id() - first_return_id_;
  if (index >= return_routes_.size() || return_routes_[index].expiry <= now) {
    return;
  }
  ReturnRoute& route = return_routes_[index];
  if (!message.session || message.session->user != route.user ||
      reply->payload().size() > route.reply_size_max) {
    ++context_.drops.unauthenticated;
    return;
  }
  route.reply_size_max = 0;
  validator_.send_notice(now, route.endpoint, call::MediaType::signal_reply, route.token,
                         as_byte_view(reply->payload()));
}

}  // namespace cedarline::supernode
