#include <unistd.h>

#include <fstream>
#include <iostream>
#include <thread>

#include <fmt/core.h>
#include <mimalloc.h>
#include <nlohmann/json.hpp>

#include "cli/harness/commands.hpp"
#include "cli/harness/scenario_arguments.hpp"
#include "harness/heap/slab_heap.hpp"
#include "harness/report/evaluation.hpp"
#include "harness/simulator/fault_search.hpp"
#include "harness/simulator/simulation.hpp"
#include "link/oversized_payloads.hpp"
#include "runtime/files.hpp"
#include "runtime/termination_signal.hpp"

namespace cedarline::cli {
namespace {

constexpr Duration progress_interval = 10s;
constexpr int thread_count_max = 256;
constexpr double bytes_per_mib = 1 << 20;

struct SimulateArguments {
  ScenarioArguments scenario;
  std::optional<std::filesystem::path> comparison;
  std::optional<std::size_t> thread_count;
  std::optional<Duration> settling_duration;
  std::uint64_t schedule_count = 0;
  double supernode_core_share = 0;
  harness::DrawOptions draw;
  bool keeps_reports = false;
  bool omits_history = false;
};

struct ProcessUsage {
  std::size_t wall_ms = 0;
  std::size_t user_ms = 0;
  std::size_t system_ms = 0;
  std::size_t peak_resident_bytes = 0;

  double get_wall_seconds() const { return to_seconds(wall_ms * 1ms); }
  double get_cpu_seconds() const { return to_seconds((user_ms + system_ms) * 1ms); }
  double get_peak_memory_mib() const {
    return static_cast<double>(peak_resident_bytes) / bytes_per_mib;
  }
};

ProcessUsage get_process_usage() {
  ProcessUsage usage;
  mi_process_info(&usage.wall_ms, &usage.user_ms, &usage.system_ms, nullptr,
                  &usage.peak_resident_bytes, nullptr, nullptr, nullptr);
  return usage;
}

/// mi_process_info counts only mimalloc's own pages as resident.
double get_resident_memory_mib() {
  double page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
  return resident_page_count * getpagesize() / bytes_per_mib;
}

void print_progress(const harness::Scenario& scenario,
                    const harness::SimulationProgress& progress) {
  const ProcessUsage usage = get_process_usage();
  fmt::print(stderr,
             "simulated time {:.0f} s of {:.0f} s, {} events, wall {:.0f} s (slowest shard {:.0f} "
             "s, serial {:.0f} s), CPU {:.0f} s, memory {:.0f} MiB (peak {:.0f} MiB)\n",
             to_seconds(progress.time), to_seconds(scenario.duration), progress.engine.event_count,
             usage.get_wall_seconds(), to_seconds(progress.engine.slowest_shard_time),
             to_seconds(progress.engine.serial_time), usage.get_cpu_seconds(),
             get_resident_memory_mib(), usage.get_peak_memory_mib());
}

void write_resources(const std::filesystem::path& output_directory,
                     const harness::SimulationResources& resources) {
  const ProcessUsage usage = get_process_usage();
  nlohmann::ordered_json values{
      {"is_complete", resources.is_complete},
      {"events", resources.engine.event_count},
      {"wall_seconds", usage.get_wall_seconds()},
      {"cpu_seconds", usage.get_cpu_seconds()},
      {"shard_seconds", to_seconds(resources.engine.shard_time)},
      {"slowest_shard_seconds", to_seconds(resources.engine.slowest_shard_time)},
      {"serial_seconds", to_seconds(resources.engine.serial_time)},
      {"peak_memory_mib", usage.get_peak_memory_mib()}};
  if (const harness::HeapSamples& heap = resources.supernode_heap; heap.max > 0) {
    values["supernode_memory_mib_mean"] =
        heap.sum / static_cast<double>(heap.count) / bytes_per_mib;
    values["supernode_memory_mib_max"] = static_cast<double>(heap.max) / bytes_per_mib;
  }
  runtime::write_file_atomically(output_directory / "resources.json", values.dump(1) + '\n',
                                 {.mode = 0644, .is_durable = false});
}

int simulate_scenario(const harness::Scenario& scenario, const SimulateArguments& arguments) {
  // Each event touches a different host, so with 4 KiB pages most cache misses also miss the TLB.
  mi_option_enable(mi_option_large_os_pages);
  // By default, the first 32 MiB of each thread get no huge pages.
  mi_option_set(mi_option_eager_commit_delay, 0);
  harness::enable_slab_heap();
  harness::SimulationOptions options = harness::get_default_simulation_options(
      scenario, arguments.scenario.get_workload_options(scenario));
  options.thread_count = arguments.thread_count.value_or(options.thread_count);
  options.workload.settling_duration = arguments.settling_duration;
  options.supernode_core_share = arguments.supernode_core_share;
  auto next_report_time = std::chrono::steady_clock::now() + progress_interval;
  options.report_progress = [&](const harness::SimulationProgress& progress) {
    if (const auto now = std::chrono::steady_clock::now(); now >= next_report_time) {
      next_report_time = now + progress_interval;
      print_progress(scenario, progress);
    }
  };
  const runtime::TerminationSignal termination_signal;
  options.is_stop_requested = [&] { return termination_signal.is_received(); };
  harness::Evaluation evaluation({.runner = "simulate", .scenario = scenario.resolved_toml},
                                 {.output_directory = arguments.scenario.get_output_directory(),
                                  .writes_history = !arguments.omits_history,
                                  .comparison = arguments.comparison});
  write_resources(arguments.scenario.get_output_directory(),
                  harness::run_simulation(scenario, options, evaluation));
  return evaluation.write_reports(std::cout);
}

/// Returns the exit status. Every simulated peer is unmodified, so such a payload is a bug.
int report_oversized_payloads() {
  const std::uint64_t count = link::oversized_payload_count;
  if (count > 0) {
    std::cout << fmt::format("FAILED: {} messages were too large for their link\n", count);
  }
  return count > 0 ? 1 : 0;
}

int run_simulate_command(const SimulateArguments& arguments) {
  const harness::Scenario scenario = arguments.scenario.load_scenario();
  if (arguments.schedule_count == 0) {
    return simulate_scenario(scenario, arguments);
  }
  harness::FaultSearchOptions options{
      arguments.schedule_count,
      arguments.thread_count.value_or(std::max(std::thread::hardware_concurrency(), 1U)),
      arguments.scenario.get_output_directory(),
      arguments.draw,
      arguments.keeps_reports,
      std::bind_front(&ScenarioArguments::get_workload_options, &arguments.scenario)};
  options.draw.overrides = arguments.scenario.get_overrides();
  return harness::search_fault_schedules(scenario, options, std::cout) == 0 ? 0 : 1;
}

}  // namespace

void add_simulate_command(CLI::App& app) {
  auto arguments = std::make_shared<SimulateArguments>();
  CLI::App& command = add_command(app, "simulate");
  arguments->scenario.add_options(command);
  command
      .add_option("--threads", arguments->thread_count,
                  "Threads to use; the history does not depend on it")
      ->check(CLI::Range(1, thread_count_max));
  command
      .add_option("--supernode-cpu", arguments->supernode_core_share,
                  "The share of one core that each supernode has; by default it has no limit")
      ->check(CLI::Range(0.001, 1.0));
  command.add_flag("--no-history", arguments->omits_history, "Write only the reports");
  CLI::Option* random_faults = command
                                   .add_option("--random-faults", arguments->schedule_count,
                                               "Replace the events by this many random fault "
                                               "schedules, and judge the safety promises")
                                   ->check(CLI::Range(1, std::numeric_limits<int>::max()));
  command
      .add_flag("--random-settings", arguments->draw.draws_settings,
                "Also draw the population, NAT mix, link, supernodes, directory and traffic")
      ->needs(random_faults);
  command
      .add_flag("--storms-only", arguments->draw.is_storm_only,
                "Draw restart storms in which every promise must hold, and list the worst storms")
      ->needs(random_faults);
  command
      .add_flag("--outages", arguments->draw.draws_outages,
                "Draw long outages and splits of the directory, and rollbacks of witnesses")
      ->needs(random_faults)
      ->excludes("--storms-only");
  command
      .add_flag("--keep-reports", arguments->keeps_reports,
                "Keep the scenario and the reports of schedules that pass")
      ->needs(random_faults);
  add_duration_option(
      command, "--settle", {1s, 12h},
      [arguments](Duration value) { arguments->settling_duration = value; },
      "The end of the warm-up in which no client starts: at most half of it, and by default 45s")
      ->excludes(random_faults);
  add_compare_option(command, arguments->comparison)->excludes(random_faults);
  command.callback([arguments] {
    const int exit_status = run_simulate_command(*arguments);
    exit_on_failure(std::max(exit_status, report_oversized_payloads()));
  });
}

}  // namespace cedarline::cli
