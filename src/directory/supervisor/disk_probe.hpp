#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/time.hpp"

namespace cedarline::directory {

/// Periodically syncs a change to a directory, on a thread of its own, so that other threads can
/// tell without blocking whether its disk hangs. A disk that fails the write does not hang.
class DiskProbe {
 public:
  explicit DiskProbe(std::filesystem::path directory);

  /// Returns for how long the current probe has been running, or 0 between probes.
  Duration get_wait_duration() const;
  /// As of the last probe that could measure it.
  std::uintmax_t get_free_space() const { return free_space_; }

 private:
  void probe_disk();

  const std::filesystem::path directory_;
  std::atomic<TimePoint> start_time_ = no_deadline;
  std::atomic<std::uintmax_t> free_space_ = 0;
  std::jthread thread_;
};

}  // namespace cedarline::directory
