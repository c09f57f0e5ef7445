#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "base/time.hpp"
#include "directory/disk/data_directory.hpp"
#include "directory/supervisor/guarded.hpp"

namespace cedarline::directory {

/// Periodically syncs a change to the data and runtime directories, and syncs and reads the files
/// that the log and store append to, on a thread of its own, so that other threads can tell without
/// blocking whether a disk hangs. A disk that fails the operation does not hang.
class DiskProbe {
 public:
  DiskProbe(const DataDirectory& directory, const std::filesystem::path& runtime_directory);

  /// Returns for how long the current operation has been running, or 0 between probes.
  Duration get_wait_duration() const;
  /// As of the last probe that could measure it.
  std::uintmax_t get_free_space() const { return free_space_; }
  /// The shortest of the last three, so that a single stall does not count.
  Duration get_sync_duration() const { return std::ranges::min(sync_durations_.load()); }

 private:
  void probe_disk();
  void probe_file(const std::filesystem::path& path);

  const DataDirectory& directory_;
  std::atomic<TimePoint> start_time_ = no_deadline;
  std::atomic<std::uintmax_t> free_space_ = 0;
  Guarded<std::array<Duration, 3>> sync_durations_;
  std::jthread thread_;
};

}  // namespace cedarline::directory
