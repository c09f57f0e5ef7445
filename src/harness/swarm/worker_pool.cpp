#include "harness/swarm/worker_pool.hpp"

#include <csignal>

#include <fmt/format.h>

#include "harness/swarm/program_path.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {

WorkerPool::WorkerPool(runtime::EventLoop& loop, const RunPlan& plan, const Layout& layout)
    : loop_(loop),
      log_file_(plan.get_log_directory() / "workers.log"),
      standalone_hosts_(layout.list_standalone_hosts(plan.machine_index)),
      table_(plan.processes.shard_count + standalone_hosts_.size(), layout.get_local_index_limit(),
             plan.deployment.is_loopback() ? std::nullopt
                                           : std::optional(plan.get_worker_table_file())) {
  const std::filesystem::path plan_file = plan.state_directory / "plan.json";
  write_run_plan(plan_file, plan);
  std::uint32_t worker_index = 0;
  for (; worker_index < plan.processes.shard_count; ++worker_index) {
    if (!layout.list_shard_hosts(plan.machine_index, worker_index).empty()) {
      add_process({plan_file, worker_index});
    }
  }
  for (const DeviceIndex host : standalone_hosts_) {
    add_process({plan_file, worker_index++, host});
  }
}

void WorkerPool::add_process(WorkerArguments arguments) {
  WorkerStatus& status = table_.get_statuses()[arguments.worker_index];
  start_process(processes_.emplace_back(std::move(arguments), status));
}

void WorkerPool::start_process(Process& process) {
  const WorkerArguments& arguments = process.arguments;
  runtime::ProcessOptions options{
      .command = {get_program_path(), worker_command_name, arguments.plan_file.string(),
                  std::to_string(arguments.worker_index)},
      .log_file = log_file_,
      .has_own_process_group = true,
      .input_descriptor = table_.get_descriptor()};
  if (arguments.standalone_host) {
    options.command.push_back(std::to_string(*arguments.standalone_host));
  }
  process.child.emplace(options);
  process.exit_watcher.emplace(loop_, process.child->get_exit_descriptor());
  process.exit_watcher->wait_until_readable([this, &process] { handle_exit(process); });
}

void WorkerPool::handle_exit(Process& process) {
  const int exit_status = process.child->wait_for_exit(runtime::process_exit_timeout).value_or(-1);
  process.exit_watcher.reset();
  process.child.reset();
  if (process.status.is_restarting.exchange(false)) {
    start_process(process);
  } else if (exit_status != 0 || get_control().phase != Phase::finished) {
    throw std::runtime_error(fmt::format("worker {} exited unexpectedly with status {}; see {}",
                                         process.arguments.worker_index, exit_status,
                                         log_file_.string()));
  }
}

bool WorkerPool::is_ready() const {
  return std::ranges::all_of(processes_,
                             [](const Process& process) { return process.status.is_ready.load(); });
}

bool WorkerPool::has_completed(Phase phase) const {
  return std::ranges::all_of(processes_, [&](const Process& process) {
    return process.status.phase == phase && !process.status.has_open_work;
  });
}

bool WorkerPool::has_exited() const {
  return std::ranges::none_of(processes_,
                              [](const Process& process) { return process.child.has_value(); });
}

HostCounts WorkerPool::count_hosts() const {
  HostCounts counts;
  for (const Process& process : processes_) {
    counts.running_count += process.status.running_count;
    counts.attached_count += process.status.attached_count;
    counts.supernode_count += process.status.supernode_count;
  }
  return counts;
}

void WorkerPool::continue_workers(Phase phase) {
  for (Process& process : processes_) {
    if (process.child && process.status.phase != phase) {
      process.child->send_signal(SIGCONT);
    }
  }
}

}  // namespace cedarline::harness
