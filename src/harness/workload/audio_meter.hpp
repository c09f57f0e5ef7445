#pragma once

#include <array>
#include <optional>

#include "base/bytes.hpp"
#include "harness/history/record.hpp"

namespace cedarline::harness {

/// 40 kbit/s at 50 frames a second. The meter reads the first 12 bytes, so a prefix is a frame too.
using TestFrame = ByteArray<100>;

/// `skipped_count` frames before this one were never sent, because the load generator stalled. All
/// times here are relative to the start of the measured period.
TestFrame encode_test_frame(Duration send_time, std::uint32_t skipped_count);

/// Finds the seconds, by time of sending, in which too few of a call's frames arrive in time.
class AudioMeter {
 public:
  /// Judges the whole seconds from `start_time`.
  explicit AudioMeter(Duration start_time);

  /// Needs poll_impaired_second(now) to have returned nothing.
  void add_frame(Duration now, ByteView frame);

  /// Returns the start of the next impaired second whose frames were all due by `now`.
  std::optional<Duration> poll_impaired_second(Duration now);

 private:
  void count_frame(Duration send_time);

  /// The start of the second that frame_counts_[0] covers.
  Duration first_second_;
  /// The seconds that are not yet due, and one for the error between two machines' clocks.
  std::array<int, audio_frame_delay_max / 1s + 2> frame_counts_{};
};

}  // namespace cedarline::harness
