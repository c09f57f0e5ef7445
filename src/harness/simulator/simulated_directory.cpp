#include "harness/simulator/simulated_directory.hpp"

#include "harness/scenario/topology.hpp"
#include "harness/workload/directory_faults.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration participant_removal_delay = 10s;

class ReplicaActor final : public Actor {
 public:
  explicit ReplicaActor(SimulatedReplica& replica) : replica_(replica) {}

  void handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) override {
    replica_.handle_datagram(now, header.source, datagram);
  }
  void handle_timeout(TimePoint now) override { replica_.run_due_work(now); }
  TimePoint poll_timeout() const override { return replica_.poll_timeout(); }

 private:
  SimulatedReplica& replica_;
};

bool restores_old_disk(const ScenarioEvent& event) {
  const auto* action = std::get_if<DirectoryFaultEvent>(&event.action);
  return action != nullptr && action->fault == DirectoryFault::restore_old_disk;
}

}  // namespace

SimulatedDirectory::SimulatedDirectory(TimePoint now, World& world,
                                       const directory::DirectoryKeys& keys,
                                       const SimulatedStore& imported_store,
                                       double log_fault_probability)
    : world_(world),
      policy_(world.workload.scenario.policy),
      log_(world.workload.scenario.directory.replicas, SeededRandom(world.workload.scenario.seed)(),
           log_fault_probability,
           std::bind_front(draw_replica_rtt, std::cref(world.workload.scenario))) {
  const Scenario& scenario = world.workload.scenario;
  for (std::uint32_t index = 0; index < scenario.directory.replicas; ++index) {
    replicas_.emplace_back(
        now, directory::DirectoryConfig{policy_, index, scenario.directory.replicas, keys},
        scenario, log_, imported_store,
        [&world, index](const Endpoint& destination, ByteView datagram) {
          world.send_datagram(world.get_replica_actor(index), get_replica_address(index),
                              destination, {}, datagram);
        });
  }
  actions_.emplace(world.workload.measurement_start, [this](TimePoint) { begin_measurement(); });
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    const TimePoint event_time = world.workload.measurement_start + event.at;
    if (std::holds_alternative<DirectoryFaultEvent>(event.action)) {
      actions_.emplace(event_time, [this, index](TimePoint time) { begin_fault(time, index); });
    } else if (const auto* split = std::get_if<RegionSplitEvent>(&event.action)) {
      for (const std::uint32_t replica : list_split_minority(scenario, *split)) {
        actions_.emplace(event_time, [this, replica, split](TimePoint time) {
          add_fault(time, replica, DirectoryFault::partition, split->duration);
        });
      }
    } else if (const auto* change = std::get_if<PolicyChangeEvent>(&event.action)) {
      actions_.emplace(event_time, [this, change](TimePoint) { policy_ = change->policy; });
    }
  }
}

void SimulatedDirectory::begin_measurement() {
  const Scenario& scenario = world_.workload.scenario;
  for (SimulatedReplica& replica : replicas_) {
    replica.begin_measurement(scenario.directory.sign_in_capacity);
    if (std::ranges::any_of(scenario.events, restores_old_disk)) {
      old_stores_.push_back(replica.get_store());
    }
  }
}

void SimulatedDirectory::record_fault(TimePoint now, std::size_t replica_index,
                                      DirectoryFault fault, bool is_active) {
  world_.get_output(world_.get_replica_actor(0))
      .add_record({now - world_.workload.measurement_start, no_device,
                   record::DirectoryFaultChanged{static_cast<std::uint8_t>(replica_index), fault,
                                                 is_active}});
}

void SimulatedDirectory::begin_fault(TimePoint now, std::uint32_t event_index) {
  const Scenario& scenario = world_.workload.scenario;
  const auto& event = std::get<DirectoryFaultEvent>(scenario.events[event_index].action);
  std::vector roles(replicas_.size(), ReplicaRole::down);
  for (std::size_t index = 0; index < roles.size(); ++index) {
    if (log_.is_connected(index)) {
      roles[index] = index == log_.get_leader_index() ? ReplicaRole::leader : ReplicaRole::follower;
    }
  }
  std::uint32_t target_count = 0;
  for (const std::size_t index : select_fault_targets(scenario, event_index, roles)) {
    const bool is_lost = ++target_count <= event.lost_count;
    if (is_lost) {
      loss_times_.try_emplace(index, now);
    }
    add_fault(now, index, event.fault, is_lost ? std::nullopt : std::optional(event.duration));
  }
  if (is_formation_impossible(now)) {
    for (std::size_t index = 0; index < replicas_.size(); ++index) {
      add_fault(now, index, DirectoryFault::partition, std::nullopt);
    }
  }
}

void SimulatedDirectory::add_fault(TimePoint now, std::size_t replica_index, DirectoryFault fault,
                                   std::optional<Duration> duration) {
  SimulatedReplica& replica = replicas_[replica_index];
  replica.begin_fault(now, fault);
  if (fault == DirectoryFault::restore_old_disk) {
    replica.replace_store(old_stores_.at(replica_index));
  } else if (fault == DirectoryFault::wipe_disk) {
    replica.replace_store(replicas_[(replica_index + 1) % replicas_.size()].get_store());
  }
  record_fault(now, replica_index, fault, true);
  if (duration) {
    actions_.emplace(now + *duration, [this, replica_index, fault](TimePoint time) {
      replicas_[replica_index].end_fault(time, fault);
      record_fault(time, replica_index, fault, false);
    });
  }
}

// docs/recovery.md: a restarted replica has no vote. Without a quorum of the others, the log needs
// a formation, and that waits for the lost replicas that no quorum has removed.
bool SimulatedDirectory::is_formation_impossible(TimePoint now) const {
  std::size_t voter_count = 0;
  std::size_t missing_count = 0;
  for (std::size_t index = 0; index < replicas_.size(); ++index) {
    if (const auto loss = loss_times_.find(index); loss == loss_times_.end()) {
      voter_count += replicas_[index].is_running() ? 1 : 0;
    } else if (now < loss->second + participant_removal_delay) {
      ++missing_count;
    }
  }
  const std::size_t missing_count_max = replicas_.size() % 2 == 0 ? 1 : 0;
  return 2 * voter_count <= replicas_.size() && missing_count > missing_count_max;
}

std::unique_ptr<Actor> SimulatedDirectory::create_actor(std::size_t replica_index) {
  return std::make_unique<ReplicaActor>(replicas_[replica_index]);
}

void SimulatedDirectory::finish_window(TimePoint now) {
  for (SimulatedReplica& replica : replicas_) {
    replica.finish_window(now);
  }
  while (!actions_.empty() && actions_.begin()->first <= now) {
    actions_.extract(actions_.begin()).mapped()(now);
  }
  advance_log(now);
  for (std::uint32_t index = 0; index < replicas_.size(); ++index) {
    world_.engine.update_timer(world_.get_replica_actor(index));
  }
}

// Replicas receive an entry at the window boundary that is nearest to its delivery time.
void SimulatedDirectory::advance_log(TimePoint now) {
  while (log_.poll_timeout() <= now + world_.engine.get_window() / 2) {
    log_.handle_timeout(log_.poll_timeout());
  }
  directory::Revision oldest_revision{UINT64_MAX};
  for (const SimulatedReplica& replica : replicas_) {
    oldest_revision = std::min(oldest_revision, replica.get_store().get_checkpoint_revision());
  }
  for (const SimulatedStore& store : old_stores_) {
    oldest_revision = std::min(oldest_revision, store.get_checkpoint_revision());
  }
  log_.trim_entries(oldest_revision);
}

}  // namespace cedarline::harness
