// The receiving half of CallConnection.
#include <absl/algorithm/container.h>

#include "peer/call/call_connection.hpp"

namespace cedarline::peer {

void CallConnection::handle_invite_notice(TimePoint now, const Endpoint& source,
                                          const call::MediaDatagram& notice) {
  if (source.protocol == Protocol::udp && observed_address_ == Address{}) {
    set_observed_address(now, notice.observed_address);
  }
  Path* relay = paths_.find_path(PathId::first_relay);
  if (relay != nullptr && !relay->has_relay_answered && relay->remote.address == source.address) {
    relay->remote = source;
    relay->cookie = notice.cookie;
    relay->has_relay_answered = is_first_relay_trusted_ = true;
  }
  if (remote_version_ == 0 && remote_supernodes_.size() < attachments_max &&
      !absl::c_linear_search(remote_supernodes_, source.address)) {
    remote_supernodes_.push_back(source.address);
    signals_.set_reported_supernodes(now, remote_supernodes_);
  }
}

void CallConnection::hedge_first_packet(TimePoint now, const overlay::AddressList& supernodes) {
  is_first_packet_hedged_ = true;
  remote_supernodes_ = supernodes;
  signals_.set_reported_supernodes(now, supernodes);
  signals_.cancel_standby_delay(now);
}

void CallConnection::set_observed_address(TimePoint now, const Address& address) {
  if (std::exchange(observed_address_, address) != address) {
    puncher_.start_punch(now);
  }
}

bool CallConnection::handle_datagram(TimePoint now, const Endpoint& source,
                                     const call::MediaDatagram& datagram) {
  if (datagram.token == signals_.get_token()) {
    signals_.handle_notice(source, datagram);
    return datagram.type != call::MediaType::signal_reply ||
           handle_routed_packet(now, datagram.payload, nullptr);
  }
  Path* path = paths_.find_path(datagram.token);
  if (path == nullptr || path->id == PathId::router ||
      (path->is_relay() ? source.address != path->remote.address
                        : source.protocol != Protocol::udp)) {
    return false;
  }
  if (datagram.type == call::MediaType::packet) {
    handle_packet(now, {*path, source}, datagram.payload);
  } else if (path->is_relay()) {
    handle_relay_notice(now, *path, source, datagram);
  }
  return true;
}

bool CallConnection::handle_routed_packet(TimePoint now, ByteView payload,
                                          const ReturnRoute* route) {
  Path& path = *paths_.find_path(PathId::router);
  wire::Reader reader(payload);
  if (reader.read<call::SignalType>() != call::SignalType::packet ||
      reader.read<call::Token>() != path.token) {
    return false;
  }
  handle_packet(now, {path, {}, route}, reader.read_remaining());
  return true;
}

void CallConnection::handle_relay_notice(TimePoint now, Path& path, const Endpoint& source,
                                         const call::MediaDatagram& notice) {
  if (!std::exchange(path.has_relay_answered, true)) {
    path.remote = source;
  }
  if (source != path.remote || remote_.end_cause != call::EndState::NONE) {
    return;
  }
  if (notice.type == call::MediaType::challenge && path.cookie != notice.cookie) {
    path.cookie = notice.cookie;
    // A relay challenges an end that it already knows only if the address has changed.
    if (source.protocol == Protocol::udp && (path.is_own || path.is_confirmed())) {
      set_observed_address(now, notice.observed_address);
    }
    send_probe(now, path, path.remote);
  } else if (notice.type == call::MediaType::draining) {
    path.is_draining = true;
  } else if (notice.type == call::MediaType::unknown_reservation) {
    is_first_relay_trusted_ = false;
    if (path.is_confirmed()) {
      path.is_revoked = true;
    } else if (path.is_provisional && !is_closing()) {
      reserver_.request_reservation(now, path);
    }
  }
}

void CallConnection::handle_packet(TimePoint now, const Origin& origin, ByteView packet) {
  Path& path = origin.path;
  wire::Writer plaintext;
  if ((path.id == PathId::direct && !allows_direct_path()) ||
      !paths_.decrypt_packet(path, packet, plaintext)) {
    return;
  }
  const auto frame = parse_call_frame(plaintext.get_view());
  if (!frame) {
    ++context_.peer.drops.malformed;
    return;
  }
  start_time_ = std::min(start_time_, now);
  path.receive_time = now;
  if (path.id != PathId::router) {
    receive_time_ = now;
  }
  if (path.is_relay()) {
    path.remote = origin.source;
    path.cookie.reset();
    path.is_revoked = false;
    path.has_relay_answered = true;
    if (path.is_provisional && !path.is_confirmed()) {
      path.confirm_time = now;  // The packet answers the invite reply, which took the same route.
    }
  } else if (path.id == PathId::direct) {
    puncher_.set_source_address(now, origin.source.address);
  }
  if (const auto* state = std::get_if<StateFrame>(&*frame)) {
    const PathId path_id = path.id;
    handle_state(now, *state);
    // The state may have withdrawn the relay that carried it.
    if (paths_.find_path(path_id) != nullptr) {
      publish_state(now);
      handle_probes(now, origin, *state);
    }
  } else if (path.id != PathId::router) {
    handle_audio(now, path, std::get<AudioFrame>(*frame));
  }
}

void CallConnection::handle_audio(TimePoint now, Path& path, const AudioFrame& frame) {
  path.audio_time = now;
  selector_.handle_audio(now);
  remote_.phase = call::EndState::ANSWERED;  // The state that says so may have been lost.
  if (audio_window_.try_accept(std::uint64_t{frame.sequence} + 1)) {
    audio_callback_(now, frame);
  }
}

void CallConnection::handle_state(TimePoint now, const StateFrame& frame) {
  if (frame.version > remote_version_) {
    remote_version_ = frame.version;
    apply_remote_state(now, frame.state);
  }
  if (frame.version == remote_version_) {
    signals_.set_reported_supernodes(now, frame.attachments);
    remote_uses_tcp_ = frame.uses_tcp;
    selector_.handle_streaming_state(now, frame.is_streaming);
  }
  if (frame.acknowledged_version > acknowledged_version_) {
    acknowledged_version_ = std::min(frame.acknowledged_version, version_);
    first_unacknowledged_time_ = publish_time_;
  }
}

void CallConnection::handle_probes(TimePoint now, const Origin& origin, const StateFrame& frame) {
  Path& path = origin.path;
  if (path.id == PathId::router) {
    if (frame.probe && origin.route != nullptr) {
      context_.send_reply(now, *origin.route, encode_routed_state(now, {}));
    }
    return;
  }
  if (frame.echo) {
    handle_echo(now, origin, *frame.echo);
  }
  if (frame.probe) {
    pending_echo_ = {path.id, origin.source, *frame.probe,
                     !frame.echo && (!path.is_confirmed() || origin.source != path.remote)};
  }
}

void CallConnection::handle_echo(TimePoint now, const Origin& origin, const Probe& echo) {
  Path& path = origin.path;
  const Probe current = create_probe(now, path, origin.source.address);
  if (echo.token != current.token) {
    return;
  }
  path.remote = origin.source;
  path.confirm_time = now;
  path.first_unanswered_probe_time.reset();
  path.rtt.add_sample(std::chrono::milliseconds(current.time_ms - echo.time_ms));
}

void CallConnection::apply_remote_state(TimePoint now, const VersionedState& state) {
  for (const RelayOffer& offer : remote_.relays) {
    if (!absl::c_linear_search(state.relays, offer)) {
      paths_.erase_path(offer.id);
    }
  }
  const VersionedState previous = std::exchange(remote_, state);
  remote_.phase = std::max(remote_.phase, previous.phase);
  remote_.relays.clear();
  for (const RelayOffer& offer : state.relays) {
    // A path id that came back would reuse nonces.
    const bool is_new = offer.id > highest_remote_relay_ && !paths_.is_own_relay(offer.id);
    if (is_new) {
      highest_remote_relay_ = offer.id;
      paths_.add_path(now, offer.id, offer.address);
    }
    if (is_new || absl::c_linear_search(previous.relays, offer)) {
      remote_.relays.push_back(offer);
    }
  }
  puncher_.set_advertised_address(now, state.direct_address);
}

}  // namespace cedarline::peer
