#include "harness/simulator/simulated_directory.hpp"

#include "harness/scenario/topology.hpp"
#include "harness/workload/directory_faults.hpp"

namespace cedarline::harness {
namespace {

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
  for (const std::size_t index : select_fault_targets(scenario, event_index, roles)) {
    replicas_[index].begin_fault(now, event.fault);
    if (event.fault == DirectoryFault::restore_old_disk) {
      replicas_[index].replace_store(old_stores_.at(index));
    } else if (event.fault == DirectoryFault::wipe_disk) {
      replicas_[index].replace_store(replicas_[(index + 1) % replicas_.size()].get_store());
    }
    record_fault(now, index, event.fault, true);
    actions_.emplace(now + event.duration, [this, index, fault = event.fault](TimePoint time) {
      replicas_[index].end_fault(time, fault);
      record_fault(time, index, fault, false);
    });
  }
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
