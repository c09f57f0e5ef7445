#pragma once

#include <functional>
#include <map>
#include <set>
#include <stop_token>

#include "harness/swarm/delay_proxy.hpp"
#include "harness/swarm/replica_process.hpp"
#include "harness/swarm/run_plan.hpp"

namespace cedarline::harness {

/// Returns the configuration files of the replicas that the plan's machine runs, by replica.
std::map<std::uint32_t, std::filesystem::path> list_local_replicas(const RunPlan& plan,
                                                                   const Scenario& scenario);

/// Runs this machine's replicas, and applies the scenario's events to them. Every machine selects
/// the same targets from the replicas' health endpoints, so they need no coordinator.
class DirectoryController {
 public:
  /// Starts the replicas. The arguments outlive the controller.
  DirectoryController(const RunPlan& plan, const Scenario& scenario);

  /// Returns whether every local replica votes and serves.
  bool is_serving();

  /// Blocks until a stop is requested. The replicas that it restarts die with the calling thread.
  /// Throws std::runtime_error if a replica exits by itself.
  void run_schedule(TimePoint measurement_start, const std::stop_token& stop_token);

 private:
  /// Points `config.peer_addresses` at a new proxy.
  void start_proxy(directory::ReplicaConfig& config);
  void schedule_steps();
  std::vector<std::uint32_t> select_targets(std::uint32_t event_index) const;
  void schedule_fault(std::uint32_t event_index);
  void change_fault(DirectoryFault fault, const std::vector<std::uint32_t>& targets,
                    bool is_active);
  void change_split(const RegionSplitEvent& split, bool is_active);
  bool are_separated(std::uint32_t replica, std::uint32_t other) const;
  void reload_configs();

  const RunPlan& plan_;
  const Scenario& scenario_;
  /// By local replica, if the scenario has a `directory.rtt`.
  std::map<std::uint32_t, DelayProxy> proxies_;
  std::map<std::uint32_t, ReplicaProcess> replicas_;
  /// By time since the start of the measured period.
  std::multimap<Duration, std::function<void()>> steps_;
  std::vector<record::DirectoryFaultChanged> unwritten_changes_;
  /// The partitions in force, by replica.
  std::vector<int> partition_counts_;
  /// The `replica_count` of each split in force.
  std::multiset<std::uint32_t> island_sizes_;
  std::uint32_t sign_in_capacity_ = 0;
  Policy policy_;
};

}  // namespace cedarline::harness
