#include "link/connections.hpp"

#include "link/link_eviction.hpp"

namespace cedarline::link {
namespace {

/// Each costs about 0.2 ms of public-key work, so a flood takes at most a fifth of a core.
constexpr Rate open_rate{.units_per_second = 1000, .burst_units = 1000};
/// A rejection is larger than its `open`, and is needed once by a client that has missed a
/// rotation.
constexpr Rate rejection_rate{.units_per_second = 8, .burst_units = 32};
/// An eviction reads the whole table, so it frees this fraction of it.
constexpr std::size_t eviction_divisor = 16;
/// Keeps concurrent transmissions on one link from each sending a hello.
constexpr Duration hello_interval_min = 100ms;
constexpr Duration sweep_interval = 15s;
constexpr ByteArray<1> empty_frame{to_underlying(FrameType::empty)};
/// Set in the nonces of the responder's packets, and in no packet number.
constexpr std::uint64_t responder_nonce_bit = std::uint64_t{1} << 63;

constexpr std::uint64_t make_nonce(std::uint64_t packet_number, bool is_from_initiator) {
  return is_from_initiator ? packet_number : packet_number | responder_nonce_bit;
}

/// `frame` is from the initiator of `link`.
void record_channel(Link& link, ByteView frame) {
  wire::Reader reader(frame);
  if (const auto type = reader.read<FrameType>();
      type == FrameType::message || type == FrameType::request) {
    const auto channel = reader.read<Channel>();
    const bool is_index =
        channel == Channel::presence_index || channel == Channel::presence_priority;
    link.has_index_traffic |= is_index;
    link.has_other_traffic |= !is_index;
  }
}

// In a growing pool the index abandons links faster than it uses them.
Duration get_idle_timeout(const Link& link) {
  return link.has_index_traffic && !link.has_other_traffic ? index_link_idle_timeout
                                                           : link_idle_timeout;
}

}  // namespace

Connections::Connections(const Dependencies& dependencies, Owner& owner)
    : dependencies_(dependencies),
      owner_(owner),
      cookie_key_(dependencies.random.draw_bytes<sizeof(crypto::ShortKey)>()) {}

void Connections::set_ticket(const crypto::Ticket* ticket) {
  ticket_ = ticket;
  is_ticket_retired_ = false;
  links_.reset_initiated_links([](const Link& /*link*/) { return true; });
}

void Connections::set_ticket_retired(bool is_retired) {
  if (std::exchange(is_ticket_retired_, is_retired) && !is_retired) {
    links_.reset_initiated_links([](const Link& link) { return link.is_anonymous; });
  }
}

Link& Connections::connect(TimePoint now, const Address& address) {
  if (Link* link = links_.find_initiated_link(address)) {
    return *link;
  }
  return links_.add_link({.remote = {address},
                          .is_initiator = true,
                          .receive_time = now,
                          .initiator = {.send_time = now}});
}

void Connections::erase_idle_links(TimePoint now) {
  if (now < next_sweep_time_) {
    return;
  }
  next_sweep_time_ = now + sweep_interval;
  links_.erase_links([&](const Link& link) {
    // Most clients are behind a NAT, which may have closed the path of a link this idle.
    const Duration timeout = dependencies_.accepts_links ? get_idle_timeout(link) : nat_timeout_min;
    if (now - link.receive_time < timeout ||
        (link.is_initiator && now - link.initiator.send_time < timeout)) {
      return false;
    }
    if (!link.is_initiator) {
      release_accepted_link(link);
    }
    return true;
  });
}

void Connections::release_accepted_link(const Link& link) {
  ResponderState& responder = responder_.get_mutable();
  responder.path_challenges.erase(link.id);
  --responder.accepted_link_count;
  responder.anonymous_link_count -= link.has_remote_session ? 0 : 1;
}

void Connections::evict_links(bool is_anonymous) {
  const bool evicts_only_anonymous =
      is_anonymous && responder_->anonymous_link_count >= anonymous_links_max;
  if (!evicts_only_anonymous && responder_->accepted_link_count < accepted_links_max) {
    return;
  }
  std::vector<const Link*> links = links_.list_links();
  std::erase_if(links, [&](const Link* link) {
    return link->is_initiator || (evicts_only_anonymous && link->has_remote_session);
  });
  const std::vector<LinkId> evicted = select_evicted_links(links, links.size() / eviction_divisor);
  links_.erase_links([&](const Link& link) {
    const bool is_evicted = std::ranges::binary_search(evicted, link.id);
    if (is_evicted) {
      release_accepted_link(link);
    }
    return is_evicted;
  });
}

void Connections::reset_suspected_link(const Address& address) {
  Link* link = links_.find_initiated_link(address);
  if (link != nullptr && link->state != Link::State::awaiting_cookie &&
      link->remote.protocol == Protocol::udp && protocol_selector_.is_udp_block_suspected()) {
    links_.reset_link(*link);
  }
}

void Connections::reset_expired_udp_link(TimePoint now, LinkId id) {
  Link* link = links_.find_link(id);
  if (link != nullptr && link->is_initiator && link->has_presented_credentials() &&
      link->remote.protocol == Protocol::udp &&
      protocol_selector_.has_udp_expired(now, link->receive_time)) {
    links_.reset_link(*link);
  }
}

void Connections::handle_unanswered_request(TimePoint now, Link& link) {
  if (link.is_initiator && link.state != Link::State::awaiting_cookie &&
      now - link.receive_time >= nat_timeout_min) {
    links_.reset_link(link);
  }
}

bool Connections::prepare_to_send(TimePoint now, Link& link, const HelloCause& cause) {
  if (link.is_initiator && now - link.initiator.send_time >= get_idle_timeout(link) - 1s) {
    links_.reset_link(link);  // The responder may have forgotten it.
  }
  if (link.state == Link::State::idle) {
    links_.start_handshake(link, ConnectionId{dependencies_.random()});
    // The responder will have a new link, and both ends must select one idle timeout.
    link.has_index_traffic = false;
    link.has_other_traffic = false;
    link.receive_time = now;
  }
  if (link.state != Link::State::awaiting_cookie) {
    return true;
  }
  if (link.hello_count == 0 || now - link.initiator.send_time >= hello_interval_min) {
    send_hello(now, link, cause);
  }
  return false;
}

void Connections::send_hello(TimePoint now, Link& link, const HelloCause& cause) {
  const bool is_budget_low = cause.is_budgeted && now < send_budget_.get_available_time(
                                                            send_budget_.get_repetition_reserve());
  if (cause.is_budgeted && !send_budget_.try_consume(now, get_hello_reserve(link))) {
    // The cookie is overdue, so its delay is no sample of the round trip.
    link.hello_count += link.hello_count == 1 ? 1 : 0;
    return;
  }
  const Preview& preview = cause.preview;
  wire::Writer hello;
  write_prefix(hello, DatagramType::hello, link.connection_id);
  hello.write(static_cast<std::uint8_t>(preview.payload.size()), preview.channel)
      .write_bytes(preview.payload);
  hello.pad_to(cookie_datagram_size);
  const Duration unanswered_duration = now - link.receive_time;
  for (const Protocol protocol :
       cause.is_budgeted
           ? protocol_selector_.select_budgeted_protocols(now, unanswered_duration, is_budget_low)
           : protocol_selector_.select_protocols(now, ServerKind::supernode,
                                                 protocol_selector_.get_preferred_protocol(),
                                                 unanswered_duration)) {
    dependencies_.transport.send({link.remote.address, protocol}, hello.get_view());
  }
  link.hello_count += link.hello_count < UINT8_MAX ? 1 : 0;
  link.initiator.send_time = now;
}

void Connections::send_notice(const Endpoint& destination, DatagramType type,
                              ConnectionId connection_id) {
  wire::Writer notice;
  write_prefix(notice, type, connection_id);
  dependencies_.transport.send_in_class(destination, notice.get_view(), TrafficClass::attachment);
}

void Connections::send_ticket_rejection(TimePoint now, const Endpoint& destination,
                                        ConnectionId connection_id) {
  const ByteView payload = owner_.get_ticket_rejection();
  if (!payload.empty() && responder_.get_mutable().rejection_limiter.try_consume(
                              now, rejection_rate, destination.address.ip)) {
    wire::Writer rejection;
    write_prefix(rejection, DatagramType::ticket_rejected, connection_id);
    dependencies_.transport.send_in_class(destination, rejection.write_bytes(payload).get_view(),
                                          TrafficClass::attachment);
  }
}

void Connections::send_frame(TimePoint now, Link& link, ByteView frame,
                             TrafficClass traffic_class) {
  // Not on receipt of the cookie, because no transmission may be waiting for it any more.
  if (link.state == Link::State::opening && link.sent_packet_count == 0 &&
      !derive_keys(link, link.initiator.cookie, crypto::PublicKey(link.key))) {
    ++dependencies_.drops.malformed;
    links_.reset_link(link);
  }
  if (link.state == Link::State::idle) {
    return;
  }
  if (link.is_initiator) {
    link.initiator.send_time = now;
    record_channel(link, frame);
  }
  if (link.state == Link::State::opening) {
    wire::Writer open;
    write_prefix(open, DatagramType::open, link.connection_id);
    const bool has_ticket = ticket_ != nullptr && !is_ticket_retired_;
    link.is_anonymous |= !has_ticket;
    open.write(link.initiator.cookie, static_cast<std::uint8_t>(has_ticket));
    if (has_ticket) {
      crypto::write_ticket(open, *ticket_);
    } else {
      open.write(dependencies_.exchange_keys.public_key);
    }
    if (packet_overhead + frame.size() <= open.get_free_size()) {
      send_packet(link, link.remote, open, frame, traffic_class);
      return;
    }
    send_packet(link, link.remote, open, empty_frame, traffic_class);
  }
  wire::Writer datagram;
  write_prefix(datagram,
               link.is_initiator ? DatagramType::to_responder : DatagramType::to_initiator,
               link.connection_id);
  send_packet(link, link.remote, datagram, frame, traffic_class);
}

// The key depends on the connection id and the nonce on the direction, so no associated data is
// needed.
void Connections::send_packet(Link& link, const Endpoint& destination, wire::Writer& datagram,
                              ByteView frame, TrafficClass traffic_class) {
  datagram.write(++link.sent_packet_count);
  dependencies_.suite.encrypt_message(link.key,
                                      make_nonce(link.sent_packet_count, link.is_initiator), {},
                                      frame, datagram.extend(frame.size() + crypto::aead_tag_size));
  dependencies_.transport.send_in_class(destination, datagram.get_view(), traffic_class);
}

std::uint64_t Connections::compute_cookie(TimePoint time, const Endpoint& source,
                                          ConnectionId connection_id) const {
  wire::Writer input;
  input.write(time.time_since_epoch() / link_cookie_period, source.to_integer(), connection_id);
  return crypto::compute_short_tag(cookie_key_, input.get_view());
}

bool Connections::try_accept_hello(TimePoint now, const Endpoint& source) {
  const bool is_udp = source.protocol == Protocol::udp;
  ResponderState& responder = responder_.get_mutable();
  return (is_udp ? responder.udp_hello_limiter : responder.tcp_hello_limiter)
      .try_consume(now,
                   {.units_per_second = is_udp ? responder.hello_rate : responder.hello_rate / 4,
                    .burst_units = responder.hello_rate},
                   source.address.ip);
}

bool Connections::derive_keys(Link& link, std::uint64_t cookie,
                              const crypto::PublicKey& remote_key) const {
  const crypto::Suite& suite = dependencies_.suite;
  const auto secret = suite.compute_shared_secret(dependencies_.exchange_keys, remote_key);
  if (!secret) {
    return false;
  }
  const crypto::PublicKey& local_key = dependencies_.exchange_keys.public_key;
  wire::Writer transcript;
  transcript.write(link.connection_id, cookie, link.is_initiator ? local_key : remote_key,
                   link.is_initiator ? remote_key : local_key);
  link.key = suite.derive_key(*secret, "link", transcript.get_view());
  link.sent_packet_count = 0;
  link.replay_window = {};
  return true;
}

void Connections::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  erase_idle_links(now);
  wire::Reader reader(datagram);
  reader.read_bytes(wire::header_size - sizeof(DatagramType));
  const auto type = reader.read<DatagramType>();
  const auto connection_id = reader.read<ConnectionId>();
  if (!reader.is_valid() || type > DatagramType::early_response) {
    ++dependencies_.drops.malformed;
  } else if (type == DatagramType::hello || type == DatagramType::open ||
             type == DatagramType::to_responder || type == DatagramType::ping) {
    handle_responder_datagram(now, source, type, connection_id, reader);
  } else {
    handle_initiator_datagram(now, source, type, connection_id, reader);
  }
}

void Connections::handle_responder_datagram(TimePoint now, const Endpoint& source,
                                            DatagramType type, ConnectionId connection_id,
                                            wire::Reader& reader) {
  if (!dependencies_.accepts_links) {
    ++dependencies_.drops.unauthenticated;
  } else if (type == DatagramType::open) {
    handle_open(now, source, connection_id, reader);
  } else if (type == DatagramType::ping) {
    if (const Link* link = links_.find_accepted_link(connection_id);
        link != nullptr && link->remote == source) {
      send_notice(source, DatagramType::pong, connection_id);
    }
  } else if (type == DatagramType::to_responder) {
    Link* link = links_.find_accepted_link(connection_id);
    wire::Writer frame;
    if (link == nullptr) {
      ++dependencies_.drops.unauthenticated;
      send_notice(source, DatagramType::unknown_link, connection_id);
    } else if (decrypt_packet(*link, reader, frame)) {
      handle_frame(now, source, *link, frame.get_view());
    }
  } else {
    handle_hello(now, source, connection_id, reader);
  }
}

void Connections::handle_hello(TimePoint now, const Endpoint& source, ConnectionId connection_id,
                               wire::Reader& reader) {
  const bool is_padded = prefix_size + reader.get_remaining_size() >= cookie_datagram_size;
  const auto preview_size = reader.read<std::uint8_t>();
  const Preview preview{reader.read<Channel>(), reader.read_bytes(preview_size)};
  if (!is_padded || preview_size > preview_size_max ||
      to_underlying(preview.channel) >= channel_count) {
    ++dependencies_.drops.malformed;
    return;
  }
  if (!try_accept_hello(now, source)) {
    return;
  }
  const Bytes response = preview_size > 0 ? owner_.handle_preview(now, preview) : Bytes();
  wire::Writer answer;
  if (response.empty() || response.size() > early_response_size_max) {
    write_prefix(answer, DatagramType::cookie, connection_id);
    answer.write(compute_cookie(now, source, connection_id),
                 dependencies_.exchange_keys.public_key);
  } else {
    write_prefix(answer, DatagramType::early_response, connection_id);
    answer.write_bytes(response);
  }
  dependencies_.transport.send_in_class(source, answer.get_view(), TrafficClass::attachment);
}

void Connections::handle_initiator_datagram(TimePoint now, const Endpoint& source,
                                            DatagramType type, ConnectionId connection_id,
                                            wire::Reader& reader) {
  Link* link = links_.find_initiated_link(connection_id);
  if (link == nullptr || source.address != link->remote.address) {
    ++dependencies_.drops.unauthenticated;
    return;
  }
  protocol_selector_.handle_supernode_answer(now, source.protocol);
  send_budget_.record_answer(now);
  using enum Link::State;
  if (type == DatagramType::cookie && link->state == awaiting_cookie) {
    handle_cookie(now, source, *link, reader);
  } else if (type == DatagramType::early_response && link->state == awaiting_cookie) {
    owner_.handle_early_response(now, *link, reader.read_remaining());
  } else if (type == DatagramType::to_initiator && link->has_presented_credentials()) {
    if (wire::Writer frame; decrypt_packet(*link, reader, frame)) {
      handle_frame(now, source, *link, frame.get_view());
    }
  } else if (type == DatagramType::pong && link->state == established) {
    link->receive_time = now;
  } else if ((type == DatagramType::unknown_link && link->state == established) ||
             (type == DatagramType::cookie_rejected && link->state == opening)) {
    links_.reset_link(*link);
    prepare_to_send(now, *link);
    if (type == DatagramType::unknown_link) {
      owner_.handle_unknown_link(now, source.address);
    }
  } else if (type == DatagramType::ticket_rejected && link->state == opening) {
    owner_.handle_ticket_rejection(now, reader.read_remaining());
  }
}

void Connections::handle_cookie(TimePoint now, const Endpoint& source, Link& link,
                                wire::Reader& reader) {
  // It has waited in the socket during a pause, and may have expired. The next send asks again.
  if (now - link.initiator.send_time >= link_cookie_period) {
    return;
  }
  link.initiator.cookie = reader.read<std::uint64_t>();
  link.key = reader.read<crypto::PublicKey>();
  if (!reader.is_complete()) {
    ++dependencies_.drops.malformed;
    return;
  }
  link.sent_packet_count = 0;
  // The first exchange over TCP includes the connection's own handshake.
  if (link.hello_count == 1 && source.protocol == Protocol::udp) {
    add_rtt_sample(link, now - link.initiator.send_time);
  }
  link.remote = source;
  link.state = Link::State::opening;
  link.receive_time = now;
  owner_.handle_link_writable(now, link);
}

void Connections::handle_open(TimePoint now, const Endpoint& source, ConnectionId connection_id,
                              wire::Reader& reader) {
  const auto cookie = reader.read<std::uint64_t>();
  const bool has_ticket = reader.read<std::uint8_t>() != 0;
  const auto ticket = has_ticket ? crypto::read_ticket(reader) : std::nullopt;
  const auto remote_key = ticket ? ticket->claims.exchange_key : reader.read<crypto::PublicKey>();
  if (!reader.is_valid() || has_ticket != ticket.has_value()) {
    ++dependencies_.drops.malformed;
    return;
  }
  wire::Writer frame;
  Link* link = links_.find_accepted_link(connection_id);
  if (link == nullptr) {
    if (cookie != compute_cookie(now, source, connection_id) &&
        cookie != compute_cookie(now - link_cookie_period, source, connection_id)) {
      ++dependencies_.drops.unauthenticated;
      send_notice(source, DatagramType::cookie_rejected, connection_id);
      return;
    }
    ResponderState& responder = responder_.get_mutable();
    if (!responder.open_limiter.try_consume(now, open_rate, source.address.ip)) {
      return;
    }
    if (ticket && !crypto::verify_ticket(dependencies_.suite, dependencies_.ticket_keys, *ticket)) {
      ++dependencies_.drops.unauthenticated;
      send_ticket_rejection(now, source, connection_id);
      return;
    }
    Link candidate{.remote = source, .connection_id = connection_id, .remote_session = {}};
    if (!derive_keys(candidate, cookie, remote_key)) {
      ++dependencies_.drops.unauthenticated;
      return;
    }
    // Decryption proves that the sender holds the secret key that the ticket names.
    if (!decrypt_packet(candidate, reader, frame)) {
      return;
    }
    evict_links(/*is_anonymous=*/!ticket);
    if (ticket) {
      candidate.has_remote_session = true;
      candidate.remote_session = SessionId{ticket->claims.user, ticket->claims.epoch};
    } else {
      ++responder.anonymous_link_count;
    }
    ++responder.accepted_link_count;
    link = &links_.add_link(candidate);
  } else if (!decrypt_packet(*link, reader, frame)) {
    return;
  }
  const std::uint64_t sent_packet_count = link->sent_packet_count;
  handle_frame(now, source, *link, frame.get_view());
  if (link->sent_packet_count == sent_packet_count) {
    send_frame(now, *link, empty_frame);
  }
}

bool Connections::decrypt_packet(Link& link, wire::Reader& packet, wire::Writer& frame) {
  const auto packet_number = packet.read<std::uint64_t>();
  const ByteView ciphertext = packet.read_remaining();
  if (ciphertext.size() <= crypto::aead_tag_size || ciphertext.size() > datagram_size_max ||
      packet_number >= responder_nonce_bit) {
    ++dependencies_.drops.malformed;
    return false;
  }
  if (!dependencies_.suite.decrypt_message(
          link.key, make_nonce(packet_number, !link.is_initiator), {}, ciphertext,
          frame.extend(ciphertext.size() - crypto::aead_tag_size)) ||
      !link.replay_window.try_accept(packet_number)) {
    ++dependencies_.drops.unauthenticated;
    return false;
  }
  return true;
}

void Connections::handle_frame(TimePoint now, const Endpoint& source, Link& link, ByteView frame) {
  link.receive_time = now;
  link.state = Link::State::established;
  if (!link.is_initiator) {
    record_channel(link, frame);
    send_budget_.record_answer(now);
  }
  // An unvalidated address is never sent more bytes than came from it.
  if (!link.is_initiator && source != link.remote &&
      frame.size() >= sizeof(FrameType) + sizeof(PathToken)) {
    challenge_path(source, link);
  }
  wire::Reader reader(frame);
  const auto type = reader.read<FrameType>();
  if (type == FrameType::path_challenge && link.is_initiator) {
    wire::Writer response;
    send_frame(now, link,
               response.write(FrameType::path_response, reader.read<PathToken>()).get_view());
  } else if (type == FrameType::path_response) {
    // A wrong token ends the challenge too, so each token can be guessed once.
    if (const auto challenge = responder_.get_mutable().path_challenges.extract(link.id);
        challenge && reader.read<PathToken>() == challenge.mapped().token) {
      link.remote = challenge.mapped().endpoint;
    }
  } else if (type != FrameType::empty && !owner_.handle_frame(now, link, type, reader)) {
    ++dependencies_.drops.malformed;
  }
}

void Connections::challenge_path(const Endpoint& source, Link& link) {
  const auto [entry, is_new] = responder_.get_mutable().path_challenges.try_emplace(link.id);
  PathChallenge& challenge = entry->second;
  if (is_new || challenge.endpoint != source) {
    challenge = {source, dependencies_.random.draw_bytes<sizeof(PathToken)>()};
  }
  wire::Writer frame;
  frame.write(FrameType::path_challenge, challenge.token);
  wire::Writer datagram;
  write_prefix(datagram, DatagramType::to_initiator, link.connection_id);
  send_packet(link, source, datagram, frame.get_view(), TrafficClass::attachment);
}

}  // namespace cedarline::link
