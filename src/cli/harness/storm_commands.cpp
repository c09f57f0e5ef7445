// The subcommands that run a scenario on real processes.
#include "cli/harness/commands.hpp"
#include "cli/harness/scenario_arguments.hpp"
#include "harness/swarm/launcher.hpp"
#include "harness/swarm/layout.hpp"
#include "harness/swarm/runs.hpp"

namespace cedarline::cli {
namespace {

/// In the year 2096; it keeps the time within 64 bits of nanoseconds.
constexpr double unix_time_max = 4e9;

struct RunArguments {
  void add_options(CLI::App& command) {
    scenario.add_options(command);
    command.add_flag("--pack-eligible", options.packs_eligible_peers,
                     "Run eligible peers in the shared processes too, for the largest runs");
    command.add_flag("--share-verifications", options.shares_verifications,
                     "Verify each signature once for all peers, for the largest runs");
    command.add_option("--directory-cores", options.directory_core_count,
                       "Reserve this many cores for the replicas, for the largest runs");
    command.add_option("--shards", options.shard_count, "The number of shared processes")
        ->check(CLI::Range(1U, harness::shards_max));
    command.add_option(
        "--work-dir", options.work_directory,
        "Where replicas and peers keep their disks; by default the output directory");
    command.add_flag("--keep-state", options.keeps_state, "Keep those disks after the run");
  }

  harness::RunOptions get_options(const harness::Scenario& loaded_scenario) const {
    harness::RunOptions result = options;
    result.workload = scenario.get_workload_options(loaded_scenario);
    result.workload.shapes_start_rate = true;
    result.output_directory = scenario.get_output_directory();
    return result;
  }

  ScenarioArguments scenario;
  harness::RunOptions options;
};

}  // namespace

void add_storm_command(CLI::App& app) {
  CLI::App& command = add_command(app, "storm");
  const auto arguments = std::make_shared<RunArguments>();
  const auto comparison = std::make_shared<std::optional<std::filesystem::path>>();
  arguments->add_options(command);
  add_compare_option(command, *comparison);
  command.callback([arguments, comparison] {
    const harness::Scenario scenario = arguments->scenario.load_scenario();
    exit_on_failure(
        harness::run_storm(scenario, arguments->get_options(scenario), *comparison, std::cout));
  });
}

void add_prepare_swarm_command(CLI::App& app) {
  CLI::App& command = add_command(app, "prepare-swarm");
  const auto preparation = std::make_shared<harness::SwarmPreparation>();
  command.add_option("--dir", preparation->directory, "The directory to create")->required();
  command.add_option("--hosts", preparation->machines, "Names or IP addresses, by host index")
      ->delimiter(',')
      ->required();
  command.add_option("--replicas", preparation->replica_count, "They run on the first hosts")
      ->check(CLI::IsMember({1, 3, 4, 5, 6}))
      ->capture_default_str();
  command.add_flag("--dedicated-replicas", preparation->has_dedicated_replicas,
                   "Run no clients on the replicas' hosts");
  command
      .add_option("--network", preparation->external_network_file,
                  "The network.toml of a running directory to use instead of new replicas")
      ->excludes("--replicas", "--dedicated-replicas");
  command.add_option("--base-port", preparation->base_port, "The first port on each host")
      ->check(CLI::Range(1024, 32'000))
      ->capture_default_str();
  command.callback([preparation] { harness::prepare_swarm(*preparation); });
}

void add_swarm_command(CLI::App& app) {
  CLI::App& command = add_command(app, "swarm");
  const auto arguments = std::make_shared<RunArguments>();
  const auto share = std::make_shared<harness::SwarmShare>();
  arguments->add_options(command);
  command.add_option("--dir", share->directory, "A copy of prepare-swarm's directory")->required();
  command.add_option("--host-index", share->machine_index, "This host, from 0")->required();
  command.add_option("--host-count", share->machine_count, "The number of hosts")->required();
  command.add_flag("--rejoin", share->is_rejoining, "Continue the run after this host lost power");
  const auto start_seconds = std::make_shared<double>();
  command
      .add_option("--start-at", *start_seconds, "When the warm-up begins, in seconds of Unix time")
      ->check(CLI::Range(0.0, unix_time_max))
      ->required();
  add_duration_option(
      command, "--clock-error", clock_error_range,
      [share](Duration bound) { share->clock_error_bound = bound; },
      "The bound on the drift of this host's clock from host 0's; by default 50ms");
  command.callback([arguments, share, start_seconds] {
    share->start_time = std::chrono::system_clock::time_point(from_seconds(*start_seconds));
    const harness::Scenario scenario = arguments->scenario.load_scenario();
    harness::run_swarm(scenario, arguments->get_options(scenario), *share);
  });
}

void add_swarm_worker_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(harness::worker_command_name)->group("");
  const auto plan_file = std::make_shared<std::filesystem::path>();
  command.add_option("plan", *plan_file)->required();
  command.callback([plan_file] { harness::run_launcher(*plan_file); });
}

}  // namespace cedarline::cli
