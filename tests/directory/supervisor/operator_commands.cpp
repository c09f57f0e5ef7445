#include "directory/supervisor/operator_commands.hpp"

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/history.hpp"
#include "directory/replica/recovery_assessment.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory::simulation {

StoreState OperatorCommands::import_accounts(const Indexes& indexes) {
  StoreState store{.hash = tier_.random()};
  store.position.set_generation_id(tier_.random());
  store.position.set_revision(recovery::imported_revision);
  store.position.set_network_id(network_id);
  tier_.applied_hashes[store.hash] = {0, recovery::imported_revision};
  for (const std::uint32_t index : indexes) {
    tier_.machines[index].disk = make_origin(store);
  }
  return store;
}

StoreState OperatorCommands::create_backup(std::uint32_t index) const {
  return tier_.machines[index].disk.store.value().written;
}

void OperatorCommands::restore_backup(std::uint32_t index, StoreState backup) {
  log_event("restore", {{"replica", index}});
  tier_.kill_replica(index);
  backup.position = recovery::make_restored_position(backup.position);
  Disk& disk = tier_.machines[index].disk = make_origin(backup);
  const std::uint32_t epoch_floor = draw_epoch_floor();
  disk.generation->set_history_number(epoch_floor);
  disk.generation->set_number((epoch_floor + 1) * recovery::forced_generation_step);
  const Machine& machine = tier_.machines[index];
  if (const std::uint32_t replica_count =
          recovery::count_started_replicas(machine.address_count, machine.used_address_count);
      replica_count < machine.address_count) {
    *disk.generation->mutable_configuration() =
        recovery::make_full_configuration(disk.generation->number(), replica_count);
  }
}

void OperatorCommands::force_recovery(std::uint32_t reached_count) {
  log_event("recover");
  recovery::Override request;
  request.set_history_number(draw_epoch_floor());
  std::vector<SupervisorState*> supervisors;
  std::uint32_t address_count = 0;
  for (const Machine& machine : tier_.machines) {
    if (machine.supervisor != nullptr && supervisors.empty()) {
      address_count = machine.address_count;
    }
    if (machine.supervisor != nullptr && &machine < tier_.machines.data() + address_count) {
      supervisors.push_back(machine.supervisor);
    }
  }
  for (std::uint32_t index = 0; index < address_count; ++index) {
    if (tier_.machines[index].supervisor == nullptr) {
      request.add_excluded_replicas(index);
    }
  }
  request.set_replica_count(recovery::count_started_replicas(supervisors.at(0)->get_view()));
  supervisors.resize(std::min<std::size_t>(supervisors.size(), reached_count));
  for (SupervisorState* supervisor : supervisors) {
    supervisor->operator_override.store(request);
  }
}

StoreState OperatorCommands::resize_by_restore(std::uint32_t previous_count,
                                               std::uint32_t replica_count) {
  const StoreState backup = create_backup(std::ranges::max(
      recovery::list_indexes(recovery::make_replica_range(previous_count)), {},
      [&](std::uint32_t index) { return create_backup(index).position.revision(); }));
  for (std::uint32_t index = 0; index < tier_.machines.size(); ++index) {
    tier_.kill_replica(index);
  }
  for (std::uint32_t index = replica_count; index < previous_count; ++index) {
    tier_.machines[index].disk = {};
  }
  for (std::uint32_t index = 0; index < replica_count; ++index) {
    tier_.machines[index].address_count = replica_count;
    tier_.machines[index].used_address_count = 0;
    restore_backup(index, backup);
    tier_.machines[index].disk.generation->set_is_single_replica_confirmed(replica_count == 1);
  }
  return backup;
}

bool OperatorCommands::resize_tier(std::uint32_t replica_count, Duration timeout) {
  log_event("resize", {{"replica_count", replica_count}});
  for (Machine& machine : tier_.machines) {
    if (machine.supervisor != nullptr) {
      if (replica_count > machine.address_count) {
        machine.supervisor->store_used_address_count(machine.address_count);
      }
      machine.supervisor->target_replica_count = replica_count;
    }
    machine.address_count = std::max(machine.address_count, replica_count);
  }
  const recovery::ReplicaSet replicas = recovery::make_replica_range(replica_count);
  const Indexes indexes = recovery::list_indexes(replicas);
  const auto is_stored = [&](std::uint32_t index) {
    const auto& generation = tier_.machines[index].disk.generation;
    return generation && generation->configuration().replica_count() == replica_count &&
           generation->configuration().participants() == replicas;
  };
  if (!tier_.scheduler.run_until([&] { return std::ranges::all_of(indexes, is_stored); },
                                 timeout)) {
    return false;
  }
  for (const std::uint32_t index : indexes) {
    tier_.machines[index].address_count = replica_count;
  }
  return true;
}

Disk OperatorCommands::create_foreign_disk(int generation_count) {
  SimulatedTier tier(3, 12345);
  for (int count = 0; count < generation_count; ++count) {
    for (std::uint32_t index = 0; index < 3; ++index) {
      tier.restart_replica(index);
    }
    tier.run_for(5s);
  }
  Disk disk = tier.machines[0].disk;
  disk.generation->set_network_id(network_id + 1);
  disk.store->written.position.set_network_id(network_id + 1);
  disk.store->synced = disk.store->written;
  return disk;
}

std::uint32_t OperatorCommands::draw_epoch_floor() {
  constexpr std::uint32_t start_time = 60'000'000;
  const auto elapsed =
      static_cast<std::uint32_t>(tier_.scheduler.get_time().time_since_epoch() / 1s);
  return epoch_floor_ = std::max(epoch_floor_ + 1, start_time + elapsed);
}

}  // namespace cedarline::directory::simulation
