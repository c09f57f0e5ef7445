#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/time.hpp"

namespace cedarline::directory {

/// Periodically syncs a change to a directory, and etcd's files in `log_path`, on a thread of its
/// own, so that other threads can tell without blocking whether the disk hangs. A disk that fails
/// the write does not hang.
class DiskProbe {
 public:
  DiskProbe(std::filesystem::path directory, std::filesystem::path log_path);

  /// Returns for how long the current sync has been running, or 0 between probes.
  Duration get_wait_duration() const;
  /// As of the last probe that could measure it.
  std::uintmax_t get_free_space() const { return free_space_; }

 private:
  void probe_disk();
  void probe_log();

  const std::filesystem::path directory_;
  const std::filesystem::path log_path_;
  std::atomic<TimePoint> start_time_ = no_deadline;
  std::atomic<std::uintmax_t> free_space_ = 0;
  std::jthread thread_;
};

}  // namespace cedarline::directory
