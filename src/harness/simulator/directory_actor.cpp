#include "harness/simulator/directory_actor.hpp"

#include "harness/workload/directory_faults.hpp"

namespace cedarline::harness {

DirectoryActor::DirectoryActor(TimePoint now, World& world, const directory::DirectoryKeys& keys,
                               const SimulatedStore& imported_store, double log_fault_probability)
    : world_(world),
      policy_(world.workload.scenario.policy),
      random_(world.workload.scenario.seed),
      log_(world.workload.scenario.directory.replicas, random_(), log_fault_probability) {
  const Scenario& scenario = world.workload.scenario;
  for (std::uint32_t index = 0; index < scenario.directory.replicas; ++index) {
    replicas_.emplace_back(
        now, directory::DirectoryConfig{policy_, index, scenario.directory.replicas, keys},
        scenario, log_, imported_store,
        [&world, index](const Endpoint& destination, ByteView datagram) {
          world.send_datagram(world.get_directory_actor(), get_replica_address(index), destination,
                              {}, datagram);
        });
    actions_.emplace(world.workload.measurement_start, [this, index, &scenario](TimePoint) {
      replicas_[index].begin_measurement(scenario.directory.sign_in_capacity);
    });
  }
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

void DirectoryActor::record_fault(TimePoint now, std::size_t replica_index, DirectoryFault fault,
                                  bool is_active) {
  world_.get_output(world_.get_directory_actor())
      .add_record({now - world_.workload.measurement_start, no_device,
                   record::DirectoryFaultChanged{static_cast<std::uint8_t>(replica_index), fault,
                                                 is_active}});
}

void DirectoryActor::begin_fault(TimePoint now, std::uint32_t event_index) {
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
    record_fault(now, index, event.fault, true);
    actions_.emplace(now + event.duration, [this, index, fault = event.fault](TimePoint time) {
      replicas_[index].end_fault(time, fault);
      record_fault(time, index, fault, false);
    });
  }
}

void DirectoryActor::handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) {
  if (const std::uint32_t index = header.destination.ip - first_replica_ip;
      index < replicas_.size()) {
    replicas_[index].handle_datagram(now, header.source, datagram);
  }
}

void DirectoryActor::handle_timeout(TimePoint now) {
  while (!actions_.empty() && actions_.begin()->first <= now) {
    actions_.extract(actions_.begin()).mapped()(now);
  }
  log_.handle_timeout(now);
  for (SimulatedReplica& replica : replicas_) {
    replica.run_due_work(now);
  }
}

TimePoint DirectoryActor::poll_timeout() const {
  TimePoint timeout =
      std::min(log_.poll_timeout(), actions_.empty() ? no_deadline : actions_.begin()->first);
  for (const SimulatedReplica& replica : replicas_) {
    timeout = std::min(timeout, replica.poll_timeout());
  }
  return timeout;
}

}  // namespace cedarline::harness
