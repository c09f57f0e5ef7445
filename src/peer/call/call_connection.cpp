#include "peer/call/call_connection.hpp"

namespace cedarline::peer {
namespace {

/// How long the callee delays its echo of the first packet, so that it can announce the ring too.
constexpr Duration first_echo_delay_max = 80ms;
static_assert(first_echo_delay_max < hedge_interval_min);
/// Covers the measurement with which a search ends.
constexpr Duration search_overdue_margin = 1s;
/// An isolated end with working UDP normally meets the other at a spare relay within this time.
constexpr Duration udp_suspicion_delay = 1s;
/// Later copies for dead relays would only displace the search for a new one on a slow uplink.
constexpr Duration isolated_audio_duration = 1s;
/// A relay repeats its notice each second, and one may be lost.
constexpr Duration rate_limit_lifetime = 2500ms;
/// Ends a call, after more than a year of audio, before a nonce could repeat.
constexpr std::uint32_t packets_per_path_max = std::uint32_t{1} << 31;

}  // namespace

CallConnection::CallConnection(CallContext& context, TimePoint now, UserId remote_user,
                               const Handshake& handshake, AudioStream::Callback audio_callback)
    : context_(context),
      paths_(context, handshake.keys, now, handshake.remote_rtt),
      state_(handshake.dial_time, handshake.keys.is_caller),
      audio_(paths_, state_, std::move(audio_callback)),
      sender_(context, paths_, state_, audio_, now),
      router_(context, remote_user, paths_, state_, sender_),
      rendezvous_(context, paths_, sender_),
      selector_(paths_, now),
      reserver_(context, paths_, std::bind_front(&CallConnection::set_observed_address, this)),
      puncher_(paths_),
      is_first_relay_trusted_(handshake.first_relay.is_provisional),
      is_first_relay_reachable_(handshake.first_relay.is_reachable) {
  const FirstRelay& first_relay = handshake.first_relay;
  state_.local.owns_all_relays = !paths_.is_caller() && !context.peer.config.allows_direct_media;
  router_.get_signals().set_address_hidden(!paths_.is_caller());
  if (paths_.is_caller()) {
    start_time_ = now;
    state_.accept_remote_relays(now, paths_);
    paths_.apply_remote_offers(now, {{PathId::first_relay, first_relay.address}});
  } else if (first_relay.is_provisional) {
    reserver_.add_provisional_relay(now, first_relay.address);
  } else {
    reserver_.reserve_relay(now, first_relay.address);
  }
}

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

void CallConnection::handle_invite_notice(TimePoint now, const Endpoint& source,
                                          const call::MediaDatagram& notice) {
  if (notice.is_forwarded() && context_.peer.config.allows_direct_media) {
    return;
  }
  if (source.protocol == Protocol::udp && observed_address_ == Address{}) {
    set_observed_address(now, notice.observed_address);
  }
  Path* relay = paths_.find_path(PathId::first_relay);
  if (relay != nullptr && !relay->has_relay_answered && relay->remote.address == source.address) {
    relay->remote = source;
    relay->cookie = notice.cookie;
    relay->proxy = notice.forwarder;
    relay->proxy_time = now;
    relay->has_relay_answered = is_first_relay_trusted_ = true;
  }
}

void CallConnection::set_remote_supernodes(const overlay::AddressList& supernodes) {
  if (!state_.has_remote_state()) {
    router_.get_signals().set_reported_supernodes(supernodes);
  }
}

void CallConnection::reveal_address(TimePoint now) {
  if (!state_.local.owns_all_relays) {
    state_.accept_remote_relays(now, paths_);
    router_.get_signals().set_address_hidden(false);
    punches_before_ring_ = paths_.is_distant() || reserver_.is_pool_full();
  }
}

void CallConnection::set_observed_address(TimePoint now, const Address& address) {
  if (std::exchange(observed_address_, address) != address) {
    puncher_.start_punch(now);
  }
}

bool CallConnection::handle_datagram(TimePoint now, const Endpoint& source,
                                     const call::MediaDatagram& datagram) {
  if (SignalSender& signals = router_.get_signals(); datagram.token == signals.get_token()) {
    signals.handle_notice(source, datagram);
    return datagram.type != call::MediaType::signal_reply ||
           handle_routed_packet(now, datagram.payload, nullptr);
  }
  if (rendezvous_.handle_notice(source, datagram)) {
    reserver_.handle_serving_supernode(now, source.address);
    return true;
  }
  Path* path = paths_.find_path(datagram.token);
  if (path == nullptr || path->id == PathId::router) {
    return false;
  }
  // A proxy passes the relay's datagrams on unchanged.
  const Endpoint origin =
      path->proxy != Address{} && source.address == path->proxy ? path->remote : source;
  if (path->is_relay() ? origin.address != path->remote.address
                       : origin.protocol != Protocol::udp) {
    return false;
  }
  if (datagram.type == call::MediaType::packet) {
    handle_packet(now, *path, origin, datagram.payload);
  } else if (datagram.type == call::MediaType::rendezvous) {
    handle_routed_packet(now, datagram.payload, nullptr);
  } else if (path->is_relay()) {
    handle_relay_notice(now, *path, origin, datagram);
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
  if (handle_packet(now, path, {}, reader.read_remaining()) && route != nullptr) {
    context_.send_reply(now, *route, sender_.encode_routed_state(now, false));
  }
  return true;
}

void CallConnection::handle_relay_notice(TimePoint now, Path& path, const Endpoint& source,
                                         const call::MediaDatagram& notice) {
  if (!std::exchange(path.has_relay_answered, true)) {
    path.remote = source;
  }
  if (has_requested_address_ && observed_address_ == Address{} &&
      notice.type == call::MediaType::challenge && source.protocol == Protocol::udp) {
    set_observed_address(now, notice.observed_address);
  }
  if (source != path.remote || state_.has_remote_ended()) {
    return;
  }
  if (notice.type == call::MediaType::challenge && path.cookie != notice.cookie) {
    path.cookie = notice.cookie;
    // A relay challenges an end that it already knows only if the address has changed.
    if (source.protocol == Protocol::udp && (path.is_own || path.is_confirmed())) {
      set_observed_address(now, notice.observed_address);
    }
    sender_.send_probe(now, path, path.remote);
  } else if (notice.type == call::MediaType::draining) {
    path.is_draining = true;
    if (std::ranges::equal(notice.payload, call::rate_limit_payload)) {
      path.rate_limit_expiry = now + rate_limit_lifetime;
    }
  } else if (notice.type == call::MediaType::unknown_reservation) {
    is_first_relay_trusted_ &= path.id != PathId::first_relay;
    is_first_relay_reachable_ &= is_first_relay_trusted_;
    if (path.is_confirmed() || (path.is_own && !path.is_provisional)) {
      path.is_revoked = true;
    } else if (!path.is_own) {
      path.cookie = notice.cookie;  // The next probe binds, if the owner has reserved by then.
    } else if (path.is_provisional && !state_.is_closing()) {
      reserver_.request_reservation(now, path);
    }
  }
}

bool CallConnection::handle_packet(TimePoint now, Path& path, const Endpoint& source,
                                   ByteView packet) {
  wire::Writer plaintext;
  if ((path.id == PathId::direct && !allows_direct_path()) ||
      !paths_.receive_packet(now, path, source, packet, plaintext)) {
    return false;
  }
  const auto frame = parse_call_frame(plaintext.get_view());
  if (!frame) {
    ++context_.peer.drops.malformed;
    return false;
  }
  start_time_ = std::min(start_time_, now);
  if (path.id != PathId::router) {
    receive_time_ = now;
  }
  if (path.id == PathId::direct) {
    puncher_.set_source_address(now, source.address);
    path.remote = path.is_confirmed() ? path.remote : source;
  }
  if (const auto* state = std::get_if<StateFrame>(&*frame)) {
    handle_state(now, path.id, source, *state);
    return state->probe.has_value();
  }
  if (path.id != PathId::router) {
    const auto* bundle = std::get_if<AudioBundle>(&*frame);
    const std::span<const AudioFrame> frames =
        bundle != nullptr ? std::span(*bundle) : std::span(&std::get<AudioFrame>(*frame), 1);
    path.audio_time = now;
    selector_.handle_audio(now, frames.back());
    state_.set_remote_answered();
    audio_.handle_frames(now, path, frames);
  }
  return false;
}

void CallConnection::handle_state(TimePoint now, PathId path_id, const Endpoint& source,
                                  const StateFrame& frame) {
  if (frame.is_congested) {
    audio_.handle_congestion(now);
  }
  if (frame.backlog_kbps != 0) {
    audio_.handle_backlog(now, frame.backlog_kbps);
    paths_.start_pacing(now, frame.backlog_kbps < unlimited_backlog_kbps);
  }
  if (state_.handle_frame(now, frame, paths_)) {
    puncher_.set_advertised_address(now, state_.get_remote().direct_address);
    router_.get_signals().set_reported_supernodes(frame.attachments);
    remote_uses_tcp_ = frame.uses_tcp;
    remote_search_time_ =
        state_.get_remote().requested_path ? no_deadline : std::min(remote_search_time_, now);
    selector_.handle_streaming_state(now, frame);
  }
  publish_state(now);
  // The state may have withdrawn the relay that carried it.
  if (Path* path = paths_.find_path(path_id); path != nullptr && path_id != PathId::router) {
    sender_.handle_frame(now, *path, source, frame);
  }
}

void CallConnection::send_audio(TimePoint now, ByteView payload) {
  sender_.set_send_time(now);
  audio_.send_frame(now, payload, get_audio_conditions(now));
}

AudioStream::Conditions CallConnection::get_audio_conditions(TimePoint now) {
  // TCP acknowledges each copy, on the uplink that may be full.
  return {.is_redundant = is_redundant() && !paths_.is_paced(now),
          .is_yielding = should_yield_uplink(now),
          .is_rate_limited = is_rate_limited(now)};
}

bool CallConnection::is_rate_limited(TimePoint now) {
  const Path* send_path = state_.find_send_path(paths_);
  return std::ranges::any_of(paths_, [&](const Path& path) {
    return now < path.rate_limit_expiry && (send_path == nullptr || send_path == &path);
  });
}

// Stalled TCP connections may deliver too little for the other end to measure a backlog.
bool CallConnection::should_yield_uplink(TimePoint now) const {
  if (isolation_time_ <= now - isolated_audio_duration) {
    return true;
  }
  const bool is_remote_search_overdue =
      remote_search_time_ <=
      now - get_loss_timeout(paths_.get_typical_rtt()) - search_overdue_margin;
  return paths_.is_paced(now) ? is_remote_search_overdue || selector_.is_isolated()
                              : is_remote_search_overdue && context_.uses_tcp();
}

void CallConnection::handle_route_change(TimePoint now) {
  for (Path& path : paths_) {
    if (path.is_usable() && path.is_confirmed() && !state_.is_closing()) {
      sender_.send_probe(now, path, path.remote);
    }
  }
}

void CallConnection::start_ringing(TimePoint now) {
  state_.local.phase = call::EndState::RINGING;
  ring_time_ = now;
  puncher_.start_punch(now);
  if (!paths_.is_caller()) {
    sender_.set_send_time(never);  // The first heartbeat announces the ring.
  }
}

void CallConnection::send_state_reply(TimePoint now, const ReturnRoute& route) {
  publish_state(now);
  context_.send_reply(now, route, sender_.encode_routed_state(now, false));
}

void CallConnection::announce_answer(Duration deadline) {
  if (std::exchange(state_.local.phase, call::EndState::ANSWERED) != call::EndState::ANSWERED) {
    puncher_.expedite_probe();
  }
  state_.local.answer_deadline = std::chrono::floor<std::chrono::milliseconds>(deadline);
}

void CallConnection::confirm_answer() {
  state_.local.phase = call::EndState::ANSWERED;
  is_answer_confirmed_ = true;
}

bool CallConnection::expects_acceptance(TimePoint now) const {
  return get_remote_phase() == call::EndState::ANSWERED ||
         get_dial_age(now) + get_typical_rtt().get_rtt() < state_.local.answer_deadline;
}

// The caller normally accepts the announcement, and then needs no further state.
bool CallConnection::needs_answer_confirmation(TimePoint now) const {
  return !paths_.is_caller() && is_answer_confirmed_ &&
         get_remote_phase() != call::EndState::ANSWERED &&
         (state_.is_acknowledged() || !expects_acceptance(now));
}

void CallConnection::start_closing(TimePoint now, EndCause cause) {
  state_.local.end_cause = cause;
  // One timeout for the media paths, and one for the call routers.
  close_time_ = now + 2 * get_loss_timeout(paths_.get_typical_rtt());
}

void CallConnection::update_connection(Schedule& schedule) {
  if (schedule.is_due(close_time_)) {
    reserver_.release_relays(schedule.now);
    is_closed_ = true;
    return;
  }
  if (!state_.is_closing()) {
    update_paths(schedule);
    audio_.update_sending(schedule, get_audio_conditions(schedule.now));
  }
  if (!may_send(schedule)) {
    return;
  }
  if (!state_.has_remote_ended()) {
    send_due_states(schedule);
  }
  sender_.send_pending_echo(schedule.now);
}

// The relay forwards nothing to the caller before that has sent its first packet.
bool CallConnection::may_send(Schedule& schedule) const {
  if (paths_.is_caller() || punches_before_ring_ ||
      state_.local.phase == call::EndState::ANSWERED) {
    return true;
  }
  if (state_.local.phase == call::EndState::RINGING) {
    return is_confirmed() || state_.is_closing() ||
           schedule.is_due(ring_time_ + get_retransmit_interval(get_typical_rtt()));
  }
  return is_confirmed() &&
         (state_.is_closing() || schedule.is_due(start_time_ + first_echo_delay_max));
}

Heartbeat CallConnection::get_heartbeat(bool is_of_caller, bool is_relayed) const {
  const CallPhase phase = paths_.is_caller() ? get_remote_phase() : state_.local.phase;
  if (phase != call::EndState::RINGING) {
    return make_tolerant_heartbeat(heartbeat_interval);
  }
  return is_of_caller ? waiting_caller_heartbeat
                      : get_ringing_callee_heartbeat(is_relayed, get_typical_rtt().get_rtt());
}

void CallConnection::publish_state(TimePoint now) {
  state_.local.direct_address = allows_direct_path() ? observed_address_ : Address{};
  if (needs_answer_confirmation(now)) {
    state_.local.answer_deadline = confirmed_answer_deadline;
  }
  state_.publish_state(now, paths_);
}

// An attachment stays on TCP if its supernode once left a hello over UDP unanswered, and then
// observes no address for a punch. A relay challenges a packet from an unknown one, and names it.
void CallConnection::request_observed_address(TimePoint now) {
  if (observed_address_ != Address{} || has_requested_address_ || context_.uses_tcp()) {
    return;
  }
  Path* relay = paths_.find_path(PathId::first_relay);
  if (relay != nullptr && relay->remote.protocol == Protocol::tcp && relay->is_confirmed()) {
    has_requested_address_ = true;
    sender_.send_unprobed_state(now, *relay, {relay->remote.address, Protocol::udp});
  }
}

void CallConnection::send_due_states(Schedule& schedule) {
  publish_state(schedule.now);
  sender_.send_due_probes(schedule, is_punch_pending(schedule));
  router_.route_state(schedule, is_isolated(schedule));
  if (state_.is_closing()) {
    return;
  }
  // The other end may run any supernode that the search reaches, and would learn this address.
  if (!reserver_.is_joining_remote_relay(schedule)) {
    rendezvous_.update_search(schedule, selector_.is_isolated() && allows_direct_path(),
                              paths_.is_paced(schedule.now) && audio_.is_congested(schedule.now));
  }
  if (allows_direct_path()) {
    request_observed_address(schedule.now);
    const bool has_audio = audio_.is_streaming(schedule.now) || selector_.is_remote_streaming();
    for (const Address& target : puncher_.poll_targets(schedule, has_audio)) {
      sender_.send_probe(schedule.now, *paths_.find_path(PathId::direct), {target, Protocol::udp});
    }
  }
  // A caller that has fallen silent has most likely given up.
  const Path* send_path = state_.find_send_path(paths_);
  sender_.send_heartbeat(
      schedule,
      selector_.is_isolated()
          ? heartbeat_interval
          : get_heartbeat(paths_.is_caller(), send_path != nullptr && send_path->is_relay() &&
                                                  !is_punch_pending(schedule))
                .interval);
}

bool CallConnection::is_ready_for_audio(Schedule& schedule) const {
  const auto has_delivered = [](const Path& path) {
    return path.is_usable() && path.receive_time != never;
  };
  const auto is_prompt = [&](const Path& path) {
    const Duration rtt =
        path.rtt.has_sample() ? path.rtt.get_rtt() : start_time_ - path.creation_time;
    return path.is_confirmed() && rtt <= audio_delay_max;
  };
  return std::ranges::count_if(paths_, has_delivered) > 1 ||
         std::ranges::any_of(paths_, is_prompt) ||
         (has_media_path() && schedule.is_due(start_time_ + get_loss_timeout(get_typical_rtt())));
}

Duration CallConnection::get_queue_delay() const {
  std::optional<Duration> rtt_min;
  for (const Path& path : paths_) {
    if (path.rtt.has_sample()) {
      rtt_min = std::min(rtt_min.value_or(Duration::max()), path.last_rtt);
    }
  }
  return std::max(rtt_min.value_or(Duration{}) - get_typical_rtt().get_rtt(), Duration{});
}

bool CallConnection::is_lost(Schedule& schedule) {
  return is_confirmed() &&
         (schedule.is_due(std::max(receive_time_, start_time_) + connection_timeout) ||
          std::ranges::any_of(paths_, [](const Path& path) {
            return path.sent_packet_count >= packets_per_path_max;
          }));
}

void CallConnection::update_paths(Schedule& schedule) {
  if (state_.local.phase == call::EndState::ANSWERED) {
    answer_time_ = std::min(answer_time_, schedule.now);
  }
  if (is_confirmed()) {
    audio_.detect_backlog(schedule, is_redundant(), remote_uses_tcp_);
    const Heartbeat remote_heartbeat =
        get_heartbeat(!paths_.is_caller(), selector_.get_selected_path() != PathId::direct);
    selector_.update_selection(schedule, {remote_heartbeat.silence_timeout, is_redundant()});
    const auto selected = selector_.get_selected_path();
    if (std::exchange(state_.local.requested_path, selected) == PathId::direct && !selected) {
      puncher_.start_punch(schedule.now);
    }
    // The callee may have answered, and then waits at its spares.
    const bool awaits_answer = paths_.is_caller() && state_.local.phase == call::EndState::RINGING;
    paths_.update_remote_spares(schedule.now,
                                selector_.is_isolated() || (awaits_answer && !selected));
    detect_udp_block(schedule);
  }
  // The first relay is the callee's. The second is the caller's, unless the callee owns all.
  const bool owns_second_relay =
      paths_.is_caller() ? !state_.get_remote().owns_all_relays : state_.local.owns_all_relays;
  has_second_relay_demand_ =
      owns_second_relay &&
      (has_second_relay_demand_ || (is_confirmed() && needs_second_relay(schedule)));
  const std::size_t relay_count = (paths_.is_caller() ? 0 : 1) + (has_second_relay_demand_ ? 1 : 0);
  if (relay_count == 0) {
    reserver_.release_relays(schedule.now);
  } else {
    reserver_.update_reservations(
        schedule, {.relay_count = relay_count,
                   .serves_tcp_caller = state_.local.owns_all_relays && remote_uses_tcp_,
                   .start_time = start_time_,
                   .answer_time = answer_time_,
                   .is_isolated = selector_.is_isolated(),
                   .is_rate_limited = is_rate_limited(schedule.now),
                   .purpose = get_reservation_purpose(schedule),
                   .receive_path = state_.local.requested_path,
                   .send_path = state_.get_remote().requested_path});
  }
}

// A call cannot wait until the last keepalive has ceased to vouch for UDP.
void CallConnection::detect_udp_block(Schedule& schedule) {
  if (!selector_.is_isolated()) {
    isolation_time_ = no_deadline;
    has_suspected_udp_ = false;
    return;
  }
  isolation_time_ = std::min(isolation_time_, schedule.now);
  // A paced call has been silent for longer before it is isolated. Its requests for relays have a
  // long timeout, so the first ones must already be able to use TCP.
  const Duration delay = paths_.is_paced(schedule.now) ? Duration{} : udp_suspicion_delay;
  if (!has_suspected_udp_ && schedule.is_due(isolation_time_ + delay)) {
    has_suspected_udp_ = true;
    context_.peer.links.get_protocol_selector().suspect_udp_block();
  }
}

// Over a short round trip the punch ends long before anyone answers. Its probes and the callee's
// heartbeats carry the state meanwhile, so a brief direct call costs supernodes nothing more.
bool CallConnection::is_punch_pending(Schedule& schedule) const {
  const RttEstimator& rtt = paths_.get_typical_rtt();
  return rtt.get_rtt() < hedge_interval_min && !state_.is_closing() &&
         state_.local.direct_address != Address{} &&
         state_.get_remote().direct_address != Address{} &&
         state_.local.requested_path == PathId::first_relay &&
         !schedule.is_due(puncher_.get_start_time() + get_loss_timeout(rtt));
}

// A call needs two paths by its answer. Over a short round trip, the direct one and the first relay
// suffice for as long as the relay is known to have worked within a probe interval.
bool CallConnection::needs_second_relay(Schedule& schedule) {
  const Path* first_relay = paths_.find_path(PathId::first_relay);
  if (paths_.is_distant() || is_redundant() || is_isolated(schedule) || first_relay == nullptr ||
      first_relay->is_draining || !state_.local.requested_path) {
    return true;
  }
  if (state_.local.phase == call::EndState::CONFIRMED) {
    // A callee that has not rung by now may be waiting for a second path.
    return schedule.is_due(start_time_ + prompt_rtt_max);
  }
  if (state_.local.requested_path == PathId::direct) {
    return state_.local.phase == call::EndState::ANSWERED &&
           schedule.is_due(answer_time_ + slow_probe_interval);
  }
  // The punch shows within a round trip whether the call gets the direct path.
  return audio_.is_streaming(schedule.now) || !paths_.is_near() ||
         (!is_punch_pending(schedule) &&
          (schedule.is_due(ring_time_ + get_retransmit_interval(get_typical_rtt())) ||
           (answer_time_ != no_deadline && schedule.is_due(answer_time_ + hedge_interval_min))));
}

call::Reservation::Purpose CallConnection::get_reservation_purpose(Schedule& schedule) {
  const bool has_good_path = std::ranges::any_of(paths_, [](const Path& path) {
    return path.may_deliver() && !path.is_draining && !path.is_degraded;
  });
  // The path of a dead relay looks good, but a rate-limited call would have moved to a live one.
  if (has_good_path && !is_isolated(schedule) && !is_rate_limited(schedule.now)) {
    return call::Reservation::STANDBY;
  }
  return state_.local.phase == call::EndState::ANSWERED ? call::Reservation::RECOVERY
                                                        : call::Reservation::FIRST_PATH;
}

// The reply may reach the caller through the first relay a little later than through another
// router.
bool CallConnection::is_isolated(Schedule& schedule) const {
  return selector_.is_isolated() ||
         (!has_media_path() && !is_first_relay_trusted_ &&
          (!is_confirmed() ||
           schedule.is_due(start_time_ + get_hedge_interval(paths_.get_typical_rtt()))));
}

// Until the callee has a permit, the caller may be blocked, and must not learn the callee's
// address.
bool CallConnection::allows_direct_path() const {
  return context_.peer.config.allows_direct_media &&
         (paths_.is_caller() || punches_before_ring_ ||
          state_.local.phase >= call::EndState::RINGING);
}

std::optional<overlay::MediaPathChanged> CallConnection::describe_path() {
  const Path* send_path = state_.find_send_path(paths_);
  if (send_path == nullptr) {
    return selector_.is_isolated() ? std::optional(overlay::MediaPathChanged{}) : std::nullopt;
  }
  overlay::MediaPathChanged description{.is_direct = !send_path->is_relay()};
  auto& relays = description.relays;
  for (const Path& path : paths_) {
    if (path.is_relay() && !path.is_dormant) {
      relays.insert(&path == send_path ? relays.begin() : relays.end(), path.remote.address);
    }
  }
  return description;
}

}  // namespace cedarline::peer
