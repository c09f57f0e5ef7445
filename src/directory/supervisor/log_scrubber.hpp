#pragma once

#include <thread>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Periodically verifies, on its own thread, that a voter's files could seed a generation.
class LogScrubber {
 public:
  LogScrubber(ReplicaState& state, etcd::Client& client);

  bool has_found_damage() const { return has_found_damage_; }

 private:
  void scrub_periodically(const std::stop_token& stop_token);
  /// Returns false if it is stopped.
  bool wait_for_next_scrub(Duration previous_scrub_duration, const std::stop_token& stop_token);
  /// Throws etcd::DamagedLogError, or another exception if it cannot tell.
  void scrub_log(const std::stop_token& stop_token);
  void copy_database(const std::filesystem::path& path, const std::stop_token& stop_token);

  ReplicaState& state_;
  etcd::Client& client_;
  std::atomic<bool> has_found_damage_ = false;
  std::jthread thread_;
};

}  // namespace cedarline::directory
