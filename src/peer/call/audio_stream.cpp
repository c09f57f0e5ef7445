#include "peer/call/audio_stream.hpp"

namespace cedarline::peer {

void AudioStream::send_frame(TimePoint now, ByteView payload, bool is_redundant) {
  const TimePoint previous_time = std::exchange(send_time_, now);
  const bool follows_pause = previous_time + audio_pause_timeout <= now;
  // The first frames of a run go on all paths, since the one in use may have died unnoticed.
  if (follows_pause ? previous_time + heartbeat_interval <= now : !is_streaming(now)) {
    redundancy_expiry_ = now + 2 * get_hedge_interval(paths_.get_typical_rtt());
  }
  pause_time_ = follows_pause ? pause_time_ : now + audio_pause_timeout;
  const wire::Writer frame = encode_frame(AudioFrame{sent_frame_count_++, payload, follows_pause});
  const Path* send_path = state_.find_send_path(paths_);
  const bool uses_all_paths = send_path == nullptr || is_redundant || now < redundancy_expiry_;
  // A copy for every spare relay would overload the few that survive a mass failure.
  std::array<std::size_t, 2> relay_counts{};
  for (Path& path : paths_) {
    if (&path == send_path ||
        (uses_all_paths && path.may_deliver() &&
         (!path.is_relay() || ++relay_counts.at(path.is_own ? 1 : 0) <= relays_per_end_max))) {
      paths_.send_frame(now, path, path.remote, frame.get_view(), state_.get_relay_type(path));
    }
  }
}

void AudioStream::handle_frame(TimePoint now, const AudioFrame& frame) {
  if (received_frames_.try_accept(std::uint64_t{frame.sequence} + 1)) {
    callback_(now, frame);
  }
}

}  // namespace cedarline::peer
