#include "peer/call/audio_stream.hpp"

namespace cedarline::peer {
namespace {

constexpr Duration congestion_pause = 60s;
/// Enough for a search to measure the delay of the other paths.
constexpr std::uint32_t congested_frames_per_copy = 10;
constexpr Duration yielding_frame_interval = 200ms;

}  // namespace

void AudioStream::send_frame(TimePoint now, ByteView payload, bool is_redundant, bool is_yielding) {
  if ((is_yielding && now < send_time_ + yielding_frame_interval) ||
      !rate_limiter_.try_admit_frame(now)) {
    ++sent_frame_count_;  // The receiver conceals it like a lost frame.
    return;
  }
  const TimePoint previous_time = std::exchange(send_time_, now);
  // The receiver must not take skipped frames for a dead path.
  const bool skips_frames = is_yielding || rate_limiter_.is_limiting(now);
  const bool follows_pause = previous_time + audio_pause_timeout <= now || skips_frames;
  // The first frames of a run go on all paths, since the one in use may have died unnoticed.
  if (follows_pause ? previous_time + heartbeat_interval <= now : !is_streaming(now)) {
    redundancy_expiry_ = now + 2 * get_hedge_interval(paths_.get_typical_rtt());
  }
  pause_time_ = follows_pause ? pause_time_ : now + audio_pause_timeout;
  const wire::Writer frame = encode_frame(AudioFrame{sent_frame_count_++, payload, follows_pause});
  const Path* send_path = choose_main_path(now);
  main_path_ = send_path != nullptr ? send_path->id : main_path_;
  const bool is_searching = state_.find_send_path(paths_) == nullptr;
  const bool sends_copies = is_congested(now) && send_path != nullptr
                                ? is_searching && sent_frame_count_ % congested_frames_per_copy == 0
                                : is_searching || is_redundant || now < redundancy_expiry_;
  // A copy for every spare relay would overload the few that survive a mass failure.
  std::array<std::size_t, 2> copy_counts{};
  const std::size_t copies_per_owner_max =
      (state_.has_single_relay_owner() ? 2 : 1) * relays_per_end_max;
  const auto takes_copy = [&](const Path& path) {
    return !path.is_relay() ||
           (is_searching ? ++copy_counts.at(path.is_own ? 1 : 0) <= copies_per_owner_max
                         : !path.is_draining && !path.is_degraded && ++copy_counts.front() == 1);
  };
  const bool sends_in_turn = skips_frames && is_searching;
  absl::InlinedVector<Path*, 4> targets;
  for (Path& path : paths_) {
    if (&path == send_path ||
        (path.may_deliver() && (sends_in_turn || (sends_copies && takes_copy(path))))) {
      targets.push_back(&path);
    }
  }
  send_copies(now, frame.get_view(), targets, sends_in_turn ? 1 : targets.size());
}

// A full buffer has room only for the first copy, which must not always be that of a dead path.
void AudioStream::send_copies(TimePoint now, ByteView frame, std::span<Path* const> targets,
                              std::size_t count_max) {
  rotation_count_ += targets.size() > 1 ? 1 : 0;
  for (std::size_t index = 0; index < std::min(targets.size(), count_max); ++index) {
    Path& path = *targets[(rotation_count_ + index) % targets.size()];
    paths_.send_frame(now, path, path.remote, frame, state_.get_relay_type(path));
  }
}

bool AudioStream::is_congested(TimePoint now) const {
  return now < congestion_time_ + congestion_pause || rate_limiter_.is_limiting(now);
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

void AudioStream::handle_backlog(TimePoint now, std::uint32_t frame_rate) {
  rate_limiter_.handle_backlog(now, frame_rate);
  if (rate_limiter_.is_backlog_persistent()) {
    handle_congestion(now);
  }
}

void AudioStream::handle_frame(TimePoint now, const Path& path, const AudioFrame& frame) {
  if (received_frames_.try_accept(std::uint64_t{frame.sequence} + 1)) {
    backlog_detector_.add_frame(now, path.quality, frame.follows_pause);
    ++received_frame_count_;
    received_sequence_max_ = std::max(received_sequence_max_, frame.sequence);
    callback_(now, frame);
  }
}

void AudioStream::detect_backlog(Schedule& schedule, bool is_redundant, bool remote_uses_tcp) {
  backlog_detector_.update_measurement(
      schedule, {.uses_tcp = remote_uses_tcp,
                 .awaits_search = !is_redundant && !paths_.is_paced(schedule.now)});
  if (const std::uint32_t frame_rate = backlog_detector_.get_frame_rate(schedule.now)) {
    paths_.start_pacing(schedule.now, frame_rate < unlimited_frame_rate);
  }
}

CallQuality AudioStream::get_quality() const {
  CallQuality quality;
  if (received_frame_count_ > 0) {
    quality.loss_rate = 1 - received_frame_count_ / (received_sequence_max_ + 1.0);
  }
  if (const Path* path = state_.find_send_path(paths_); path != nullptr && path->rtt.has_sample()) {
    quality.round_trip = std::chrono::ceil<std::chrono::microseconds>(path->rtt.get_rtt());
  }
  return quality;
}

}  // namespace cedarline::peer
