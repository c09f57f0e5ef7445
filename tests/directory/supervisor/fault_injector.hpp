#pragma once

#include "directory/supervisor/simulated_tier.hpp"

namespace cedarline::directory::simulation {

/// Injects random faults. At most a minority of disks is faulty at a time, and a disk is faulty
/// until its replica serves again.
class FaultInjector {
 public:
  /// With `has_absences`, a minority is often stopped or cut off until about its removal.
  FaultInjector(SimulatedTier& tier, bool has_absences);

  /// Runs the tier, and injects or ends `fault_count` faults.
  void inject_faults(int fault_count);

  /// Stops each replica, in random order and up to `interval_max` apart, damages a minority of the
  /// disks, and starts all but one, which it returns. The disks must all be sound before.
  std::uint32_t reboot_all_but_one(Duration interval_max);

 private:
  struct Fault {
    const char* name;
    std::function<void(std::uint32_t index)> inject;
  };

  std::vector<Fault> list_process_faults();
  std::vector<Fault> list_disk_faults();
  Fault make_disk_fault(const char* name, std::function<void(Disk&, const Disk& copy)> damage);
  std::uint32_t draw_index();
  void restart_replica(std::uint32_t index);
  void run_without_minority(std::uint32_t first_index);
  void run_until_next_fault();
  std::uint64_t hash_protocol_state() const;

  SimulatedTier& tier_;
  std::vector<Fault> faults_;
  std::set<std::uint32_t> faulty_indexes_;
  /// Earlier states of each disk.
  std::vector<std::vector<Disk>> disk_copies_;
};

}  // namespace cedarline::directory::simulation
