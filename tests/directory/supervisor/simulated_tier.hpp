#pragma once

#include "directory/supervisor/fake_member.hpp"

namespace cedarline::directory::simulation {

/// As install_origin writes it.
Disk make_origin(StoreState store);

/// Replicas that run the real MemberSupervisor, StoreSupervisor and LogFollower. They are
/// initialized and stopped at first. With CEDARLINE_RECOVERY_TRACE set, their events are printed.
class SimulatedTier : public Environment {
 public:
  /// Up to `machine_count`, further machines have empty disks, and wait to be added.
  SimulatedTier(std::uint32_t replica_count, std::uint64_t seed, std::uint32_t machine_count = 0);
  ~SimulatedTier();

  /// Does nothing if the replica is running.
  void start_replica(std::uint32_t index);
  void kill_replica(std::uint32_t index);
  void restart_replica(std::uint32_t index);
  void disconnect_pair(std::uint32_t index, std::uint32_t other_index);
  void isolate_replica(std::uint32_t index);
  /// Starts and resumes every replica, reconnects them, and ends slow and full disks.
  void clear_faults();
  void run_for(Duration duration);

  recovery::MemberStatus get_member_status(std::uint32_t index) const;
  bool is_serving(std::uint32_t index) const;
  /// Whether each replica serves, and has exactly one member.
  bool is_fully_redundant() const;
  /// Runs until every running replica has acknowledged a new entry. Returns false after `timeout`.
  bool run_until_serving(Duration timeout);
  std::string describe_replicas() const;

 private:
  class Process;

  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace cedarline::directory::simulation
