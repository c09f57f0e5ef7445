#include "harness/swarm/launcher.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <map>
#include <thread>

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "harness/scenario/parser.hpp"
#include "harness/swarm/core_partition.hpp"
#include "harness/swarm/freeze_monitor.hpp"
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

/// Returns 0 in the child, which dies with its parent and has `name` in `ps` and `top`.
pid_t fork_child(const std::string& name) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) {
    runtime::throw_system_error("cannot fork " + name);
  }
  if (pid == 0) {
    runtime::die_with_parent(parent_pid);
    prctl(PR_SET_NAME, name.c_str());
  }
  return pid;
}

/// Returns its assignment in each child, and nothing in the parent once all children have finished.
std::optional<WorkerAssignment> supervise_workers(std::vector<WorkerAssignment> unstarted_workers,
                                                  const WorkerTable& table, pid_t monitor_pid) {
  std::map<pid_t, WorkerAssignment> workers;
  while (!workers.empty() || !unstarted_workers.empty() || monitor_pid > 0) {
    for (const WorkerAssignment& assignment : std::exchange(unstarted_workers, {})) {
      const pid_t pid = fork_child(assignment.get_name());
      if (pid == 0) {
        return assignment;
      }
      workers.emplace(pid, assignment);
    }
    int wait_status = 0;
    const auto exited_pid = static_cast<pid_t>(TEMP_FAILURE_RETRY(wait(&wait_status)));
    if (exited_pid > 0 && exited_pid == monitor_pid) {
      monitor_pid = -1;
      continue;
    }
    const auto worker = workers.extract(exited_pid);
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
  // A single machine that freezes takes the whole network with it, which is no valid run.
  const pid_t monitor_pid =
      plan.deployment.get_machine_count() > 1 ? fork_child("freeze-monitor") : -1;
  if (monitor_pid == 0) {
    run_freeze_monitor(plan, workload.measurement_start, table.get_control());
    return;
  }
  const Layout layout(plan.deployment, plan.processes, workload.scenario, workload.population);
  VerificationCache verification_cache;
  if (const auto assignment =
          supervise_workers(layout.list_workers(plan.machine_index), table, monitor_pid)) {
    run_worker(plan, workload, layout, table, verification_cache, *assignment);
  }
}

}  // namespace cedarline::harness
