#pragma once

#include "peer/call/audio_bundler.hpp"
#include "peer/call/call_state.hpp"
#include "peer/call/uplink_limiter.hpp"

namespace cedarline::peer {

/// An application that sends no frame for this long has paused.
inline constexpr Duration audio_pause_timeout = 3 * audio_frame_interval;

/// Numbers and sends the audio frames of one end, and passes on those of the other once each.
class AudioStream {
 public:
  using Callback = std::function<void(TimePoint now, const AudioFrame& frame)>;

  struct Conditions {
    /// Packets go on all paths, whichever the other end asks for.
    bool is_redundant = false;
    /// Few packets are sent, to leave the uplink to the search for a path.
    bool is_yielding = false;
    /// The relay in use demands the low rate.
    bool is_rate_limited = false;
  };

  AudioStream(PathSet& paths, const CallState& state, Callback callback)
      : paths_(paths), state_(state), callback_(std::move(callback)) {}

  void send_frame(TimePoint now, ByteView payload, const Conditions& conditions);
  /// Chooses the rate, and sends a packet of the low rate that has waited too long for its frames.
  void update_sending(Schedule& schedule, const Conditions& conditions);
  /// Stops nearly all copies for a while, because this end's uplink may be full.
  void handle_congestion(TimePoint now) { congestion_time_ = now; }
  bool is_congested(TimePoint now) const;
  /// Lowers the rate for a while, because the uplink delivers only `delivered_kbps`.
  void handle_backlog(TimePoint now, std::uint32_t delivered_kbps);
  /// Takes the frames of one packet.
  void handle_frames(TimePoint now, const Path& path, std::span<const AudioFrame> frames);
  void detect_backlog(Schedule& schedule, bool is_redundant, bool remote_uses_tcp);
  const BacklogDetector& get_backlog_detector() const { return backlog_detector_; }

  bool is_streaming(TimePoint now) const { return now < pause_time_; }
  /// Returns when the last run of continuous frames has ended, or will unless a frame is sent.
  TimePoint get_pause_time() const { return pause_time_; }
  std::uint32_t get_sent_frame_count() const { return sent_frame_count_; }
  /// Returns the size up to which every frame is sent at the current rate.
  std::size_t get_frame_size_max() const;
  CallQuality get_quality() const;

 private:
  void set_conditions(TimePoint now, const Conditions& conditions);
  /// Returns nothing if no packet has to be dropped.
  std::optional<double> get_limit_kbps(TimePoint now) const;
  void send_bundle(TimePoint now);
  void send_packet(TimePoint now, ByteView plaintext);
  bool try_admit_unconfirmed_copy(const Path& path, std::size_t frame_size);
  void send_copies(TimePoint now, ByteView frame, std::span<Path* const> targets,
                   std::size_t count_max);
  /// Returns the path that carries every frame, or null if all do.
  const Path* choose_main_path(TimePoint now) const;

  PathSet& paths_;
  const CallState& state_;
  Callback callback_;
  std::uint32_t sent_frame_count_ = 0;
  std::uint32_t sent_packet_count_ = 0;
  std::uint32_t received_frame_count_ = 0;
  std::uint32_t received_sequence_max_ = 0;
  std::uint32_t rotation_count_ = 0;
  PathId main_path_ = PathId::first_relay;
  /// When the application last passed a frame.
  TimePoint frame_time_ = never;
  /// Since when a relay has demanded the low rate.
  TimePoint rate_limit_start_ = no_deadline;
  TimePoint pause_time_ = never;
  /// The copies that have gone to a direct address before its echo.
  int unconfirmed_copy_count_ = 0;
  std::uint64_t unconfirmed_byte_count_ = 0;
  /// Until then, the direct path gets a copy of each packet.
  TimePoint direct_copy_expiry_ = never;
  TimePoint redundancy_expiry_ = never;
  TimePoint congestion_time_ = never;
  crypto::ReplayWindow received_frames_;
  BacklogDetector backlog_detector_;
  Conditions conditions_;
  bool is_low_rate_ = false;
  /// The application has kept its large frames during a relay's latest demand.
  bool has_fixed_rate_ = false;
  UplinkLimiter uplink_limiter_;
  AudioBundler bundler_;
  RateLimiter byte_limiter_;
};

}  // namespace cedarline::peer
