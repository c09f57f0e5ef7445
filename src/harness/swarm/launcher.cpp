#include "harness/swarm/launcher.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <map>
#include <thread>

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "harness/scenario/parser.hpp"
#include "harness/swarm/core_partition.hpp"
#include "harness/swarm/worker.hpp"
#include "runtime/process.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration start_poll_interval = 20ms;

TimePoint wait_for_start_time(const RunControl& control) {
  while (control.warm_up_start.load() == no_deadline) {
    std::this_thread::sleep_for(start_poll_interval);
  }
  return control.warm_up_start;
}

/// Returns 0 in the child, which dies with its parent and has the worker's name in `ps` and `top`.
pid_t fork_worker(const WorkerAssignment& assignment) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) {
    runtime::throw_system_error("cannot fork worker " + assignment.get_name());
  }
  if (pid == 0) {
    runtime::die_with_parent(parent_pid);
    prctl(PR_SET_NAME, assignment.get_name().c_str());
  }
  return pid;
}

/// Returns its assignment in each child, and nothing in the parent once all children have finished.
std::optional<WorkerAssignment> supervise_workers(std::vector<WorkerAssignment> unstarted_workers,
                                                  const WorkerTable& table) {
  std::map<pid_t, WorkerAssignment> workers;
  while (!workers.empty() || !unstarted_workers.empty()) {
    for (const WorkerAssignment& assignment : std::exchange(unstarted_workers, {})) {
      const pid_t pid = fork_worker(assignment);
      if (pid == 0) {
        return assignment;
      }
      workers.emplace(pid, assignment);
    }
    int wait_status = 0;
    const auto worker = workers.extract(TEMP_FAILURE_RETRY(wait(&wait_status)));
    if (!worker) {
      runtime::throw_system_error("cannot wait for a worker");
    }
    if (table.get_statuses()[worker.mapped().index].is_restarting.exchange(false)) {
      unstarted_workers.push_back(worker.mapped());
    } else if (wait_status != 0 || table.get_control().phase != Phase::finished) {
      throw std::runtime_error(fmt::format("worker {} exited unexpectedly with status {}",
                                           worker.mapped().get_name(),
                                           runtime::to_exit_status(wait_status)));
    }
  }
  return std::nullopt;
}

}  // namespace

void run_launcher(const std::filesystem::path& plan_file) {
  const RunPlan plan = load_run_plan(plan_file);
  restrict_thread(plan.processes.directory_core_count, &CorePartition::worker_cores);
  Scenario scenario = parse_scenario(plan.scenario_toml, plan_file.string());
  const overlay::NetworkConfig network = config::load_network_file(plan.get_network_file());
  const WorkerTable table{runtime::Descriptor(STDIN_FILENO)};
  table.get_control().is_launcher_ready = true;

  const Workload workload(std::move(scenario), plan.options, network,
                          wait_for_start_time(table.get_control()));
  const Layout layout(plan.deployment, plan.processes, workload.scenario, workload.population);
  VerificationCache verification_cache;
  if (const auto assignment = supervise_workers(layout.list_workers(plan.machine_index), table)) {
    run_worker(plan, workload, layout, table, verification_cache, *assignment);
  }
}

}  // namespace cedarline::harness
