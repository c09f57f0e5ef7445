#pragma once

#include "harness/swarm/run_plan.hpp"
#include "harness/swarm/worker_table.hpp"
#include "runtime/descriptor_watcher.hpp"
#include "runtime/process.hpp"

namespace cedarline::harness {

struct HostCounts {
  std::uint32_t running_count = 0;
  std::uint32_t attached_count = 0;
  std::uint32_t supernode_count = 0;
};

/// The worker processes of one machine, which are children of a launcher. A death that the scenario
/// did not cause throws std::runtime_error from the event loop.
class WorkerPool {
 public:
  /// Starts the launcher, which waits for RunControl::warm_up_start.
  WorkerPool(runtime::EventLoop& loop, const RunPlan& plan, const Layout& layout);

  RunControl& get_control() const { return table_.get_control(); }
  bool is_ready() const { return get_control().is_launcher_ready; }
  std::size_t get_worker_count() const { return workers_.size(); }
  /// Returns whether every worker has begun `phase` and has no open work in it.
  bool has_completed(Phase phase) const;
  bool has_exited() const { return has_exited_; }
  HostCounts count_hosts() const;

  /// Continues the stopped workers until all have begun `phase`, so that they see it.
  void continue_workers(Phase phase);

 private:
  const WorkerStatus& get_status(const WorkerAssignment& worker) const {
    return table_.get_statuses()[worker.index];
  }
  void handle_exit();

  std::filesystem::path log_file_;
  std::vector<WorkerAssignment> workers_;
  WorkerTable table_;
  runtime::ChildProcess launcher_;
  runtime::DescriptorWatcher exit_watcher_;
  bool has_exited_ = false;
};

}  // namespace cedarline::harness
