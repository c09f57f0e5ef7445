#include "harness/swarm/runs.hpp"

#include <set>

#include <fmt/format.h>

#include "config/network_file.hpp"
#include "config/values.hpp"
#include "crypto/secure_random.hpp"
#include "directory/disk/data_directory.hpp"
#include "directory/replica/bulk_import.hpp"
#include "directory/replica/cluster_files.hpp"
#include "directory/store/rocks_store.hpp"
#include "harness/history/merger.hpp"
#include "harness/swarm/clock_sync.hpp"
#include "harness/swarm/core_partition.hpp"
#include "harness/swarm/directory_controller.hpp"
#include "harness/swarm/rejoin.hpp"
#include "harness/swarm/run_directories.hpp"
#include "harness/swarm/supervisor.hpp"
#include "harness/workload/imported_account.hpp"
#include "harness/workload/observed_uptimes.hpp"
#include "runtime/clock.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::harness {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view deployment_file_name = "deployment.json";
/// The base ports of single-machine runs, all below the ephemeral range.
constexpr std::uint16_t first_storm_port = 24'000;
constexpr std::uint16_t concurrent_storms_max = 500;

/// Concurrent runs use the same loopback addresses with different ports. A run owns its ports while
/// it holds the returned socket.
runtime::Descriptor claim_storm_ports(Random& random) {
  for (int attempt = 0; attempt < concurrent_storms_max; ++attempt) {
    runtime::Descriptor socket = runtime::open_socket(SOCK_DGRAM);
    const auto port = static_cast<std::uint16_t>(
        first_storm_port + random.draw_below(concurrent_storms_max) * loopback_port_count);
    if (socket.is_open() && runtime::bind_socket(socket, {loopback_service_network, port})) {
      return socket;
    }
  }
  runtime::throw_system_error("cannot bind a port on 127.15.0.0");
}

void check_rejoin(const RunPlan& plan, const Scenario& scenario, const SwarmShare& share) {
  if (share.machine_count == 1 || !list_local_replicas(plan, scenario).empty()) {
    throw InputError("--rejoin needs one of several hosts, and one that runs no replica");
  }
  if (std::chrono::system_clock::now() >=
      share.start_time + plan.options.warm_up + scenario.duration) {
    throw InputError("--rejoin: the measured period is over");
  }
}

/// One machine's share of a run, from the checks of its input to the end of its last process.
class Run {
 public:
  Run(const Scenario& scenario, const RunOptions& options, const Deployment& deployment,
      const SwarmShare& share = {.clock_error_bound = {}})
      : workload_(scenario, options.workload, {}, {}),
        plan_{.scenario_toml = scenario.resolved_toml,
              .options = options.workload,
              .deployment = deployment,
              .processes = {options.shard_count.value_or(choose_shard_count(
                                count_hosts_per_machine(deployment, workload_.population))),
                            options.packs_eligible_peers, options.shares_verifications,
                            options.directory_core_count},
              .machine_index = share.machine_index,
              .clock_error_bound = share.clock_error_bound,
              .output_directory = fs::absolute(options.output_directory),
              .state_directory =
                  get_state_directory(options.work_directory.value_or(options.output_directory))},
        layout_(plan_.deployment, plan_.processes, scenario, workload_.population) {
    // Refuses an invalid count before the import.
    partition_cores(get_thread_cores(), options.directory_core_count);
    if (share.is_rejoining) {
      check_rejoin(plan_, scenario, share);
      plan_.rejoin_count = count_earlier_supervisors(plan_);
    }
    directories_.emplace(plan_, options.keeps_state);
    runtime::raise_open_file_limit();
  }

  const RunPlan& get_plan() const { return plan_; }
  void add_clock_error(Duration error) { plan_.clock_error_bound += error; }
  void remove_parts() const { directories_->remove_parts(); }

  void import_accounts() const {
    std::vector<fs::path> config_files;
    for (const auto& [index, config_file] : list_local_replicas(plan_, workload_.scenario)) {
      config_files.push_back(config_file);
    }
    const std::uint32_t account_count = workload_.scenario.population.accounts;
    fmt::print(stderr, "Importing {} accounts\n", account_count);
    directory::import_accounts(config_files, account_count, [this](std::uint64_t user) {
      return make_imported_account(workload_.population, crypto::get_sodium_suite(),
                                   static_cast<UserIndex>(user));
    });
    for (const fs::path& config_file : config_files) {
      const directory::DataDirectory data_directory(
          directory::load_replica_config(config_file).data_directory);
      directory::RocksStore store(data_directory.get_store_path());
      store_observed_uptimes(workload_, store);
    }
  }

  void run_processes(std::optional<TimePoint> warm_up_start) const {
    fmt::print(stderr, "Starting {} replicas, {} shards and {} peer processes\n",
               list_local_replicas(plan_, workload_.scenario).size(), plan_.processes.shard_count,
               layout_.list_standalone_hosts(plan_.machine_index).size());
    supervise_run(plan_, workload_.scenario, layout_, warm_up_start);
  }

 private:
  /// Without a network or start time: only the workers need those.
  Workload workload_;
  RunPlan plan_;
  Layout layout_;
  std::optional<RunDirectories> directories_;
};

void create_cluster(const fs::path& root, const Deployment& deployment,
                    std::uint32_t replica_count) {
  directory::ClusterOptions options{.password_cost = cheap_password_cost, .password_salt = 0};
  for (std::uint32_t replica = 0; replica < replica_count; ++replica) {
    options.replica_addresses.push_back(deployment.get_replica_address(replica));
  }
  directory::create_cluster_files(root, options);
}

void check_share(const Scenario& scenario, const Deployment& deployment, const SwarmShare& share) {
  if (share.machine_count != deployment.get_machine_count()) {
    throw InputError(fmt::format("--host-count is {}, but {} was prepared for {} hosts",
                                 share.machine_count, share.directory.string(),
                                 deployment.get_machine_count()));
  }
  if (share.machine_index >= share.machine_count) {
    throw InputError(fmt::format("--host-index {} is not below --host-count {}",
                                 share.machine_index, share.machine_count));
  }
  const std::size_t replica_count =
      config::load_network_file(share.directory / "network.toml").replicas.size();
  if (scenario.directory.replicas != replica_count) {
    throw InputError(fmt::format("directory.replicas is {}, but {} was prepared for {} replicas",
                                 scenario.directory.replicas, share.directory.string(),
                                 replica_count));
  }
  // The hosts of one machine share its IP address, so a NAT mapping does not show their region.
  if (has_event<RegionSplitEvent>(scenario)) {
    throw InputError("a region_split event runs only in simulate and storm");
  }
  if (deployment.has_external_directory &&
      (scenario.directory.rtt.max > Duration{} || has_event<DirectoryFaultEvent>(scenario))) {
    throw InputError(
        fmt::format("the scenario has a directory.rtt or a directory_fault event, but {} was "
                    "prepared for an external directory",
                    share.directory.string()));
  }
}

void check_start_time(const SwarmShare& share, TimePoint warm_up_start) {
  if (const Duration delay = runtime::read_boot_clock() - warm_up_start;
      delay > Duration{} && !share.is_rejoining) {
    throw InputError(
        fmt::format("--start-at passed {:.1f} s before this host was ready", to_seconds(delay)));
  }
}

/// Machine 0 may be started last, so this waits for it until shortly before `local_start_time`.
StartTimeSample synchronize_start_time(const Deployment& deployment, TimePoint local_start_time) {
  constexpr Duration query_timeout_min = 5s;
  const auto sample = query_start_time(deployment.get_clock_address(), deployment.run_id,
                                       std::max(local_start_time - query_timeout_min,
                                                runtime::read_boot_clock() + query_timeout_min));
  if (!sample) {
    fmt::print(stderr, "Host 0 did not answer; using this host's wall clock\n");
    return {local_start_time};
  }
  fmt::print(stderr, "The wall clock is {:+.3f} s from host 0's; the round trip took {:.3f} s\n",
             to_seconds(sample->start_time - local_start_time), to_seconds(sample->round_trip));
  return *sample;
}

/// The prepared directory stays unchanged, so that the next run can use it.
void copy_cluster_files(const fs::path& source, const RunPlan& plan, const Scenario& scenario) {
  fs::create_directories(plan.get_cluster_directory());
  fs::copy_file(source / plan.get_network_file().filename(), plan.get_network_file(),
                fs::copy_options::overwrite_existing);
  for (const auto& [index, config_file] : list_local_replicas(plan, scenario)) {
    const fs::path destination = config_file.parent_path();
    fs::copy(source / destination.filename(), destination, fs::copy_options::recursive);
  }
}

}  // namespace

int run_storm(const Scenario& scenario, const RunOptions& options,
              const std::optional<fs::path>& comparison, std::ostream& output) {
  crypto::SecureRandom random;
  const runtime::Descriptor port_claim = claim_storm_ports(random);
  const Deployment deployment{.base_port = runtime::get_socket_address(port_claim).port,
                              .run_id = random()};
  const Run run(scenario, options, deployment);
  create_cluster(run.get_plan().get_cluster_directory(), deployment, scenario.directory.replicas);
  run.import_accounts();
  run.run_processes(std::nullopt);
  fmt::print(stderr, "Checking the history\n");
  const int exit_status = evaluate_histories(
      {options.output_directory},
      {.output_directory = options.output_directory, .comparison = comparison}, output);
  run.remove_parts();
  return exit_status;
}

void prepare_swarm(const SwarmPreparation& preparation) {
  Deployment deployment{
      .base_port = preparation.base_port,
      .first_client_machine = preparation.has_dedicated_replicas ? preparation.replica_count : 0,
      .run_id = crypto::SecureRandom()(),
      .has_external_directory = preparation.external_network_file.has_value()};
  const std::size_t machine_count = preparation.machines.size();
  if (machine_count <= deployment.first_client_machine || machine_count > hosts_max) {
    throw InputError(fmt::format("{} hosts were given; the run needs from {} to {}", machine_count,
                                 deployment.first_client_machine + 1, hosts_max));
  }
  std::set<std::uint32_t> ips;
  for (const std::string& machine : preparation.machines) {
    const Result<Address> address = config::resolve_address(
        fmt::format("{}:{}", config::trim_text(machine), preparation.base_port));
    if (!address) {
      throw InputError(address.error().message);
    }
    if (!ips.insert(address->ip).second) {
      throw InputError(fmt::format("host {} repeats the IP address of an earlier host", machine));
    }
    deployment.machine_ips.push_back(address->ip);
  }
  if (const auto& network_file = preparation.external_network_file) {
    config::load_network_file(*network_file);
    fs::create_directories(preparation.directory);
    fs::copy_file(*network_file, preparation.directory / "network.toml");
  } else {
    create_cluster(preparation.directory, deployment, preparation.replica_count);
  }
  write_deployment(preparation.directory / deployment_file_name, deployment);
}

void run_swarm(const Scenario& scenario, const RunOptions& options, const SwarmShare& share) {
  // The wall clock is read once, so a later step of it does not move the schedule.
  TimePoint warm_up_start =
      runtime::read_boot_clock() + (share.start_time - std::chrono::system_clock::now());
  const Deployment deployment = load_deployment(share.directory / deployment_file_name);
  check_share(scenario, deployment, share);
  check_start_time(share, warm_up_start);
  Run run(scenario, options, deployment, share);
  std::optional<ClockServer> clock_server;
  if (share.machine_index == 0) {
    clock_server.emplace(deployment.get_clock_address(), deployment.run_id, warm_up_start);
  } else {
    const StartTimeSample sample = synchronize_start_time(deployment, warm_up_start);
    warm_up_start = sample.start_time;
    run.add_clock_error(sample.round_trip / 2);
  }
  if (share.is_rejoining) {
    record_power_loss(run.get_plan());
  }
  copy_cluster_files(share.directory, run.get_plan(), scenario);
  // The replicas on other machines download the accounts when they start.
  if (!deployment.has_external_directory &&
      share.machine_index == deployment.get_replica_machine(0)) {
    run.import_accounts();
  }
  check_start_time(share, warm_up_start);
  run.run_processes(warm_up_start);
  merge_histories({options.output_directory}, options.output_directory / history_file_name);
  run.remove_parts();
}

}  // namespace cedarline::harness
