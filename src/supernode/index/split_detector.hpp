#pragma once

#include <array>
#include <cstdint>

#include "base/time.hpp"

namespace cedarline::presence {

/// Tells a partition of the pool from a crash. Both remove supernodes from the view, but the
/// directory goes on counting only those that run. Without the directory the two are alike.
class SplitDetector {
 public:
  enum class State : std::uint8_t {
    connected,
    split,     ///< Over a third of the running supernodes are outside the view.
    minority,  ///< Over half have been for a while, so the clients should look for the others.
  };

  struct Sample {
    std::size_t view_size = 0;
    /// The leases that have ever left the view.
    std::uint64_t ended_count = 0;
    /// The directory's count of supernodes, and when it arrived.
    std::uint32_t directory_count = 0;
    TimePoint directory_time;
  };

  /// Call it once in each sweep_interval.
  void add_sample(TimePoint now, const Sample& sample);
  State get_state() const { return state_; }
  /// Returns whether the view has had under half of the directory's last count, however old, for
  /// longer than a client keeps a dead attachment.
  bool has_small_view() const;

 private:
  /// At the last sweeps, newest first.
  std::array<std::uint64_t, 7> ended_counts_{};
  std::uint32_t sample_count_ = 0;
  std::uint32_t minority_sample_count_ = 0;
  std::uint32_t small_view_sample_count_ = 0;
  State state_ = State::connected;
};

}  // namespace cedarline::presence
