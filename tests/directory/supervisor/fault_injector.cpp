#include "directory/supervisor/fault_injector.hpp"

#include "directory/recovery/reconfiguration.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory::simulation {

FaultInjector::FaultInjector(SimulatedTier& tier, bool has_absences) : tier_(tier) {
  for (const Machine& machine : tier.machines) {
    disk_copies_.push_back({machine.disk});
  }
  // Each run has its own weights, and omits some kinds: a uniform mix seldom leaves a quorum.
  for (const Fault& fault : list_process_faults()) {
    faults_.insert(faults_.end(), tier.random.draw_below(2) * (1 + tier.random.draw_below(4)),
                   fault);
  }
  for (const Fault& fault : list_disk_faults()) {
    faults_.insert(faults_.end(), tier.random.draw_below(2), fault);
  }
  faults_.insert(faults_.end(), 2, {"restart", [this](auto index) { restart_replica(index); }});
  faults_.insert(faults_.end(), 1 + tier.random.draw_below(6),
                 {"clear", [this](auto) { tier_.clear_faults(); }});
  // Formations that lack different replicas then overlap.
  if (tier.machines.size() % 2 == 0) {
    faults_.insert(faults_.end(), faults_.size() / 3,
                   {"restart_without", [this](auto index) {
                      tier_.clear_faults();
                      for (std::uint32_t other_index = 0; other_index < tier_.machines.size();
                           ++other_index) {
                        if (other_index != index && tier_.random.draw_bernoulli(0.6)) {
                          restart_replica(other_index);
                        }
                      }
                      tier_.random.draw_bernoulli(0.5) ? tier_.kill_replica(index)
                                                       : tier_.isolate_replica(index);
                    }});
  }
  if (has_absences) {
    faults_.insert(faults_.end(), 1 + faults_.size() / 6,
                   {"absence", [this](auto index) { run_without_minority(index); }});
    faults_.push_back({"start", [this](auto index) { tier_.start_replica(index); }});
  }
}

std::vector<FaultInjector::Fault> FaultInjector::list_process_faults() {
  const auto restart_all = [this](std::uint32_t) {
    for (std::uint32_t index = 0; index < tier_.machines.size(); ++index) {
      restart_replica(index);
    }
  };
  const auto kill_member = [this](std::uint32_t index) {
    if (const auto& member = tier_.machines[index].member) {
      member->kill_process();
    }
  };
  return {{"kill", [this](auto index) { tier_.kill_replica(index); }},
          {"restart_all", restart_all},
          {"kill_member", kill_member},
          {"pause", [this](auto index) { tier_.scheduler.pause_group(index); }},
          {"resume", [this](auto index) { tier_.scheduler.resume_group(index); }},
          {"isolate", [this](auto index) { tier_.isolate_replica(index); }},
          {"disconnect_pair", [this](auto index) { tier_.disconnect_pair(index, draw_index()); }},
          {"slow_disk", [this](auto index) { tier_.machines[index].disk_latency_max = 2s; }},
          {"fill_disk", [this](auto index) { tier_.machines[index].is_disk_full = true; }}};
}

std::vector<FaultInjector::Fault> FaultInjector::list_disk_faults() {
  const auto truncate_log = [this](Disk& disk, const Disk&) {
    if (disk.member) {
      disk.member->entries.resize(tier_.random.draw_below(disk.member->entries.size()));
    }
  };
  const auto corrupt_files = [](auto& files) {
    if (files) {
      files->is_corrupt = true;
    }
  };
  return {
      make_disk_fault("wipe", [](Disk& disk, const Disk&) { disk = {}; }),
      make_disk_fault("roll_back", [](Disk& disk, const Disk& copy) { disk = copy; }),
      make_disk_fault("roll_back_store",
                      [](Disk& disk, const Disk& copy) { disk.store = copy.store; }),
      make_disk_fault("truncate_log", truncate_log),
      make_disk_fault("corrupt_log", [=](Disk& disk, const Disk&) { corrupt_files(disk.member); }),
      make_disk_fault("corrupt_store",
                      [=](Disk& disk, const Disk&) { corrupt_files(disk.store); })};
}

FaultInjector::Fault FaultInjector::make_disk_fault(
    const char* name, std::function<void(Disk&, const Disk& copy)> damage) {
  return {name, [this, damage = std::move(damage)](std::uint32_t index) {
            tier_.kill_replica(index);
            if (faulty_indexes_.contains(index) ||
                faulty_indexes_.size() < (tier_.machines.size() - 1) / 2) {
              log_event("disk_damaged");
              faulty_indexes_.insert(index);
              const std::vector<Disk>& copies = disk_copies_[index];
              damage(tier_.machines[index].disk, copies[tier_.random.draw_below(copies.size())]);
            }
            tier_.start_replica(index);
          }};
}

void FaultInjector::inject_faults(int fault_count) {
  for (int count = 0; count < fault_count; ++count) {
    const std::uint32_t copied_index = draw_index();
    disk_copies_[copied_index].push_back(tier_.machines[copied_index].disk);
    std::erase_if(faulty_indexes_, [&](std::uint32_t index) {
      return tier_.is_serving(index) && !tier_.machines[index].disk.store->is_corrupt;
    });
    const Fault& fault = faults_[tier_.random.draw_below(faults_.size())];
    const std::uint32_t index = draw_index();
    log_event("fault", {{"name", fault.name}, {"replica", index}});
    fault.inject(index);
    run_until_next_fault();
  }
}

std::uint32_t FaultInjector::reboot_all_but_one(Duration interval_max) {
  const std::uint32_t replica_count = tier_.machines.size();
  std::vector<std::uint32_t> indexes =
      recovery::list_indexes(recovery::make_replica_range(replica_count));
  std::ranges::shuffle(indexes, tier_.random);
  const Duration interval = tier_.random.draw_duration({}, interval_max);
  for (const std::uint32_t index : indexes) {
    disk_copies_[index].push_back(tier_.machines[index].disk);
    tier_.kill_replica(index);
    tier_.run_for(interval);
  }
  for (auto count = tier_.random.draw_below((replica_count - 1) / 2 + 1); count > 0; --count) {
    const std::uint32_t index = draw_index();
    const std::vector<Disk>& copies = disk_copies_[index];
    tier_.machines[index].disk = copies[tier_.random.draw_below(copies.size())];
  }
  const std::uint32_t lost_index = draw_index();
  log_event("rebooted", {{"lost_replica", lost_index}});
  for (const std::uint32_t index : indexes) {
    if (index != lost_index) {
      tier_.start_replica(index);
    }
  }
  return lost_index;
}

std::uint32_t FaultInjector::draw_index() { return tier_.random.draw_below(tier_.machines.size()); }

void FaultInjector::restart_replica(std::uint32_t index) {
  tier_.kill_replica(index);
  const bool is_power_loss = tier_.random.draw_bernoulli(0.5);
  if (auto& store = tier_.machines[index].disk.store; store && is_power_loss) {
    store->written = store->synced;
  }
  tier_.start_replica(index);
}

void FaultInjector::run_without_minority(std::uint32_t first_index) {
  tier_.clear_faults();
  tier_.run_until_serving(5s);
  for (std::size_t count = 0; count < (tier_.machines.size() - 1) / 2; ++count) {
    const std::uint32_t index = count == 0 ? first_index : draw_index();
    tier_.random.draw_bernoulli(0.5) ? tier_.kill_replica(index) : tier_.isolate_replica(index);
  }
  tier_.run_for(recovery::absence_timeout + tier_.random.draw_duration(1s, 3s));
}

// Most faults directly follow a protocol step, because a random instant seldom lies between two.
void FaultInjector::run_until_next_fault() {
  if (tier_.random.draw_bernoulli(0.3)) {
    tier_.run_for(tier_.random.draw_duration({}, 8ms * (1 << tier_.random.draw_below(11))));
    return;
  }
  const TimePoint deadline = tier_.scheduler.get_time() + 3s;
  for (auto step_count = tier_.random.draw_below(5 * tier_.machines.size());
       step_count > 0 && tier_.scheduler.get_time() < deadline;) {
    const std::uint64_t previous_hash = hash_protocol_state();
    tier_.run_for(10ms);
    step_count -= hash_protocol_state() != previous_hash ? 1 : 0;
  }
}

std::uint64_t FaultInjector::hash_protocol_state() const {
  std::uint64_t hash = 0;
  for (const Machine& machine : tier_.machines) {
    if (machine.supervisor != nullptr) {
      machine.supervisor->member_status.modify([&](const recovery::MemberStatus& status) {
        hash = hash_integers(hash, status.role(), status.plan_id(), status.has_leader());
      });
    }
    if (machine.member) {
      const FakeDatabase& database = machine.member->get_database();
      hash = hash_integers(hash, database.configuration_record.revision, database.members.size(),
                           std::ranges::any_of(database.members, &recovery::Member::is_learner));
    }
  }
  return hash;
}

}  // namespace cedarline::directory::simulation
