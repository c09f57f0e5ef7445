#pragma once

#include <optional>

#include "directory/replica/replica_config.hpp"
#include "harness/scenario/scenario.hpp"
#include "runtime/process.hpp"

namespace cedarline::harness {

/// One `cedarline directory` process. Every fault hits its whole process group, etcd included.
class ReplicaProcess {
 public:
  /// Starts the replica.
  ReplicaProcess(std::filesystem::path config_file, std::filesystem::path log_file);

  const directory::ReplicaConfig& get_initial_config() const { return initial_config_; }
  /// Rewrites the configuration file, and has the replica reload it.
  void reload_config(const directory::ReplicaConfig& config);

  /// Takes the crash-consistent copy that DirectoryFault::restore_old_disk restores.
  void copy_disk();

  /// Faults may overlap. A partition is a change of configuration, and is ignored here.
  void begin_fault(DirectoryFault fault);
  void end_fault(DirectoryFault fault);

  /// Sends a pending reload signal. Throws std::runtime_error if the replica has exited by itself.
  void poll_process();

 private:
  void start_process();
  void send_signal(int signal_number);
  std::filesystem::path get_copy_directory() const;

  std::filesystem::path config_file_;
  std::filesystem::path log_file_;
  directory::ReplicaConfig initial_config_;
  std::optional<runtime::ChildProcess> child_;
  std::uint32_t outage_count_ = 0;
  std::uint32_t pause_count_ = 0;
  bool needs_reload_ = false;
};

}  // namespace cedarline::harness
