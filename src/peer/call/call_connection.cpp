// The timers of CallConnection: when it sends, and on which paths.
#include "peer/call/call_connection.hpp"

namespace cedarline::peer {
namespace {

/// A changed state goes on the path in use, and this much later on all. On a wide-area path that is
/// before the acknowledgement, so that one loss does not cost a round trip.
constexpr Duration state_hedge_delay = 40ms;
/// Retries back off with the time that they have been unanswered.
constexpr Duration state_retry_interval_min = 150ms;
/// For a state on which no audio depends. Retries within a round trip would multiply the load on a
/// relay whose uplink is already full.
constexpr Duration idle_state_retry_interval_min = 400ms;
constexpr Duration probe_retry_interval_min = 100ms;
constexpr Duration routing_interval_min = 200ms;
constexpr Duration retry_interval_max = 1s;
/// A state that is unacknowledged for this long goes through call routers too.
constexpr Duration routing_delay = 600ms;
/// If that has no effect for this long, the other end's supernodes are looked up again.
constexpr Duration relocation_delay = 700ms;

/// The caller's first state goes through call routers after this time, if its relay is trusted.
constexpr Duration first_routing_delay = 400ms;
/// How long the callee's answer to the first packet waits for the permit, to carry RINGING.
constexpr Duration permit_wait = 80ms;
static_assert(permit_wait < probe_retry_interval_min);
/// A punch through two NATs takes two round trips.
constexpr Duration punch_wait = 450ms;

/// While relayed audio depends on the standby, its loss must be noticed before it is needed.
constexpr Duration fast_probe_interval = 500ms;
constexpr Duration slow_probe_interval = 5s;
static_assert(2 * slow_probe_interval < call::reservation_idle_timeout);
static_assert(2 * slow_probe_interval < nat_timeout_min);

/// After a pause, the first frames go on all paths, since the one in use may have died unnoticed.
constexpr Duration redundancy_duration = 200ms;
constexpr Duration closing_duration = 1500ms;
/// Ends a call, after more than a year of audio, before a nonce could repeat.
constexpr std::uint32_t packets_per_path_max = std::uint32_t{1} << 31;

Duration get_heartbeat_interval(bool is_caller, CallPhase phase) {
  return !is_caller && phase == call::EndState::RINGING ? ringing_heartbeat_interval
                                                        : heartbeat_interval;
}

Duration compute_retry_interval(Duration elapsed, Duration interval_min) {
  return std::clamp(elapsed / 4, interval_min, retry_interval_max);
}

}  // namespace

CallConnection::CallConnection(CallContext& context, TimePoint now, const call::CallKeys& keys,
                               UserId remote_user, const FirstRelay& first_relay,
                               AudioCallback audio_callback)
    : context_(context),
      audio_callback_(std::move(audio_callback)),
      paths_(context, keys, now),
      selector_(paths_, now),
      reserver_(context, paths_, std::bind_front(&CallConnection::set_observed_address, this)),
      puncher_(*paths_.find_path(PathId::direct)),
      signals_(context, remote_user),
      probe_key_(context.peer.random.draw_bytes<sizeof(crypto::ShortKey)>()),
      creation_time_(now),
      maintains_relay_(!keys.is_caller),
      send_time_(now) {
  if (keys.is_caller) {
    start_time_ = now;
    apply_remote_state(now, {.relays = {{PathId::first_relay, first_relay.address}}});
  } else if (first_relay.is_provisional) {
    reserver_.add_provisional_relay(now, first_relay.address);
  } else {
    reserver_.reserve_relay(now, first_relay.address);
  }
}

void CallConnection::start_ringing(TimePoint now) {
  local_.phase = call::EndState::RINGING;
  punch_deadline_ = now + punch_wait;
  puncher_.start_punch(now);
  if (!paths_.is_caller()) {
    send_time_ = never;  // The first heartbeat announces the ring.
  }
}

void CallConnection::start_closing(TimePoint now, EndCause cause) {
  local_.end_cause = cause;
  close_time_ = now + closing_duration;
}

void CallConnection::update_connection(Schedule& schedule) {
  if (schedule.is_due(close_time_)) {
    reserver_.release_relays(schedule.now);
    is_closed_ = true;
    return;
  }
  if (!is_closing()) {
    update_paths(schedule);
  }
  if (!is_confirmed() || (!paths_.is_caller() && local_.phase == call::EndState::CONFIRMED &&
                          !is_closing() && !schedule.is_due(start_time_ + permit_wait))) {
    return;
  }
  if (remote_.end_cause == call::EndState::NONE) {
    send_due_states(schedule);
  }
  send_pending_echo(schedule.now);
}

void CallConnection::send_due_states(Schedule& schedule) {
  publish_state(schedule.now);
  retransmit_state(schedule);
  route_state(schedule);
  if (is_closing()) {
    return;
  }
  for (Path& path : paths_) {
    probe_relay(schedule, path);
  }
  if (allows_direct_path()) {
    for (const Address& target : puncher_.poll_targets(schedule)) {
      send_probe(schedule.now, *paths_.find_path(PathId::direct), {target, Protocol::udp});
    }
  }
  send_heartbeat(schedule);
}

bool CallConnection::is_lost(Schedule& schedule) {
  return is_confirmed() &&
         (schedule.is_due(std::max(receive_time_, start_time_) + connection_timeout) ||
          std::ranges::any_of(paths_, [](const Path& path) {
            return path.sent_packet_count >= packets_per_path_max;
          }));
}

void CallConnection::update_paths(Schedule& schedule) {
  if (is_confirmed()) {
    selector_.update_selection(
        schedule, {get_heartbeat_interval(!paths_.is_caller(), remote_.phase), is_redundant()});
    const auto selected = selector_.get_selected_path();
    if (std::exchange(local_.requested_path, selected) == PathId::direct && !selected) {
      puncher_.start_punch(schedule.now);
    }
  }
  maintains_relay_ = maintains_relay_ || needs_caller_relay(schedule);
  if (!maintains_relay_) {
    return;
  }
  reserver_.update_reservations(schedule, {.start_time = start_time_,
                                           .is_isolated = selector_.is_isolated(),
                                           .purpose = get_reservation_purpose(),
                                           .receive_path = local_.requested_path,
                                           .send_path = remote_.requested_path});
}

bool CallConnection::is_punch_pending(Schedule& schedule) {
  return !is_closing() && local_.direct_address != Address{} &&
         remote_.direct_address != Address{} && local_.requested_path == PathId::first_relay &&
         !schedule.is_due(punch_deadline_);
}

// A call needs two paths. The direct one and the first relay suffice for as long as the relay is
// known to have worked within a probe interval.
bool CallConnection::needs_caller_relay(Schedule& schedule) {
  if (local_.phase == call::EndState::CONFIRMED) {
    return false;  // Call routers can carry the ring.
  }
  const Path* first_relay = paths_.find_path(PathId::first_relay);
  if (first_relay == nullptr || first_relay->is_draining || !local_.requested_path) {
    return true;
  }
  return local_.requested_path == PathId::direct
             ? schedule.is_due(start_time_ + slow_probe_interval)
             : is_streaming(schedule.now) || !is_punch_pending(schedule);
}

call::Reservation::Purpose CallConnection::get_reservation_purpose() {
  const Path* send_path = get_send_path();
  if (receive_time_ != never && !selector_.is_isolated() &&
      (send_path == nullptr || !send_path->is_draining)) {
    return call::Reservation::STANDBY;
  }
  return local_.phase == call::EndState::ANSWERED ? call::Reservation::RECOVERY
                                                  : call::Reservation::FIRST_PATH;
}

// Until the callee rings, the caller may be blocked, and must not learn the callee's address.
bool CallConnection::allows_direct_path() const {
  return context_.peer.config.allows_direct_media &&
         (paths_.is_caller() || local_.phase >= call::EndState::RINGING);
}

void CallConnection::publish_state(TimePoint now) {
  local_.direct_address = allows_direct_path() ? observed_address_ : Address{};
  local_.relays.clear();
  for (const Path& path : paths_) {
    if (path.is_own) {
      local_.relays.push_back({path.id, path.remote.address});
    }
  }
  VersionedState state = local_;
  if (paths_.is_caller()) {
    state.phase = call::EndState::CONFIRMED;  // It only follows the callee's.
  }
  if (version_ != 0 && state == published_) {
    return;
  }
  if (is_acknowledged()) {
    first_unacknowledged_time_ = now;
  }
  published_ = std::move(state);
  ++version_;
  publish_time_ = retransmit_time_ = now;
  is_first_transmission_ = true;
  signals_.reset_intervals();
}

// While a punch is pending, its probes and the callee's heartbeats carry the state.
void CallConnection::retransmit_state(Schedule& schedule) {
  if (is_acknowledged() || is_punch_pending(schedule) || !schedule.is_due(retransmit_time_)) {
    return;
  }
  const TimePoint now = schedule.now;
  const Path* only_path = is_first_transmission_ ? get_send_path() : nullptr;
  if (only_path != nullptr && local_.requested_path == PathId::direct) {
    only_path =
        paths_.find_path(PathId::direct);  // The other end's request for it may be in transit.
  }
  paths_.visit_paths(only_path, [&](Path& path) { send_probe(now, path, path.remote); });
  const bool is_urgent = local_.phase != call::EndState::CONFIRMED && !is_closing();
  const Duration interval_min =
      is_urgent ? state_retry_interval_min : idle_state_retry_interval_min;
  retransmit_time_ = now + (std::exchange(is_first_transmission_, false) && is_urgent
                                ? state_hedge_delay
                                : compute_retry_interval(now - publish_time_, interval_min));
  schedule.add_deadline(retransmit_time_);
}

// An end without attachments can be reached only by replies, so an isolated end sends even a state
// that is acknowledged.
void CallConnection::route_state(Schedule& schedule) {
  const Duration initial_delay = is_first_relay_trusted_ ? first_routing_delay : state_hedge_delay;
  const bool is_isolated = receive_time_ == never ? is_first_packet_hedged_ ||
                                                        schedule.is_due(start_time_ + initial_delay)
                                                  : selector_.is_isolated();
  const bool is_needed =
      is_acknowledged()
          ? is_isolated && !is_closing()
          : is_isolated || schedule.is_due(first_unacknowledged_time_ + routing_delay);
  if (!is_needed) {
    routing_start_time_.reset();
    return;
  }
  const TimePoint now = schedule.now;
  const TimePoint start_time = routing_start_time_.emplace(routing_start_time_.value_or(now));
  const bool is_reachable = is_acknowledged() && !context_.attachments.get_attachments().empty();
  const Duration interval = is_reachable
                                ? retry_interval_max
                                : compute_retry_interval(now - start_time, routing_interval_min);
  const TimePoint reply_time = paths_.find_path(PathId::router)->receive_time;
  if (!is_closing() &&
      schedule.is_due(std::max(start_time, reply_time + interval) + relocation_delay)) {
    signals_.locate_user(schedule, start_time + relocation_delay);
  }
  signals_.send_signal(schedule, interval, [&] { return encode_routed_state(now, Probe{}); });
}

// Only the owner probes a working relay. The replies keep the other end's NAT mapping.
void CallConnection::probe_relay(Schedule& schedule, Path& path) {
  if (!path.is_relay()) {
    return;
  }
  const auto get_deadline = [&] {
    if (path.first_unanswered_probe_time) {
      const TimePoint first_time = *path.first_unanswered_probe_time;
      const Duration elapsed = path.probe_time - first_time;
      // Before the ring, the interval doubles.
      const Duration interval = local_.phase == call::EndState::CONFIRMED
                                    ? elapsed + probe_retry_interval_min
                                    : compute_retry_interval(elapsed, probe_retry_interval_min);
      return std::max(path.is_confirmed() ? first_time + path.rtt.get_retransmit_timeout() : never,
                      path.probe_time + interval);
    }
    if (!path.is_confirmed()) {
      return path.creation_time + (path.is_own ? probe_retry_interval_min : Duration{});
    }
    const bool is_urgent = is_streaming(schedule.now) && remote_.requested_path != PathId::direct &&
                           remote_.requested_path != path.id;
    return path.is_own ? path.confirm_time + (is_urgent ? fast_probe_interval : slow_probe_interval)
                       : no_deadline;
  };
  if (schedule.is_due(get_deadline())) {
    send_probe(schedule.now, path, path.remote);
    schedule.add_deadline(get_deadline());
  }
}

void CallConnection::send_heartbeat(Schedule& schedule) {
  // A caller that has fallen silent has most likely given up.
  const Duration interval = selector_.is_isolated()
                                ? heartbeat_interval
                                : get_heartbeat_interval(paths_.is_caller(), local_.phase);
  if (!schedule.is_due(send_time_ + interval)) {
    return;
  }
  send_time_ = schedule.now;
  schedule.add_deadline(send_time_ + interval);
  const Path* only_path = get_send_path();
  paths_.visit_paths(only_path, [&](Path& path) { send_state(send_time_, path, path.remote); });
}

void CallConnection::send_audio(TimePoint now, ByteView payload) {
  if (audio_send_time_ + heartbeat_interval <= now) {
    redundancy_expiry_ = now + redundancy_duration;
  }
  send_time_ = audio_send_time_ = now;
  const wire::Writer frame = encode_frame(AudioFrame{sent_frame_count_++, payload});
  const Path* only_path = is_redundant() || now < redundancy_expiry_ ? nullptr : get_send_path();
  paths_.visit_paths(only_path,
                     [&](Path& path) { send_frame(now, path, path.remote, frame.get_view()); });
}

bool CallConnection::is_streaming(TimePoint now) const {
  return now < audio_send_time_ + audio_silence_timeout;
}

// A path usually fails in both directions, so an end that hears silence does not wait to be asked.
Path* CallConnection::get_send_path() {
  Path* path = local_.requested_path && remote_.requested_path
                   ? paths_.find_path(*remote_.requested_path)
                   : nullptr;
  return path != nullptr && path->is_usable() ? path : nullptr;
}

std::optional<overlay::MediaPathChanged> CallConnection::describe_path() {
  const Path* send_path = get_send_path();
  if (send_path == nullptr) {
    return selector_.is_isolated() ? std::optional(overlay::MediaPathChanged{}) : std::nullopt;
  }
  overlay::MediaPathChanged description{.is_direct = !send_path->is_relay()};
  auto& relays = description.relays;
  for (const Path& path : paths_) {
    if (path.is_relay()) {
      relays.insert(&path == send_path ? relays.begin() : relays.end(), path.remote.address);
    }
  }
  return description;
}

}  // namespace cedarline::peer
