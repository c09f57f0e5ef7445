#include "peer/call/state_sender.hpp"

namespace cedarline::peer {
namespace {

/// A changed state goes on the path in use, and this much later on the others. On a wide-area path
/// that is before the acknowledgement, so that one loss does not cost a round trip.
constexpr Duration other_paths_delay = 40ms;
/// While relayed audio depends on the standby, its loss must be noticed before it is needed.
constexpr Duration fast_probe_interval = 500ms;
constexpr Duration paced_retry_interval = 700ms;
/// A repetition waits behind the packet that it repeats.
constexpr Duration paced_tcp_retry_interval = 2s;
/// After this silence, a relay that has never answered is most likely dead.
constexpr Duration unanswered_relay_timeout = 1s;
static_assert(2 * slow_probe_interval < call::reservation_idle_timeout);
static_assert(2 * slow_probe_interval < nat_timeout_min);

/// A call without a path probes up to seven relays of the other end. If they are dead, one probe a
/// second for each fills a slow uplink, and displaces the search for a live one.
TimePoint get_backoff_time(const Path& path) {
  const RetryTimer& timer = path.probe_timer;
  if (!path.is_relay() || path.has_relay_answered || !timer.is_unanswered()) {
    return never;
  }
  const Duration silence = timer.get_send_time() - timer.get_first_send_time();
  return silence < unanswered_relay_timeout
             ? never
             : timer.get_send_time() + std::min<Duration>(2 * silence, slow_probe_interval);
}

}  // namespace

StateSender::StateSender(CallContext& context, PathSet& paths, const CallState& state,
                         const AudioStream& audio, TimePoint now)
    : context_(context),
      paths_(paths),
      state_(state),
      audio_(audio),
      probe_key_(context.peer.random.draw_bytes<sizeof(crypto::ShortKey)>()),
      send_time_(now) {}

void StateSender::send_due_probes(Schedule& schedule, bool defers_state) {
  for (Path& path : paths_) {
    // Until the relay has granted the reservation, it would forward nothing.
    if (path.is_dormant || (path.is_own && !path.has_relay_answered)) {
      continue;
    }
    const auto get_deadline = [&] {
      return std::max(get_backoff_time(path),
                      std::min({defers_state ? no_deadline : get_state_deadline(schedule.now, path),
                                get_relay_probe_deadline(schedule.now, path),
                                get_rtt_probe_deadline(path, 2 * heartbeat_interval)}));
    };
    if (schedule.is_due(get_deadline())) {
      send_probe(schedule.now, path, path.remote);
      schedule.add_deadline(get_deadline());
    }
  }
}

// No audio depends on the last state, and hedges would add to the load of a relay that is full.
// Before the answer, a nearby call that has its paths has the user's reaction time for a retry.
bool StateSender::can_await_acknowledgement() const {
  return state_.is_closing() ||
         (paths_.is_near() && state_.local.phase != call::EndState::ANSWERED &&
          state_.local.requested_path && state_.get_remote().requested_path);
}

// Only the direct path brings the audio of a distant call in time, and it has no time for a hedge.
bool StateSender::is_answer_urgent(const Path& path) const {
  return path.id == PathId::direct && paths_.is_distant() && !state_.is_closing() &&
         state_.local.phase == call::EndState::ANSWERED && !paths_.is_caller() &&
         state_.get_remote().phase != call::EndState::ANSWERED;
}

Duration StateSender::get_retry_interval(TimePoint now, const Path& path) const {
  if (!paths_.is_paced(now) || state_.is_closing()) {
    const RttEstimator& rtt = paths_.get_rtt(path);
    if (is_answer_urgent(path)) {
      return 2 * other_paths_delay;
    }
    return can_await_acknowledgement() ? get_retransmit_interval(rtt) : get_hedge_interval(rtt);
  }
  return path.remote.protocol == Protocol::udp ? paced_retry_interval : paced_tcp_retry_interval;
}

TimePoint StateSender::get_state_deadline(TimePoint now, const Path& path) const {
  if (state_.is_acknowledged() || !path.is_usable()) {
    return no_deadline;
  }
  const Duration interval = get_retry_interval(now, path);
  if (path.probed_version == state_.get_version() ||
      (path.receive_time == never && path.probe_timer.is_unanswered() && !state_.is_closing())) {
    return path.probe_timer.get_retry_time(interval);
  }
  const Path* first_path = state_.find_send_path(paths_);
  // The other end's request for the direct path may be in transit.
  const bool is_first = first_path == nullptr ||
                        (state_.local.requested_path == PathId::direct ? path.id == PathId::direct
                                                                       : &path == first_path);
  const Duration delay = can_await_acknowledgement() ? interval : other_paths_delay;
  const bool is_paced = paths_.is_paced(now) && !state_.is_closing() && &path != first_path;
  return std::max(
      state_.get_publish_time() + (is_first || is_answer_urgent(path) ? Duration{} : delay),
      is_paced ? path.probe_timer.get_send_time() + interval : never);
}

// Only the owner probes a working relay. The replies keep the other end's NAT mapping.
TimePoint StateSender::get_relay_probe_deadline(TimePoint now, const Path& path) const {
  if (!path.is_relay() || state_.is_closing()) {
    return no_deadline;
  }
  const RttEstimator& rtt = paths_.get_rtt(path);
  const RetryTimer& timer = path.probe_timer;
  if (timer.is_unanswered()) {
    return std::max(
        path.is_confirmed() ? timer.get_first_send_time() + rtt.get_retransmit_timeout() : never,
        timer.get_retry_time(get_retry_interval(now, path)));
  }
  if (!path.is_confirmed()) {
    return path.creation_time + (!path.is_own                  ? Duration{}
                                 : can_await_acknowledgement() ? get_loss_timeout(rtt)
                                                               : get_hedge_interval(rtt));
  }
  const std::optional<PathId> requested_path = state_.get_remote().requested_path;
  const bool is_urgent = !paths_.is_paced(now) && audio_.is_streaming(now) &&
                         requested_path != PathId::direct && requested_path != path.id;
  return path.is_own ? path.confirm_time + (is_urgent ? fast_probe_interval : slow_probe_interval)
                     : no_deadline;
}

// The round trip of the path in use is reported to the user, and sets the call's timers.
TimePoint StateSender::get_rtt_probe_deadline(const Path& path, Duration delay) const {
  const bool is_in_use = state_.local.phase == call::EndState::ANSWERED && !state_.is_closing() &&
                         path.is_confirmed() && &path == state_.find_send_path(paths_);
  return is_in_use ? std::max(path.confirm_time, path.probe_timer.get_send_time()) +
                         slow_probe_interval + delay
                   : no_deadline;
}

void StateSender::send_heartbeat(Schedule& schedule, Duration interval) {
  // A pause is announced at once and repeated, or the other end would search for a path.
  const auto get_deadline = [&] {
    const TimePoint pause_time = audio_.get_pause_time();
    const TimePoint repeat_time = pause_time + audio_pause_timeout;
    return send_time_ < pause_time ? pause_time
                                   : std::min(send_time_ + interval,
                                              send_time_ < repeat_time ? repeat_time : no_deadline);
  };
  const TimePoint backlog_time = audio_.get_backlog_detector().get_detection_time();
  if (std::exchange(reported_backlog_time_, backlog_time) == backlog_time &&
      !schedule.is_due(get_deadline())) {
    return;
  }
  send_time_ = schedule.now;
  schedule.add_deadline(get_deadline());
  const Path* send_path = state_.find_send_path(paths_);
  for (Path& path : paths_) {
    if (get_rtt_probe_deadline(path, {}) <= schedule.now) {
      send_probe(schedule.now, path, path.remote);
    } else if (send_path == nullptr
                   ? path.may_deliver() && !(path.is_relay() && path.probe_timer.is_unanswered())
                   : &path == send_path) {
      send_state(send_time_, path, path.remote);
    }
  }
}

void StateSender::handle_frame(TimePoint now, Path& path, const Endpoint& source,
                               const StateFrame& frame) {
  if (frame.echo) {
    const Probe current = create_probe(now, path, source.address);
    if (frame.echo->token == current.token) {
      path.remote = source;
      path.confirm_time = now;
      path.probe_timer.record_answer();
      path.last_rtt =
          std::max<Duration>(std::chrono::milliseconds(current.time_ms - frame.echo->time_ms), 1us);
      path.rtt.add_sample(path.last_rtt);
    }
  }
  if (frame.probe) {
    pending_echo_ = {path.id, source, *frame.probe,
                     !frame.echo && (!path.is_confirmed() || source != path.remote)};
  }
}

void StateSender::send_pending_echo(TimePoint now) {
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

Probe StateSender::create_probe(TimePoint now, const Path& path, const Address& destination) const {
  wire::Writer input;
  return {crypto::compute_short_tag(probe_key_, input.write(path.id, destination).get_view()),
          paths_.get_time_ms(now)};
}

wire::Writer StateSender::encode_state(TimePoint now, const Path& path, std::optional<Probe> probe,
                                       std::optional<Probe> echo) const {
  StateFrame frame = state_.create_frame(now, paths_.is_caller());
  frame.attachments = context_.attachments.get_attachments();
  frame.is_streaming = audio_.is_streaming(now);
  frame.audio_frame_count = audio_.get_sent_frame_count();
  frame.is_congested = paths_.is_congested(now);
  frame.backlog_kbps = audio_.get_backlog_detector().get_backlog_kbps(now);
  frame.probe = probe;
  frame.echo = echo;
  frame.uses_tcp = context_.uses_tcp();
  return encode_frame(frame, probe && !path.is_relay());
}

Bytes StateSender::encode_routed_state(TimePoint now, bool requests_reply) {
  Path& path = *paths_.find_path(PathId::router);
  const wire::Writer frame =
      encode_state(now, path, requests_reply ? std::optional(Probe{}) : std::nullopt, {});
  const wire::Writer packet = paths_.encrypt_packet(now, path, frame.get_view());
  wire::Writer payload;
  return to_bytes(payload.write(call::SignalType::packet, path.token)
                      .write_bytes(packet.get_view())
                      .get_view());
}

void StateSender::send_probe(TimePoint now, Path& path, const Endpoint& destination) {
  path.probe_timer.record_send(now);
  path.probed_version = state_.get_version();
  send_state(now, path, destination, create_probe(now, path, destination.address));
}

void StateSender::send_state(TimePoint now, Path& path, const Endpoint& destination,
                             std::optional<Probe> probe) {
  std::optional<Probe> echo;
  if (pending_echo_ && pending_echo_->path == path.id &&
      pending_echo_->destination == destination) {
    echo = std::exchange(pending_echo_, std::nullopt)->probe;
  }
  if (&path == state_.find_send_path(paths_) && destination == path.remote) {
    send_time_ = now;  // It replaces a heartbeat.
  }
  paths_.send_frame(now, path, destination, encode_state(now, path, probe, echo).get_view(),
                    state_.get_relay_type(path));
}

}  // namespace cedarline::peer
