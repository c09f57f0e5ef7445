#include "harness/simulator/simulation.hpp"

#include <algorithm>
#include <thread>

#include <fmt/core.h>

#include "base/result.hpp"
#include "harness/engine/model_suite.hpp"
#include "harness/simulator/imported_accounts.hpp"
#include "harness/simulator/metered_host_actor.hpp"
#include "harness/simulator/simulated_directory.hpp"

namespace cedarline::harness {
namespace {

constexpr TimePoint start_time{1000s};
constexpr Duration window_min = 1ms;
constexpr Duration window_max = 10ms;
constexpr Duration totals_interval = 1s;
/// With fewer, a thread waits at the barrier longer than it works.
constexpr std::uint32_t hosts_per_thread_min = 5000;
/// Of the eligible hosts, only a sample is metered, because each keeps its own presence records.
constexpr double metered_host_interval_min = 8;
constexpr double metered_hosts_max = 240;

overlay::NetworkConfig create_network_config(const Scenario& scenario,
                                             const directory::DirectoryKeys& keys) {
  overlay::NetworkConfig network{.directory_key = keys.generations[0].exchange_keys.public_key,
                                 .ticket_keys = {keys.generations[0].ticket_keys.public_key},
                                 .password_cost = cheap_password_cost};
  for (std::uint32_t index = 0; index < scenario.directory.replicas; ++index) {
    network.replicas.push_back(get_replica_address(index));
  }
  return network;
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, const SimulationOptions& options, RecordSink& sink)
      : options_(options),
        sink_(sink),
        keys_(directory::derive_directory_keys(
            get_model_suite(), SeededRandom(scenario.seed).draw_bytes<sizeof(crypto::Key)>())),
        workload_(scenario, options.workload, create_network_config(scenario, keys_), start_time),
        engine_(workload_.population.get_host_count() + scenario.directory.replicas,
                std::clamp(scenario.link.rtt_min / 2, window_min, window_max), options.thread_count,
                scenario.directory.replicas) {
    const std::uint32_t region_count = scenario.population.regions;
    if (get_host_ip(count_addresses_per_host(scenario) * workload_.population.get_host_count(),
                    region_count - 1, region_count) > UINT32_MAX) {
      throw InputError(fmt::format("{} hosts in {} regions exceed the simulated address space",
                                   workload_.population.get_host_count(), region_count));
    }
    workload_.link_environment.fabric_delay = engine_.get_window();
  }

  SimulationResources run() {
    SimulatedDirectory directory(start_time, world_, keys_,
                                 import_accounts(workload_, options_.thread_count),
                                 options_.log_fault_probability);
    const auto create_actor = [&](ActorIndex index) -> std::unique_ptr<Actor> {
      if (index >= world_.get_replica_actor(0)) {
        return directory.create_actor(index - world_.get_replica_actor(0));
      }
      if (is_metered(index)) {
        return std::make_unique<MeteredHostActor>(world_, index);
      }
      return std::make_unique<HostActor>(world_, index);
    };
    engine_.run(start_time, create_actor, [&](TimePoint now) {
      directory.finish_window(now);
      return finish_window(now);
    });
    SimulationResources resources{.engine = engine_.get_statistics(),
                                  .is_complete = world_.phase == Phase::finished};
    for (const ShardOutput& output : world_.outputs) {
      resources.supernode_heap.add_samples(output.supernode_heap);
    }
    return resources;
  }

 private:
  bool is_metered(DeviceIndex host) const {
    const PopulationSettings& settings = workload_.scenario.population;
    const auto interval = static_cast<DeviceIndex>(
        std::max(metered_host_interval_min,
                 settings.online * settings.eligible_fraction / metered_hosts_max));
    return host % interval == 0 && workload_.population.get_profile(host).is_eligible;
  }

  bool finish_window(TimePoint now) {
    const Duration time = now - workload_.measurement_start;
    forward_records();
    if (now >= next_totals_time_) {
      next_totals_time_ += totals_interval;
      sink_.add_record({time, no_device, collect_totals()});
      if (options_.report_progress) {
        options_.report_progress({world_.phase, time, engine_.get_statistics()});
      }
    }
    const bool is_any_host_busy =
        std::ranges::any_of(world_.outputs, &ShardOutput::busy_host_count);
    if (now >= phase_deadline_ || (world_.phase >= Phase::drain && !is_any_host_busy)) {
      begin_next_phase(now);
      sink_.add_record({time, no_device, record::PhaseStarted{world_.phase}});
    }
    return world_.phase != Phase::finished &&
           !(options_.is_stop_requested && options_.is_stop_requested());
  }

  void begin_next_phase(TimePoint now) {
    world_.phase = static_cast<Phase>(to_underlying(world_.phase) + 1);
    if (world_.phase == Phase::measurement) {
      phase_deadline_ = workload_.measurement_end;
    } else {
      phase_deadline_ =
          now + (world_.phase == Phase::drain ? drain_duration_max : read_back_duration_max);
      engine_.wake_all_actors();
    }
  }

  /// A device's records all come from one shard, so this order does not depend on the sharding.
  void forward_records() {
    records_.clear();
    for (ShardOutput& output : world_.outputs) {
      records_.insert(records_.end(), output.records.begin(), output.records.end());
      output.records.clear();
    }
    std::ranges::stable_sort(
        records_, {}, [](const Record& record) { return std::pair(record.time, record.device); });
    for (const Record& record : records_) {
      sink_.add_record(record);
    }
  }

  record::ProcessSampled collect_totals() {
    record::ProcessSampled sum;
    for (ShardOutput& output : world_.outputs) {
      const record::ProcessSampled totals = std::exchange(output.totals, {});
      sum.action_count += totals.action_count;
      sum.directory_datagram_count += totals.directory_datagram_count;
      sum.idle_client_ms += totals.idle_client_ms;
      sum.idle_client_bytes += totals.idle_client_bytes;
    }
    return sum;
  }

  const SimulationOptions& options_;
  RecordSink& sink_;
  directory::DirectoryKeys keys_;
  Workload workload_;
  Engine engine_;
  World world_{workload_, engine_, options_.supernode_core_share};
  TimePoint phase_deadline_ = workload_.measurement_start;
  TimePoint next_totals_time_ = start_time + totals_interval;
  std::vector<Record> records_;
};

}  // namespace

SimulationOptions get_default_simulation_options(const Scenario& scenario,
                                                 const WorkloadOptions& workload) {
  SimulationOptions options{
      .workload = workload,
      .thread_count = std::clamp(scenario.population.online / hosts_per_thread_min, 1U,
                                 std::max(std::thread::hardware_concurrency(), 1U))};
  options.workload.clock_drift_ppm = clock_drift_ppm_max;
  return options;
}

SimulationResources run_simulation(const Scenario& scenario, const SimulationOptions& options,
                                   RecordSink& sink) {
  return Simulation(scenario, options, sink).run();
}

}  // namespace cedarline::harness
