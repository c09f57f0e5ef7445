#include "peer/call/audio_stream.hpp"

#include <tuple>

namespace cedarline::peer {
namespace {

constexpr Duration congestion_pause = 60s;
/// Enough for a search to measure the delay of the other paths.
constexpr std::uint32_t congested_packets_per_copy = 10;
constexpr double yielding_kbps = call::low_rate_kbps / 2;
/// A distant call cannot wait for the echo that confirms the direct path, which is half a round
/// trip behind the other end's probe. That probe's source may be forged, hence the limit for each
/// call.
constexpr int unconfirmed_copies_max = 25;
/// Of those copies' bytes to the bytes that the path has delivered, as in RFC 9000, section 8.
constexpr std::uint64_t unconfirmed_amplification_max = 3;
/// Holds the frames that the application sends before it has followed a change of the rate.
constexpr double burst_byte_count = 600;
static_assert(burst_byte_count >= call::get_audio_wire_size(audio_frame_size_max));

}  // namespace

void AudioStream::set_conditions(TimePoint now, const Conditions& conditions) {
  conditions_ = conditions;
  rate_limit_start_ = conditions.is_rate_limited ? std::min(rate_limit_start_, now) : no_deadline;
  is_low_rate_ =
      conditions.is_yielding || conditions.is_rate_limited || uplink_limiter_.is_low_rate(now);
}

std::size_t AudioStream::get_frame_size_max() const {
  return is_low_rate_ ? call::low_rate_frame_size : audio_frame_size_max;
}

std::optional<double> AudioStream::get_limit_kbps(TimePoint now) const {
  std::optional<double> limit = uplink_limiter_.get_limit_kbps(now);
  if (conditions_.is_yielding || rate_limit_start_ <= now - call::rate_limit_grace) {
    const double kbps = conditions_.is_yielding ? yielding_kbps : call::low_rate_kbps;
    limit = std::min(limit.value_or(kbps), kbps);
  }
  return limit;
}

void AudioStream::update_sending(Schedule& schedule, const Conditions& conditions) {
  set_conditions(schedule.now, conditions);
  if (schedule.is_due(bundler_.get_deadline())) {
    send_bundle(schedule.now);
  }
}

void AudioStream::send_frame(TimePoint now, ByteView payload, const Conditions& conditions) {
  set_conditions(now, conditions);
  if (!bundler_.is_empty() && (!is_low_rate_ || !bundler_.has_room_for(payload.size()))) {
    send_bundle(now);
  }
  const TimePoint previous_time = std::exchange(frame_time_, now);
  // The receiver must not take the intervals of the low rate for a dead path.
  const bool follows_pause = previous_time + audio_pause_timeout <= now || is_low_rate_;
  // The first frames of a run go on all paths, since the one in use may have died unnoticed.
  if (follows_pause ? previous_time + heartbeat_interval <= now : !is_streaming(now)) {
    redundancy_expiry_ = now + 2 * get_hedge_interval(paths_.get_typical_rtt());
    // The request for the direct path of a distant call may take a round trip to arrive.
    if (sent_frame_count_ == 0 && paths_.is_distant()) {
      direct_copy_expiry_ = now + 2 * paths_.get_typical_rtt().get_rtt();
    }
  }
  pause_time_ = follows_pause ? pause_time_ : now + audio_pause_timeout;
  const AudioFrame frame{sent_frame_count_++, payload, follows_pause};
  if (!is_low_rate_) {
    uplink_limiter_.add_frame(payload.size());
    send_packet(now, encode_frame(frame).get_view());
    return;
  }
  if (rate_limit_start_ <= now - call::rate_limit_grace) {
    has_fixed_rate_ = payload.size() > call::low_rate_frame_size;
  }
  bundler_.add_frame(now, frame);
  // A frame after a long pause may have no successor to wait for.
  if (!bundler_.has_room_for(payload.size()) ||
      previous_time + call::low_rate_packet_interval < now) {
    send_bundle(now);
  }
}

void AudioStream::send_bundle(TimePoint now) {
  constexpr std::size_t frame_header_size = sizeof(FrameType) + sizeof(AudioFrame::sequence);
  const wire::Writer plaintext = bundler_.take_packet();
  const std::size_t size = call::get_audio_wire_size(plaintext.size() - frame_header_size);
  const std::optional<double> limit_kbps = get_limit_kbps(now);
  // The receiver conceals the frames of a dropped packet like lost ones.
  if (!limit_kbps || byte_limiter_.try_consume(now, {*limit_kbps * 1000 / 8, burst_byte_count},
                                               static_cast<double>(size))) {
    send_packet(now, plaintext.get_view());
  }
}

void AudioStream::send_packet(TimePoint now, ByteView plaintext) {
  ++sent_packet_count_;
  const Path* send_path = choose_main_path(now);
  main_path_ = send_path != nullptr ? send_path->id : main_path_;
  const bool is_searching = state_.find_send_path(paths_) == nullptr;
  const bool sends_copies =
      is_congested(now) && send_path != nullptr
          ? is_searching && sent_packet_count_ % congested_packets_per_copy == 0
          : is_searching || conditions_.is_redundant || now < redundancy_expiry_;
  // A copy for every spare relay would overload the few that survive a mass failure.
  std::array<std::size_t, 2> copy_counts{};
  const std::size_t copies_per_owner_max =
      (state_.has_single_relay_owner() ? 2 : 1) * relays_per_end_max;
  const auto takes_copy = [&](const Path& path) {
    return !path.is_relay() ||
           (is_searching ? ++copy_counts.at(path.is_own ? 1 : 0) <= copies_per_owner_max
                         : !path.is_draining && !path.is_degraded && ++copy_counts.front() == 1);
  };
  const bool sends_in_turn =
      send_path == nullptr && (conditions_.is_yielding || uplink_limiter_.is_low_rate(now));
  absl::InlinedVector<Path*, 4> targets;
  for (Path& path : paths_) {
    if (&path == send_path ||
        (path.may_deliver() && (sends_in_turn || (sends_copies && takes_copy(path))))) {
      targets.push_back(&path);
    }
  }
  if (Path* direct = paths_.find_path(PathId::direct);
      now < direct_copy_expiry_ && direct->receive_time != never && !is_congested(now) &&
      std::ranges::count(targets, direct) == 0 &&
      (direct->is_confirmed() || try_admit_unconfirmed_copy(*direct, plaintext.size()))) {
    targets.push_back(direct);
  }
  // A packet without a copy must not go to a relay that the other end may not have joined.
  if (sends_in_turn && std::ranges::any_of(targets, &Path::is_confirmed)) {
    targets.erase(std::ranges::remove(targets, false, &Path::is_confirmed).begin(), targets.end());
  }
  send_copies(now, plaintext, targets, sends_in_turn ? 1 : targets.size());
}

bool AudioStream::try_admit_unconfirmed_copy(const Path& path, std::size_t frame_size) {
  const std::uint64_t byte_count = unconfirmed_byte_count_ + call::packet_size_min + frame_size;
  if (unconfirmed_copy_count_ == unconfirmed_copies_max ||
      byte_count > unconfirmed_amplification_max * path.received_byte_count) {
    return false;
  }
  ++unconfirmed_copy_count_;
  unconfirmed_byte_count_ = byte_count;
  return true;
}

// A full buffer has room only for the first copy, which must not always be that of a dead path.
void AudioStream::send_copies(TimePoint now, ByteView frame, std::span<Path* const> targets,
                              std::size_t count_max) {
  rotation_count_ += targets.size() > 1 ? 1 : 0;
  for (std::size_t index = 0; index < std::min(targets.size(), count_max); ++index) {
    Path& path = *targets[(rotation_count_ + index) % targets.size()];
    const call::RelayType type = state_.get_relay_type(path);
    paths_.send_frame(
        now, path, path.remote, frame,
        type == call::RelayType::data && has_fixed_rate_ ? call::RelayType::fixed_rate_data : type);
  }
}

bool AudioStream::is_congested(TimePoint now) const {
  return now < congestion_time_ + congestion_pause || uplink_limiter_.is_low_rate(now);
}

// A congested end keeps its path during a search, unless that path has fallen silent here too.
const Path* AudioStream::choose_main_path(TimePoint now) const {
  const Path* requested = state_.find_send_path(paths_);
  if (requested != nullptr || !is_congested(now)) {
    return requested;
  }
  const Path* path = paths_.find_path(state_.get_remote().requested_path.value_or(main_path_));
  const bool is_alive =
      path != nullptr && path->is_usable() &&
      (state_.local.requested_path || now < path->receive_time + audio_pause_timeout);
  return is_alive ? path : nullptr;
}

void AudioStream::handle_backlog(TimePoint now, std::uint32_t delivered_kbps) {
  uplink_limiter_.handle_backlog(now, delivered_kbps);
  if (uplink_limiter_.is_backlog_persistent()) {
    handle_congestion(now);
  }
}

void AudioStream::handle_frames(TimePoint now, const Path& path,
                                std::span<const AudioFrame> frames) {
  for (const AudioFrame& frame : frames) {
    if (!received_frames_.try_accept(std::uint64_t{frame.sequence} + 1)) {
      continue;
    }
    if (&frame == &frames.back()) {
      backlog_detector_.add_packet(now, path.quality, frames);
    }
    ++received_frame_count_;
    received_sequence_max_ = std::max(received_sequence_max_, frame.sequence);
    callback_(now, frame);
  }
}

void AudioStream::detect_backlog(Schedule& schedule, bool is_redundant, bool remote_uses_tcp) {
  backlog_detector_.update_measurement(
      schedule, {.uses_tcp = remote_uses_tcp,
                 .awaits_search = !is_redundant && !paths_.is_paced(schedule.now)});
  if (const std::uint32_t kbps = backlog_detector_.get_backlog_kbps(schedule.now)) {
    paths_.start_pacing(schedule.now, kbps < unlimited_backlog_kbps);
  }
}

CallQuality AudioStream::get_quality() const {
  CallQuality quality;
  if (received_frame_count_ > 0) {
    quality.loss_rate = 1 - received_frame_count_ / (received_sequence_max_ + 1.0);
  }
  const Path* path = state_.find_send_path(paths_);
  if (path == nullptr || !path->rtt.has_sample()) {
    // During a search, the last path in use stands in, or else the last one measured.
    path = &*std::ranges::max_element(paths_, {}, [this](const Path& entry) {
      return std::tuple(entry.rtt.has_sample(), entry.id == main_path_, entry.confirm_time);
    });
  }
  if (path->rtt.has_sample()) {
    quality.round_trip = std::chrono::ceil<std::chrono::microseconds>(path->last_rtt);
  }
  return quality;
}

}  // namespace cedarline::peer
