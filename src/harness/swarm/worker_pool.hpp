#pragma once

#include <deque>

#include "harness/swarm/run_plan.hpp"
#include "harness/swarm/worker.hpp"
#include "harness/swarm/worker_table.hpp"
#include "runtime/descriptor_watcher.hpp"
#include "runtime/process.hpp"

namespace cedarline::harness {

struct HostCounts {
  std::uint32_t running_count = 0;
  std::uint32_t attached_count = 0;
  std::uint32_t supernode_count = 0;
};

/// The worker processes of one machine. It replaces a worker that the scenario killed; any other
/// death throws std::runtime_error from the event loop.
class WorkerPool {
 public:
  /// Starts the workers. They wait for RunControl::warm_up_start.
  WorkerPool(runtime::EventLoop& loop, const RunPlan& plan, const Layout& layout);

  RunControl& get_control() const { return table_.get_control(); }
  bool is_ready() const;
  /// Returns whether every worker has begun `phase` and has no open work in it.
  bool has_completed(Phase phase) const;
  bool has_exited() const;
  HostCounts count_hosts() const;

  /// Continues the stopped workers that have not begun `phase`, so that they see it.
  void continue_workers(Phase phase);

 private:
  struct Process {
    WorkerArguments arguments;
    WorkerStatus& status;
    std::optional<runtime::ChildProcess> child;
    std::optional<runtime::DescriptorWatcher> exit_watcher;
  };

  void add_process(WorkerArguments arguments);
  void start_process(Process& process);
  void handle_exit(Process& process);

  runtime::EventLoop& loop_;
  std::filesystem::path log_file_;
  std::vector<DeviceIndex> standalone_hosts_;
  WorkerTable table_;
  std::deque<Process> processes_;
};

}  // namespace cedarline::harness
