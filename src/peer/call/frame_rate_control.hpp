// Matches the rate of audio frames to an uplink that cannot carry them all. TCP drops none of them,
// so its backlog would otherwise grow to a minute, with every state of the call behind it.
#pragma once

#include <cstdint>

#include "base/rate_limiter.hpp"
#include "peer/call/call_context.hpp"
#include "peer/call/path_quality.hpp"

namespace cedarline::peer {

/// Reported for a queue that needs no limit.
inline constexpr std::uint32_t unlimited_frame_rate = 127;

/// At the receiver: recognizes a queue that another program fills, because it stands while the
/// sender skips frames. It spans paths, since a path that starts behind a queue cannot see it.
class ForeignQueueDetector {
 public:
  /// `delay` is the frame's one-way delay, with the offset between the clocks.
  void add_frame(Duration delay, bool follows_pause);
  /// `frame_count` is at least 1.
  void finish_window(TimePoint now, std::uint32_t frame_count);
  /// Returns the queue delay up to which skipping frames is known to be useless.
  Duration get_delay_max() const { return delay_max_; }

 private:
  TimePoint window_end_ = never;
  Duration delay_min_ = Duration::max();
  /// Every frame of this window has followed a pause.
  bool is_sender_limited_ = true;
  /// The present queue has once delivered most of the audio's rate.
  bool has_carried_audio_ = false;
  Duration base_delay_{};
  TimePoint trial_start_time_ = no_deadline;
  Duration trial_start_delay_{};
  Duration delay_max_{};
};

/// At the receiver: measures the rate at which frames leave a queue.
class BacklogDetector {
 public:
  struct Sender {
    bool uses_tcp = false;
    /// A backlog counts only once a search has had the time to leave a relay that causes it.
    bool awaits_search = false;
  };

  /// Takes the first copy of each frame, as the last packet of `quality`.
  void add_frame(TimePoint now, const PathQuality& quality, bool follows_pause);
  void update_measurement(Schedule& schedule, const Sender& sender);
  /// Returns the frames per second that the bottleneck delivers, or 0 if it has no backlog.
  std::uint32_t get_frame_rate(TimePoint now) const;
  /// Returns when a backlog was last measured.
  TimePoint get_detection_time() const { return detection_time_; }

 private:
  void evaluate_window(TimePoint now, const Sender& sender);

  /// A window starts with a frame.
  TimePoint window_end_ = no_deadline;
  TimePoint previous_window_end_ = never;
  /// The end of the first of the latest consecutive windows with a backlog.
  TimePoint backlog_start_ = no_deadline;
  /// The same since the loss was last low.
  TimePoint overflow_start_ = no_deadline;
  TimePoint detection_time_ = never;
  Duration delay_min_ = Duration::max();
  Duration previous_delay_min_{};
  ForeignQueueDetector foreign_queue_;
  std::uint32_t frame_count_ = 0;
  std::uint32_t frame_rate_ = 0;
  bool requires_limit_ = false;
  /// Both decay with each window.
  double lost_packet_sum_ = 0;
  double sent_packet_sum_ = 0;
};

/// At the sender: skips frames evenly after a report of a backlog, and then ever fewer.
class FrameRateLimiter {
 public:
  void handle_backlog(TimePoint now, std::uint32_t delivered_frame_rate);
  bool is_limiting(TimePoint now) const;
  /// Returns whether the reports span more time than one stall or one overloaded relay explains.
  bool is_backlog_persistent() const;
  /// Returns whether the next frame may be sent.
  bool try_admit_frame(TimePoint now);

 private:
  double get_frame_rate_max(TimePoint now) const;

  /// Of the latest series of reports.
  TimePoint first_report_time_ = never;
  TimePoint report_time_ = never;
  double initial_frame_rate_ = 0;
  RateLimiter limiter_;
};

}  // namespace cedarline::peer
