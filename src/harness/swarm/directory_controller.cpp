#include "harness/swarm/directory_controller.hpp"

#include <future>
#include <thread>

#include <fmt/format.h>

#include "directory/replica/cluster_files.hpp"
#include "directory/replica/health.hpp"
#include "harness/history/writer.hpp"
#include "harness/scenario/topology.hpp"
#include "harness/workload/directory_faults.hpp"
#include "runtime/clock.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration poll_interval = 100ms;
/// Targets are selected this long before a fault, so that no machine sees the fault's effect.
constexpr Duration selection_lead = 500ms;
constexpr Duration health_timeout = 400ms;
static_assert(health_timeout < selection_lead);
/// The copy pauses each replica in turn, which must not disturb the measured period.
constexpr Duration disk_copy_lead = 3s;

bool restores_old_disk(const ScenarioEvent& event) {
  const auto* action = std::get_if<DirectoryFaultEvent>(&event.action);
  return action != nullptr && action->fault == DirectoryFault::restore_old_disk;
}

ReplicaRole query_role(const Address& health_address) {
  const auto health = directory::query_health(health_address, health_timeout);
  if (!health) {
    return ReplicaRole::down;
  }
  return health->is_leader ? ReplicaRole::leader : ReplicaRole::follower;
}

}  // namespace

std::map<std::uint32_t, std::filesystem::path> list_local_replicas(const RunPlan& plan,
                                                                   const Scenario& scenario) {
  std::map<std::uint32_t, std::filesystem::path> config_files;
  for (std::uint32_t index = 0; index < scenario.directory.replicas; ++index) {
    if (!plan.deployment.has_external_directory &&
        plan.deployment.get_replica_machine(index) == plan.machine_index) {
      config_files[index] =
          plan.get_cluster_directory() / fmt::format("replica-{}", index) / "replica.toml";
    }
  }
  return config_files;
}

DirectoryController::DirectoryController(const RunPlan& plan, const Scenario& scenario)
    : plan_(plan),
      scenario_(scenario),
      partition_counts_(scenario.directory.replicas),
      policy_(scenario.policy) {
  for (const auto& [index, config_file] : list_local_replicas(plan, scenario)) {
    directory::ReplicaConfig config = directory::load_replica_config(config_file);
    config.health_listen_address = plan.deployment.get_health_address(index);
    config.thread_count = scenario.directory.threads;
    config.policy = policy_;
    if (scenario.directory.rtt.max > Duration{}) {
      start_proxy(config);
    }
    directory::write_replica_config(config_file, config);
    replicas_.try_emplace(index, config_file,
                          plan.get_log_directory() / fmt::format("replica-{}.log", index));
  }
}

void DirectoryController::start_proxy(directory::ReplicaConfig& config) {
  std::vector<DelayProxy::Route> routes;
  for (std::uint32_t other = 0; other < scenario_.directory.replicas; ++other) {
    if (other == config.index) {
      continue;
    }
    DelayProxy::Route route{plan_.deployment.get_proxy_address(config.index, other),
                            plan_.deployment.get_peer_address(other),
                            draw_replica_rtt(scenario_, config.index, other)};
    config.peer_addresses[other] = route.listen_address;
    for (std::uint16_t offset = 0; offset < directory::peer_port_count; ++offset) {
      routes.push_back(route);
      ++route.listen_address.port;
      ++route.target_address.port;
    }
  }
  proxies_.try_emplace(config.index, routes);
}

bool DirectoryController::is_serving() {
  return std::ranges::all_of(replicas_, [this](auto& entry) {
    entry.second.poll_process();
    const auto health =
        directory::query_health(plan_.deployment.get_health_address(entry.first), health_timeout);
    return health && health->is_serving && health->is_voter;
  });
}

void DirectoryController::schedule_steps() {
  if (std::ranges::any_of(scenario_.events, restores_old_disk)) {
    for (auto& [index, replica] : replicas_) {
      steps_.emplace(-disk_copy_lead + index * disk_copy_lead / (scenario_.directory.replicas + 1),
                     [process = &replica] { process->copy_disk(); });
    }
  }
  if (scenario_.directory.sign_in_capacity != 0) {
    steps_.emplace(Duration{}, [this] {
      sign_in_capacity_ = scenario_.directory.sign_in_capacity;
      reload_configs();
    });
  }
  for (std::uint32_t index = 0; index < scenario_.events.size(); ++index) {
    const ScenarioEvent& event = scenario_.events[index];
    if (const auto* change = std::get_if<PolicyChangeEvent>(&event.action)) {
      steps_.emplace(event.at, [this, change] {
        policy_ = change->policy;
        reload_configs();
      });
    } else if (std::holds_alternative<DirectoryFaultEvent>(event.action)) {
      steps_.emplace(event.at - selection_lead, [this, index] { schedule_fault(index); });
    } else if (const auto* split = std::get_if<RegionSplitEvent>(&event.action)) {
      steps_.emplace(event.at, [this, split] { change_split(*split, true); });
      steps_.emplace(event.at + split->duration, [this, split] { change_split(*split, false); });
    }
  }
}

std::vector<std::uint32_t> DirectoryController::select_targets(std::uint32_t event_index) const {
  std::vector<std::future<ReplicaRole>> queries(scenario_.directory.replicas);
  for (std::uint32_t index = 0; index < queries.size(); ++index) {
    queries[index] =
        std::async(std::launch::async, query_role, plan_.deployment.get_health_address(index));
  }
  std::vector<ReplicaRole> roles(queries.size());
  std::ranges::transform(queries, roles.begin(), [](auto& query) { return query.get(); });
  return select_fault_targets(scenario_, event_index, roles);
}

void DirectoryController::schedule_fault(std::uint32_t event_index) {
  const ScenarioEvent& event = scenario_.events[event_index];
  const auto action = std::get<DirectoryFaultEvent>(event.action);
  const std::vector<std::uint32_t> targets = select_targets(event_index);
  steps_.emplace(event.at, [=, this] { change_fault(action.fault, targets, true); });
  const std::vector returning_targets(targets.begin() + action.lost_count, targets.end());
  steps_.emplace(event.at + action.duration,
                 [=, this] { change_fault(action.fault, returning_targets, false); });
}

void DirectoryController::change_fault(DirectoryFault fault,
                                       const std::vector<std::uint32_t>& targets, bool is_active) {
  for (const std::uint32_t target : targets) {
    if (fault == DirectoryFault::partition) {
      partition_counts_[target] += is_active ? 1 : -1;
    }
    const auto entry = replicas_.find(target);
    if (entry == replicas_.end()) {
      continue;
    }
    unwritten_changes_.push_back({static_cast<std::uint8_t>(target), fault, is_active});
    if (is_active) {
      entry->second.begin_fault(fault);
    } else {
      entry->second.end_fault(fault);
    }
  }
  if (fault == DirectoryFault::partition) {
    reload_configs();
  }
}

void DirectoryController::change_split(const RegionSplitEvent& split, bool is_active) {
  if (is_active) {
    island_sizes_.insert(split.replica_count);
  } else {
    island_sizes_.extract(split.replica_count);
  }
  for (const std::uint32_t replica : list_split_minority(scenario_, split)) {
    unwritten_changes_.push_back(
        {static_cast<std::uint8_t>(replica), DirectoryFault::partition, is_active});
  }
  reload_configs();
}

// A partitioned replica reaches no other replica, but its clients still reach it.
bool DirectoryController::are_separated(std::uint32_t replica, std::uint32_t other) const {
  return partition_counts_[replica] + partition_counts_[other] > 0 ||
         std::ranges::any_of(island_sizes_, [&](std::uint32_t island_size) {
           return (replica < island_size) != (other < island_size);
         });
}

void DirectoryController::reload_configs() {
  for (auto& [index, replica] : replicas_) {
    directory::ReplicaConfig config = replica.get_initial_config();
    config.sign_in_capacity = sign_in_capacity_;
    config.policy = policy_;
    for (std::uint32_t other = 0; other < partition_counts_.size(); ++other) {
      if (other != index && are_separated(index, other)) {
        config.peer_addresses[other] = plan_.deployment.get_unused_address(index);
      }
    }
    replica.reload_config(config);
  }
}

void DirectoryController::run_schedule(TimePoint measurement_start,
                                       const std::stop_token& stop_token) {
  if (replicas_.empty()) {
    return;
  }
  HistoryWriter writer(plan_.get_part_path("directory"), plan_.make_header());
  schedule_steps();
  while (!stop_token.stop_requested()) {
    for (auto& [index, replica] : replicas_) {
      replica.poll_process();
    }
    const Duration time = runtime::read_boot_clock() - measurement_start;
    const Duration delay = steps_.empty() ? poll_interval : steps_.begin()->first - time;
    if (delay > Duration{}) {
      std::this_thread::sleep_for(std::min(delay, poll_interval));
      continue;
    }
    steps_.extract(steps_.begin()).mapped()();
    for (const record::DirectoryFaultChanged& change : std::exchange(unwritten_changes_, {})) {
      writer.add_record({.time = time, .body = change});
    }
    writer.flush_records();
  }
  writer.close_file();
}

}  // namespace cedarline::harness
