#include "harness/swarm/worker_pool.hpp"

#include <csignal>

#include <fmt/format.h>

#include "harness/swarm/launcher.hpp"
#include "harness/swarm/program_path.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {
namespace {

runtime::ChildProcess start_launcher(const RunPlan& plan, const WorkerTable& table,
                                     const std::filesystem::path& log_file) {
  const std::filesystem::path plan_file = plan.state_directory / "plan.json";
  write_run_plan(plan_file, plan);
  // Each input touches a different host, so with 4 KiB pages most cache misses also miss the TLB.
  return runtime::ChildProcess(
      {.command = {get_program_path(), worker_command_name, plan_file.string()},
       .environment = {"MIMALLOC_LARGE_OS_PAGES=1"},
       .log_file = log_file,
       .has_own_process_group = true,
       .input_descriptor = table.get_descriptor()});
}

}  // namespace

WorkerPool::WorkerPool(runtime::EventLoop& loop, const RunPlan& plan, const Layout& layout)
    : log_file_(plan.get_log_directory() / "workers.log"),
      workers_(layout.list_workers(plan.machine_index)),
      table_(workers_.empty() ? 0 : workers_.back().index + 1, layout.get_local_index_limit(),
             plan.deployment.is_loopback() ? std::nullopt
                                           : std::optional(plan.get_worker_table_file())),
      launcher_(start_launcher(plan, table_, log_file_)),
      exit_watcher_(loop, launcher_.get_exit_descriptor()) {
  exit_watcher_.wait_until_readable([this] { handle_exit(); });
}

void WorkerPool::handle_exit() {
  if (launcher_.wait_for_exit(runtime::process_exit_timeout) != 0) {
    throw std::runtime_error(
        fmt::format("a worker exited unexpectedly; see {}", log_file_.string()));
  }
  has_exited_ = true;
}

bool WorkerPool::has_completed(Phase phase) const {
  return std::ranges::all_of(workers_, [&](const WorkerAssignment& worker) {
    return get_status(worker).phase == phase && !get_status(worker).has_open_work;
  });
}

HostCounts WorkerPool::count_hosts() const {
  HostCounts counts;
  for (const WorkerStatus& status : table_.get_statuses()) {
    counts.running_count += status.running_count;
    counts.attached_count += status.attached_count;
    counts.supernode_count += status.supernode_count;
  }
  return counts;
}

void WorkerPool::continue_workers(Phase phase) {
  if (std::ranges::any_of(workers_,
                          [&](const auto& worker) { return get_status(worker).phase != phase; })) {
    launcher_.send_signal(SIGCONT);
  }
}

}  // namespace cedarline::harness
