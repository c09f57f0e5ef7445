// Finds, at the receiver, an uplink that cannot carry the audio. TCP drops no packet, so its
// backlog would otherwise grow to a minute, with every state of the call behind it.
#pragma once

#include <cstdint>

#include "peer/call/call_frames.hpp"

namespace cedarline::peer {

/// Reported for a queue that needs no limit.
inline constexpr std::uint32_t unlimited_backlog_kbps = 127;

/// The share of the reported rate that the sender uses. The rest drains the backlog.
inline constexpr double delivered_rate_share = 0.7;

/// Recognizes a queue that another program fills, because it stands while the
/// sender uses the low rate. It spans paths, since a path that starts behind a queue cannot see it.
class ForeignQueueDetector {
 public:
  /// `delay` is the packet's one-way delay, with the offset between the clocks.
  void add_packet(Duration delay, bool follows_pause);
  /// `packet_count` is at least 1.
  void finish_window(TimePoint now, std::uint32_t packet_count);
  /// Returns the queue delay up to which a lower rate is known to be useless.
  Duration get_delay_max() const { return delay_max_; }

 private:
  TimePoint window_end_ = never;
  Duration delay_min_ = Duration::max();
  /// Every packet of this window has followed a pause.
  bool is_sender_limited_ = true;
  /// The present queue has once delivered most of the audio's rate.
  bool has_carried_audio_ = false;
  Duration base_delay_{};
  TimePoint trial_start_time_ = no_deadline;
  Duration trial_start_delay_{};
  Duration delay_max_{};
};

/// Measures the rate at which packets leave a queue.
class BacklogDetector {
 public:
  struct Sender {
    bool uses_tcp = false;
    /// A backlog counts only once a search has had the time to leave a relay that causes it.
    bool awaits_search = false;
  };

  /// Takes the first copy of each audio packet, as the last packet of `quality`.
  void add_packet(TimePoint now, const PathQuality& quality, std::span<const AudioFrame> frames);
  void update_measurement(Schedule& schedule, const Sender& sender);
  /// Returns the rate that the bottleneck delivers, or 0 if it has no backlog.
  std::uint32_t get_backlog_kbps(TimePoint now) const;
  /// Returns when a backlog was last measured.
  TimePoint get_detection_time() const { return detection_time_; }

 private:
  bool detect_overflow(TimePoint now);
  void evaluate_window(TimePoint now, const Sender& sender);

  /// A window starts with a packet.
  TimePoint window_end_ = no_deadline;
  TimePoint previous_window_end_ = never;
  /// The end of the first of the latest consecutive windows with a backlog.
  TimePoint backlog_start_ = no_deadline;
  /// The same since the loss was last low.
  TimePoint overflow_start_ = no_deadline;
  /// The end of the first of the latest consecutive windows with loss.
  TimePoint loss_start_ = no_deadline;
  /// When the loss of an overflow last ended.
  TimePoint recovery_time_ = never;
  /// The end of the last window in which a TCP sender's queue grew, and too few frames arrived.
  TimePoint deficit_window_end_ = never;
  /// The end of the last window that required a limit.
  TimePoint limit_time_ = never;
  TimePoint detection_time_ = never;
  Duration delay_min_ = Duration::max();
  Duration previous_delay_min_{};
  ForeignQueueDetector foreign_queue_;
  /// Of the current window.
  struct Counters {
    std::uint32_t packet_count = 0;
    std::uint32_t lost_count = 0;
    std::size_t frame_count = 0;
    std::size_t byte_count = 0;
  } window_;
  double delivered_kbps_ = 0;
  bool requires_limit_ = false;
  /// Both decay with each window.
  double lost_packet_sum_ = 0;
  double sent_packet_sum_ = 0;
};

}  // namespace cedarline::peer
