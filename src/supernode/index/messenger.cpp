#include "supernode/index/messenger.hpp"

#include "link/link_table.hpp"

namespace cedarline::presence {
namespace {

/// Most of them go to dead supernodes. One answer raises every timeout.
constexpr Rate measurement_rate{.units_per_second = 1, .burst_units = 3};

}  // namespace

Messenger::Messenger(overlay::Context& context, const Address& own_address, Owner& owner)
    : context_(context),
      own_address_(own_address),
      owner_(owner),
      supernode_receiver_(*this, link::Channel::presence_index),
      client_receiver_(*this, link::Channel::presence_server),
      priority_receiver_(*this, link::Channel::presence_priority) {}

void Messenger::send_to_supernode(TimePoint now, const Address& address, pb::Request request,
                                  Callback callback) {
  const bool has_priority = request.has_lookup() || request.has_ping() ||
                            request.has_indirect_ping() || request.has_confirmed_lease();
  send_on_channel(now, address,
                  has_priority ? link::Channel::presence_priority : link::Channel::presence_index,
                  std::move(request), std::move(callback));
}

void Messenger::send_with_priority(TimePoint now, const Address& address, pb::Request request,
                                   Callback callback) {
  send_on_channel(now, address, link::Channel::presence_priority, std::move(request),
                  std::move(callback));
}

void Messenger::send_on_channel(TimePoint now, const Address& address, link::Channel channel,
                                pb::Request request, Callback callback) {
  request.set_sender_port(own_address_.port);
  if (incarnation_) {
    request.set_incarnation(*incarnation_);
  }
  request.set_is_backlogged(budget_.get_delay() > queue_deadline);
  const link::LinkId link =
      address == own_address_ ? loopback_link : supernode_receiver_.port.connect(now, address);
  send_on_link(now, link, channel, request, std::move(callback));
}

void Messenger::send_on_link(TimePoint now, link::LinkId link, link::Channel channel,
                             const pb::Request& request, Callback callback) {
  if (link == loopback_link) {
    loopback_requests_.emplace_back(request, std::move(callback));
    return;
  }
  const Bytes payload = wire::serialize_message(request);
  budget_.charge_datagram(now, payload.size());
  link::Port& port = supernode_receiver_.port;
  if (!callback) {
    port.send_message(now, link, channel, payload);
    return;
  }
  const Duration retransmit_timeout = port.get_rtt_estimator(link).get_retransmit_timeout();
  // A lookup is repeated to other members, and repeats to a dead one would crowd out call signals.
  // Most links are rarely used, and would learn of a delay of the whole pool only by timing out.
  const Duration timeout =
      request.has_lookup()
          ? 3 * retransmit_timeout
          : std::max(compute_request_timeout(retransmit_timeout), get_request_timeout());
  port.send_request(
      now, link, channel, payload, timeout,
      [this, callback = std::move(callback)](TimePoint time, std::optional<ByteView> bytes) {
        const auto response = parse_response(bytes);
        callback(time, response ? &*response : nullptr);
        owner_.send_pending(time);
      });
}

void Messenger::measure_round_trip(TimePoint now, const Address& address, pb::Request request) {
  if (!measurement_limiter_.try_consume(now, measurement_rate)) {
    return;
  }
  request.set_sender_port(own_address_.port);
  const Bytes payload = wire::serialize_message(request);
  budget_.charge_datagram(now, payload.size());
  link::Port& port = supernode_receiver_.port;
  port.send_request(now, port.connect(now, address), link::Channel::presence_priority, payload,
                    compute_request_timeout(presence_lag_max), {});
}

void Messenger::send_response(TimePoint now, const link::RequestHandle& handle,
                              const pb::Response& response) {
  const Bytes payload = wire::serialize_message(response);
  budget_.charge_response(now, payload.size());
  // A dropped response costs a retransmission, and several cost a whole new subscription.
  Receiver& receiver =
      payload.size() <= batch_size_max / 4 ? priority_receiver_ : supernode_receiver_;
  receiver.port.send_response(now, handle, payload);
}

Duration Messenger::get_retransmit_timeout(TimePoint now, const Address& address) {
  link::Port& port = supernode_receiver_.port;
  return port.get_rtt_estimator(port.connect(now, address)).get_retransmit_timeout();
}

Duration Messenger::get_request_timeout() const {
  return compute_request_timeout(context_.links.get_typical_rtt().get_retransmit_timeout());
}

bool Messenger::deliver_loopback_request(TimePoint now) {
  if (loopback_requests_.empty()) {
    return false;
  }
  const auto [request, callback] = std::move(loopback_requests_.front());
  loopback_requests_.pop_front();
  const auto response =
      owner_.handle_supernode_request(now, {own_address_, loopback_link}, request);
  if (callback) {
    callback(now, response ? &*response : nullptr);
  }
  return true;
}

bool Messenger::try_charge_response(TimePoint now, const Sender& sender, bool is_client,
                                    const pb::Response& response) {
  // A member sends its partner at most half as much in repairs.
  const double rate = budget_.get_rate_max() / 2;
  constexpr double burst_size_min = 32'000;
  constexpr double ip_rate_factor = 1.5;
  const double burst_size = std::max(rate, burst_size_min);
  const auto size = static_cast<double>(response.ByteSizeLong() + datagram_overhead);
  return response_limiters_[sender.account].try_consume(now, {rate, burst_size}, size) &&
         (is_client || sender.account == UserId{} ||
          ip_response_limiters_[sender.address.ip].try_consume(
              now, {ip_rate_factor * rate, ip_rate_factor * burst_size}, size));
}

void Messenger::erase_full_limiters(TimePoint now) {
  const auto is_full = [now](const auto& entry) { return entry.second.is_full(now); };
  absl::erase_if(response_limiters_, is_full);
  response_limiters_.rehash(0);
  absl::erase_if(ip_response_limiters_, is_full);
  ip_response_limiters_.rehash(0);
}

void Messenger::handle_message(TimePoint now, link::Channel channel, const link::Message& message) {
  const auto request = wire::parse_message<pb::Request>(message.payload);
  if (!request) {
    ++context_.drops.malformed;
    return;
  }
  if (context_.drops_forwarded_traffic && !request->has_ping()) {
    return;
  }
  const bool is_from_client = channel == link::Channel::presence_server;
  // Only a stream's provider sends on a link that this supernode has initiated.
  if (!is_from_client && !message.session && !request->has_updates() && !request->has_check()) {
    ++context_.drops.unauthenticated;
    return;
  }
  Sender sender{message.source.address, message.link,
                message.session.value_or(link::SessionId{}).user};
  if (message.source.protocol == Protocol::tcp_accepted) {
    sender.address.port = static_cast<std::uint16_t>(request->sender_port());
  }
  const auto response = is_from_client ? owner_.handle_client_request(now, message, *request)
                                       : owner_.handle_supernode_request(now, sender, *request);
  if (response && message.request && try_charge_response(now, sender, is_from_client, *response)) {
    send_response(now, *message.request, *response);
  }
  owner_.send_pending(now);
}

}  // namespace cedarline::presence
