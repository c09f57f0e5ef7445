#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/time.hpp"

namespace cedarline::directory {

/// Periodically syncs a change to a data directory, and syncs and reads the files of its log and
/// store, on a thread of its own, so that other threads can tell without blocking whether the disk
/// hangs. A disk that fails the operation does not hang.
class DiskProbe {
 public:
  DiskProbe(std::filesystem::path directory, std::filesystem::path log_path);

  /// Returns for how long the current operation has been running, or 0 between probes.
  Duration get_wait_duration() const;
  /// As of the last probe that could measure it.
  std::uintmax_t get_free_space() const { return free_space_; }

 private:
  void probe_disk();
  void probe_log();
  void probe_store();
  void probe_file(const std::filesystem::path& path);

  const std::filesystem::path directory_;
  const std::filesystem::path log_path_;
  /// Each probe reads the next table file of the store.
  std::size_t table_index_ = 0;
  std::atomic<TimePoint> start_time_ = no_deadline;
  std::atomic<std::uintmax_t> free_space_ = 0;
  std::jthread thread_;
};

}  // namespace cedarline::directory
