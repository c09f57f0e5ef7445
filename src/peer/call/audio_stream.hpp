#pragma once

#include "peer/call/call_state.hpp"
#include "peer/call/frame_rate_control.hpp"

namespace cedarline::peer {

/// An application that sends no frame for this long has paused.
inline constexpr Duration audio_pause_timeout = 3 * audio_frame_interval;

/// Numbers and sends the audio frames of one end, and passes on those of the other once each.
class AudioStream {
 public:
  using Callback = std::function<void(TimePoint now, const AudioFrame& frame)>;

  AudioStream(PathSet& paths, const CallState& state, Callback callback)
      : paths_(paths), state_(state), callback_(std::move(callback)) {}

  /// With `is_redundant`, the frame goes on all paths, whichever the other end asks for.
  /// With `is_yielding`, few frames are sent, to leave the uplink to the search for a path.
  void send_frame(TimePoint now, ByteView payload, bool is_redundant, bool is_yielding);
  /// Stops nearly all copies for a while, because this end's uplink may be full.
  void handle_congestion(TimePoint now) { congestion_time_ = now; }
  /// Skips frames for a while, because the uplink delivers only `frame_rate` a second.
  void handle_backlog(TimePoint now, std::uint32_t frame_rate);
  void handle_frame(TimePoint now, const Path& path, const AudioFrame& frame);
  void detect_backlog(Schedule& schedule, bool is_redundant, bool remote_uses_tcp);
  const BacklogDetector& get_backlog_detector() const { return backlog_detector_; }

  bool is_streaming(TimePoint now) const { return now < pause_time_; }
  /// Returns when the last run of continuous frames has ended, or will unless a frame is sent.
  TimePoint get_pause_time() const { return pause_time_; }
  std::uint32_t get_sent_frame_count() const { return sent_frame_count_; }
  CallQuality get_quality() const;

 private:
  void send_copies(TimePoint now, ByteView frame, std::span<Path* const> targets,
                   std::size_t count_max);
  bool is_congested(TimePoint now) const;
  /// Returns the path that carries every frame, or null if all do.
  const Path* choose_main_path(TimePoint now) const;

  PathSet& paths_;
  const CallState& state_;
  Callback callback_;
  std::uint32_t sent_frame_count_ = 0;
  std::uint32_t received_frame_count_ = 0;
  std::uint32_t received_sequence_max_ = 0;
  std::uint32_t rotation_count_ = 0;
  PathId main_path_ = PathId::first_relay;
  TimePoint send_time_ = never;
  TimePoint pause_time_ = never;
  TimePoint redundancy_expiry_ = never;
  TimePoint congestion_time_ = never;
  crypto::ReplayWindow received_frames_;
  BacklogDetector backlog_detector_;
  FrameRateLimiter rate_limiter_;
};

}  // namespace cedarline::peer
