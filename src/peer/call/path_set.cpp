#include "peer/call/path_set.hpp"

#include "protocol/call/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

/// Packets to addresses that are not yet known to be relays. It bounds what the other end or a
/// supernode can aim at a third party by naming it as one.
constexpr Rate unconfirmed_relay_rate{.units_per_second = 8, .burst_units = 200};

/// Outlasts a limit of the frame rate, at whose end a slow uplink has a backlog again.
constexpr Duration pacing_duration = 60s;
/// Spans one lost report of a backlog.
constexpr Duration pacing_duration_min = 1200ms;

/// A packet decrypts only on the path that it was sent on.
std::uint64_t compute_nonce(const Path& path, std::uint32_t packet_number) {
  return (std::uint64_t{to_underlying(path.id)} << 32) | packet_number;
}

}  // namespace

PathSet::PathSet(CallContext& context, const call::CallKeys& keys, TimePoint now,
                 Duration remote_rtt)
    : context_(context), keys_(keys), creation_time_(now) {
  typical_rtt_.add_sample(context.get_typical_rtt().get_rtt() + remote_rtt);
  add_path(now, PathId::router, {});
  add_path(now, PathId::direct, {});
}

bool PathSet::is_own_relay(PathId id) const {
  return id >= PathId::first_relay && (to_underlying(id) % 2 == 1) == keys_.is_caller;
}

Path& PathSet::add_path(TimePoint now, PathId id, const Address& address) {
  wire::Writer input;
  const crypto::Key key =
      context_.peer.suite.derive_key(keys_.path_key, "call path", input.write(id).get_view());
  const auto secret = wire::Reader(key).read<crypto::ShortKey>();
  const bool is_own = is_own_relay(id);
  return paths_.emplace_back(
      Path{.id = id,
           .is_own = is_own,
           .secret = secret,
           .token = call::derive_token(secret, is_own ? call::Side::owner : call::Side::guest),
           .remote = {address, context_.peer.links.get_preferred_protocol()},
           .creation_time = now});
}

void PathSet::erase_path(PathId id) {
  paths_.remove_if([id](const Path& path) { return path.id == id; });
}

Path* PathSet::find_path(PathId id) {
  const auto path = std::ranges::find(paths_, id, &Path::id);
  return path == paths_.end() ? nullptr : &*path;
}

Path* PathSet::find_path(call::Token token) {
  const auto path = std::ranges::find(paths_, token, &Path::token);
  return path == paths_.end() ? nullptr : &*path;
}

RelayOffers PathSet::list_own_offers() const {
  RelayOffers offers;
  for (const Path& path : paths_) {
    if (path.is_own && (path.has_relay_answered || !path.is_offered_after_grant)) {
      offers.push_back({path.id, path.remote.address, path.is_spare});
    }
  }
  return offers;
}

void PathSet::apply_remote_offers(TimePoint now, const RelayOffers& offers) {
  for (const RelayOffer& offer : offers) {
    // A path id that came back would reuse nonces.
    if (offer.id > highest_remote_relay_ && !is_own_relay(offer.id) && may_probe(offer.address)) {
      highest_remote_relay_ = offer.id;
      add_path(now, offer.id, offer.address).is_dormant = offer.is_spare;
    }
  }
  paths_.remove_if([&](Path& path) {
    if (!path.is_relay() || path.is_own) {
      return false;
    }
    const auto* offer = std::ranges::find(offers, path.id, &RelayOffer::id);
    path.is_spare = offer != offers.end() && offer->is_spare;
    return offer == offers.end();
  });
}

void PathSet::update_remote_spares(TimePoint now, bool is_isolated) {
  for (Path& path : paths_) {
    if (!path.is_own) {
      path.creation_time = path.is_dormant ? now : path.creation_time;
      path.is_dormant = path.is_spare && !is_isolated && path.receive_time == never;
      path.probe_timer = path.is_dormant ? RetryTimer{} : path.probe_timer;
    }
  }
}

bool PathSet::is_congested(TimePoint now) const {
  constexpr Duration audio_age_max = 1s;
  const auto has_audio = [&](const Path& path) { return now < path.audio_time + audio_age_max; };
  return std::ranges::count_if(paths_, has_audio) > 1 &&
         std::ranges::all_of(paths_, [&](const Path& path) {
           return !has_audio(path) || path.quality.is_degraded();
         });
}

// A queue that delivers every frame may be one spike of delay, so its pacing outlasts it only by
// its own duration.
void PathSet::start_pacing(TimePoint now, bool limits_frames) {
  pacing_start_time_ = is_paced(now) ? pacing_start_time_ : now;
  const Duration duration =
      limits_frames ? pacing_duration
                    : std::clamp(now - pacing_start_time_, pacing_duration_min, pacing_duration);
  pacing_expiry_ = std::max(pacing_expiry_, now + duration);
}

wire::Writer PathSet::encrypt_packet(TimePoint now, Path& path, ByteView frame) const {
  wire::Writer packet;
  packet.write(++path.sent_packet_count, static_cast<std::uint16_t>(get_time_ms(now)));
  const ByteView header = packet.get_view();
  context_.peer.suite.encrypt_message(keys_.send_key, compute_nonce(path, path.sent_packet_count),
                                      header, frame,
                                      packet.extend(frame.size() + crypto::aead_tag_size));
  return packet;
}

bool PathSet::receive_packet(TimePoint now, Path& path, const Endpoint& source, ByteView packet,
                             wire::Writer& frame) {
  if (packet.size() < call::packet_size_min || packet.size() > call::packet_size_max) {
    ++context_.peer.drops.malformed;
    return false;
  }
  wire::Reader reader(packet);
  const auto packet_number = reader.read<std::uint32_t>();
  const auto send_time_ms = reader.read<std::uint16_t>();
  const ByteView ciphertext = reader.read_remaining();
  if (!context_.peer.suite.decrypt_message(
          keys_.receive_key, compute_nonce(path, packet_number),
          packet.first(call::packet_header_size), ciphertext,
          frame.extend(ciphertext.size() - crypto::aead_tag_size)) ||
      !path.replay_window.try_accept(packet_number)) {
    ++context_.peer.drops.unauthenticated;
    return false;
  }
  last_delay_ += std::chrono::milliseconds(
      static_cast<std::int16_t>(get_time_ms(now) - send_time_ms - last_delay_.count()));
  path.quality.add_packet(now, packet_number, last_delay_,
                          frame.get_view().front() == to_underlying(FrameType::audio));
  path.receive_time = now;
  path.received_byte_count += packet.size();
  if (path.is_relay()) {
    path.remote = source;
    path.cookie.reset();
    path.is_revoked = false;
    path.has_relay_answered = true;
    if (path.is_provisional && !path.is_confirmed()) {
      path.confirm_time = now;  // The packet answers the invite reply, which took the same route.
      path.probe_timer.record_answer();
    }
  }
  return true;
}

void PathSet::send_frame(TimePoint now, Path& path, const Endpoint& destination, ByteView frame,
                         call::RelayType type) {
  const bool is_verified = path.is_confirmed() || (path.is_own && path.has_relay_answered);
  if (path.is_relay() && !is_verified &&
      !unconfirmed_relay_limiter_.try_consume(now, unconfirmed_relay_rate)) {
    return;
  }
  const wire::Writer packet = encrypt_packet(now, path, frame);
  if (!path.is_relay()) {
    const call::MediaDatagram datagram{
        .type = call::MediaType::packet, .token = path.token, .payload = packet.get_view()};
    context_.peer.transport.send(destination, call::encode_datagram(datagram).get_view());
    return;
  }
  path.is_provisional &=
      type != call::RelayType::data && now < path.creation_time + call::provisional_duration;
  call::RelayDatagram datagram{.type = type, .token = path.token, .payload = packet.get_view()};
  if (path.cookie) {
    datagram.type = call::RelayType::bind;
    datagram.cookie = *path.cookie;
    datagram.bind_tag = call::compute_bind_tag(path.secret, path.token, *path.cookie);
  }
  path.is_released = datagram.type == call::RelayType::closing_data;
  if (update_proxy(now, path)) {
    if (path.proxy != Address{}) {
      const wire::Writer encoded = call::encode_datagram(datagram);
      call::Reservation message;
      message.mutable_proxied()->set_relay(destination.address.to_integer());
      message.mutable_proxied()->set_datagram(encoded.get_view().data(), encoded.size());
      context_.port.send_message(now, context_.port.connect(now, path.proxy),
                                 link::Channel::relay_server, wire::serialize_message(message));
    }
    return;
  }
  context_.send_to_supernode(now, link::ServerKind::relay, destination,
                             call::encode_datagram(datagram).get_view(),
                             path.has_relay_answered ? Duration{} : now - path.creation_time);
}

// The callee may run any relay that it names. A relay-only callee accepts none of the caller's.
bool PathSet::update_proxy(TimePoint now, Path& path) const {
  if (context_.peer.config.allows_direct_media || path.is_own) {
    return false;
  }
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  path.is_attachment =
      path.is_attachment || std::ranges::count(attachments, path.remote.address) > 0;
  if (path.is_attachment || attachments.empty()) {
    return !path.is_attachment;
  }
  const auto current = std::ranges::find(attachments, path.proxy);
  const TimePoint silence_start_time =
      std::max({path.probe_timer.get_first_send_time(), path.proxy_time, path.receive_time});
  // Successive relays get different proxies, so that no one supernode carries both paths.
  std::size_t index = to_underlying(path.id) / 2 - 1;
  if (const auto first = std::ranges::find(paths_, PathId::first_relay, &Path::id);
      first != paths_.end() && first->proxy == attachments[index % attachments.size()]) {
    ++index;
  }
  if (current != attachments.end()) {
    if (!path.probe_timer.is_unanswered() ||
        now < silence_start_time + get_loss_timeout(get_rtt(path))) {
      return true;
    }
    index = current - attachments.begin() + 1;
  }
  path.proxy = attachments[index % attachments.size()];
  path.proxy_time = now;
  return true;
}

}  // namespace cedarline::peer
