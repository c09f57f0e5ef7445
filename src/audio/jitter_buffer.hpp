#pragma once

#include <cstdint>
#include <map>

#include "base/bytes.hpp"

namespace cedarline::audio {

/// Reorders frames and delays them. A late frame raises the delay, and a period without one lowers
/// it. All quantities are in frames.
class JitterBuffer {
 public:
  static constexpr std::int64_t target_depth_min = 2;
  static constexpr std::int64_t target_depth_max = 12;
  static constexpr std::int64_t depth_max = 25;

  void insert_frame(std::uint32_t sequence, Bytes frame);

  /// Call it once per audio_frame_interval. The result is empty if no frame is ready.
  Bytes pop_frame();

 private:
  /// How far the newest frame is ahead of the due one.
  std::int64_t get_depth() const;
  void skip_to(std::int64_t sequence);
  void reduce_delay();

  std::map<std::int64_t, Bytes> frames_;
  std::int64_t due_sequence_ = 0;
  bool has_received_frame_ = false;
  std::int64_t target_depth_ = target_depth_min;
  /// For this many intervals playout stands still, which raises the delay.
  std::int64_t hold_count_ = 0;
  std::int64_t intervals_since_late_frame_ = 0;
  std::int64_t window_depth_min_ = depth_max;
};

}  // namespace cedarline::audio
