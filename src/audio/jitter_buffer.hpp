#pragma once

#include <cstdint>
#include <map>

#include "base/bytes.hpp"

namespace cedarline::audio {

/// Reorders frames and delays them. A late frame raises the delay, and a period that did not need
/// it lowers it. All quantities are in frames.
class JitterBuffer {
 public:
  static constexpr std::int64_t target_depth_min = 2;
  static constexpr std::int64_t target_depth_max = 20;
  /// Leaves room for a packet of several frames.
  static constexpr std::int64_t depth_max = 32;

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
  /// The intervals for which playout has waited with an empty buffer.
  std::int64_t underrun_count_ = 0;
  std::int64_t interval_count_ = 0;
  std::int64_t window_depth_min_ = depth_max;
  /// The same for the period after which the target may fall.
  std::int64_t period_depth_min_ = depth_max;
};

}  // namespace cedarline::audio
