#pragma once

#include <thread>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Pauses `process` while it reads the files in `log_path`. Throws etcd::DamagedLogError.
void verify_paused_member(etcd::MemberProcess& process, const std::filesystem::path& log_path);

/// Periodically verifies, on its own thread, that a voter's files could seed a generation.
class LogScrubber {
 public:
  LogScrubber(ReplicaState& state, etcd::MemberProcess& process);

  bool has_found_damage() const { return has_found_damage_; }
  /// Does not wait for the thread. After it, the exit of etcd starts no further verification.
  void request_stop() { thread_.request_stop(); }

 private:
  void scrub_periodically(const std::stop_token& stop_token);
  /// Returns false if it is stopped.
  bool wait_for_next_scrub(Duration previous_scrub_duration, const std::stop_token& stop_token);
  /// Does not pause etcd. Returns false if the files may be damaged.
  bool verify_copy(const std::stop_token& stop_token);
  void copy_database(const std::filesystem::path& path, const std::stop_token& stop_token);

  ReplicaState& state_;
  etcd::MemberProcess& process_;
  std::atomic<bool> has_found_damage_ = false;
  std::jthread thread_;
};

}  // namespace cedarline::directory
