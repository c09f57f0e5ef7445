// How CallConnection encodes and sends its state.
#include "peer/call/call_connection.hpp"

namespace cedarline::peer {

void CallConnection::send_invite_reply(TimePoint now, const ReturnRoute& route, ByteView reply) {
  if (route.supernode.protocol == Protocol::udp && observed_address_ == Address{}) {
    set_observed_address(now, route.observed_address);
  }
  Path* relay = paths_.find_path(PathId::first_relay);
  if (relay != nullptr && relay->is_provisional &&
      relay->remote.address == route.supernode.address) {
    relay->remote = route.supernode;
    context_.send_reply(now, route, reply, relay->secret);
  } else {
    context_.send_reply(now, route, reply);
  }
}

Probe CallConnection::create_probe(TimePoint now, const Path& path,
                                   const Address& destination) const {
  wire::Writer input;
  return {crypto::compute_short_tag(probe_key_, input.write(path.id, destination).get_view()),
          static_cast<std::uint32_t>(to_milliseconds(now - creation_time_).count())};
}

wire::Writer CallConnection::encode_state(TimePoint now, const Path& path,
                                          std::optional<Probe> probe,
                                          std::optional<Probe> echo) const {
  return encode_frame(StateFrame{.version = version_,
                                 .state = published_,
                                 .acknowledged_version = remote_version_,
                                 .attachments = context_.attachments.get_attachments(),
                                 .is_streaming = is_streaming(now),
                                 .probe = probe,
                                 .echo = echo,
                                 .uses_tcp = uses_tcp()},
                      probe && !path.is_relay());
}

Bytes CallConnection::encode_routed_state(TimePoint now, std::optional<Probe> probe) {
  Path& path = *paths_.find_path(PathId::router);
  const wire::Writer packet =
      paths_.encrypt_packet(path, encode_state(now, path, probe, {}).get_view());
  wire::Writer payload;
  return to_bytes(payload.write(call::SignalType::packet, path.token)
                      .write_bytes(packet.get_view())
                      .get_view());
}

void CallConnection::send_probe(TimePoint now, Path& path, const Endpoint& destination) {
  path.probe_time = now;
  path.first_unanswered_probe_time = path.first_unanswered_probe_time.value_or(now);
  send_state(now, path, destination, create_probe(now, path, destination.address));
}

void CallConnection::send_state(TimePoint now, Path& path, const Endpoint& destination,
                                std::optional<Probe> probe) {
  std::optional<Probe> echo;
  if (pending_echo_ && pending_echo_->path == path.id &&
      pending_echo_->destination == destination) {
    echo = std::exchange(pending_echo_, std::nullopt)->probe;
  }
  if (&path == get_send_path() && destination == path.remote) {
    send_time_ = now;  // It replaces a heartbeat.
  }
  send_frame(now, path, destination, encode_state(now, path, probe, echo).get_view());
}

void CallConnection::send_pending_echo(TimePoint now) {
  Path* path = pending_echo_ ? paths_.find_path(pending_echo_->path) : nullptr;
  if (path == nullptr) {
    return;
  }
  const Endpoint destination = pending_echo_->destination;
  if (pending_echo_->needs_probe) {
    send_probe(now, *path, destination);
  } else {
    send_state(now, *path, destination);
  }
}

void CallConnection::send_frame(TimePoint now, Path& path, const Endpoint& destination,
                                ByteView frame) {
  call::RelayType type = call::RelayType::standby_data;
  if (is_closing()) {
    type = call::RelayType::closing_data;
  } else if (local_.phase == call::EndState::ANSWERED && remote_.requested_path == path.id) {
    type = call::RelayType::data;
  }
  paths_.send_frame(now, path, destination, frame, type);
}

}  // namespace cedarline::peer
