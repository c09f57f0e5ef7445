#pragma once

#include <deque>
#include <functional>
#include <map>

#include "harness/simulator/simulated_replica.hpp"
#include "harness/simulator/world.hpp"

namespace cedarline::harness {

/// The replicas, their log and the scenario's events on them. Each replica is an actor. All that
/// they share changes only between windows, so they run in parallel.
class SimulatedDirectory {
 public:
  SimulatedDirectory(TimePoint now, World& world, const directory::DirectoryKeys& keys,
                     const SimulatedStore& imported_store, double log_fault_probability);

  /// The directory outlives the actor's last input.
  std::unique_ptr<Actor> create_actor(std::size_t replica_index);
  void finish_window(TimePoint now);

 private:
  void begin_measurement();
  void advance_log(TimePoint now);
  void begin_fault(TimePoint now, std::uint32_t event_index);
  /// Without `duration`, the fault never ends.
  void add_fault(TimePoint now, std::size_t replica_index, DirectoryFault fault,
                 std::optional<Duration> duration);
  bool is_formation_impossible(TimePoint now) const;
  void record_fault(TimePoint now, std::size_t replica_index, DirectoryFault fault, bool is_active);

  World& world_;
  Policy policy_;
  LogModel log_;
  std::deque<SimulatedReplica> replicas_;
  /// By replica: the disks that restore_old_disk restores, if the scenario has that fault.
  std::vector<SimulatedStore> old_stores_;
  /// When each replica that never returns was lost.
  std::map<std::size_t, TimePoint> loss_times_;
  std::multimap<TimePoint, std::function<void(TimePoint now)>> actions_;
};

}  // namespace cedarline::harness
