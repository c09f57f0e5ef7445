// Mixes the operator's procedures with crashes, partitions, and disks and machines from another
// time or network. Environment::apply_to_store checks each entry within its history, and the
// procedures check where each history starts.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "directory/recovery/reconfiguration.hpp"
#include "directory/replica/recovery_assessment.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/operator_commands.hpp"
#include "directory/supervisor/seed_range.hpp"
#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory::simulation {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t default_seed_count = 3;
#else
constexpr std::uint64_t default_seed_count = 60;
#endif
constexpr int procedure_count = 8;
/// Covers an override's expiry, a checkpoint request to a dead source and a lost start-up proposal.
constexpr Duration service_timeout = 40s;

class PropertyViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

void check_property(bool holds, const char* description) {
  if (!holds) {
    throw PropertyViolation(description);
  }
}

class ProcedureRun {
 public:
  /// The count starts at one of `replica_counts`, which ascend, and changes among them.
  ProcedureRun(std::uint64_t seed, const Indexes& replica_counts, const Disk& foreign_disk)
      : replica_counts_(replica_counts),
        replica_count_(replica_counts[seed % replica_counts.size()]),
        tier_(replica_count_, seed, replica_counts.back()),
        foreign_disk_(foreign_disk) {}

  /// Returns the property that was violated, if any.
  std::optional<std::string> run_procedures() try {
    static constexpr std::array procedures{
        &ProcedureRun::restore_all,    &ProcedureRun::restore_one,
        &ProcedureRun::recover_subset, &ProcedureRun::resize_tier,
        &ProcedureRun::resize_tier,    &ProcedureRun::replace_disks,
        &ProcedureRun::replace_disks,  &ProcedureRun::roll_back_machines};
    start_from_import();
    for (int count = 0; count < procedure_count; ++count) {
      backups_.push_back(commands_.create_backup(draw_member()));
      copy_machines();
      (this->*procedures[tier_.random.draw_below(procedures.size())])();
    }
    return tier_.violation;
  } catch (const PropertyViolation& error) {
    return tier_.violation.value_or(error.what()) + tier_.describe_replicas();
  }

 private:
  struct MachineCopy {
    Disk disk;
    std::uint32_t address_count = 0;
  };

  Indexes list_members() const {
    return recovery::list_indexes(recovery::make_replica_range(replica_count_));
  }
  std::uint32_t get_minority_size() const { return (replica_count_ - 1) / 2; }
  std::uint32_t draw_member() { return tier_.random.draw_below(replica_count_); }
  template <typename Value>
  const Value& draw_element(const std::vector<Value>& values) {
    return values[tier_.random.draw_below(values.size())];
  }
  Indexes draw_members(std::uint32_t count) {
    Indexes indexes = list_members();
    while (indexes.size() > count) {
      std::erase(indexes, std::uint32_t{draw_element(indexes)});
    }
    return indexes;
  }
  Indexes list_other_members(const Indexes& indexes) const {
    Indexes others = list_members();
    std::erase_if(others, [&](auto index) { return std::ranges::count(indexes, index) > 0; });
    return others;
  }
  const StoreState& get_store(std::uint32_t index) const {
    return tier_.machines[index].disk.store.value().written;
  }
  std::uint64_t get_acknowledged_hash() const { return tier_.last_hashes.rbegin()->second; }

  void copy_machines() {
    for (const std::uint32_t index : list_members()) {
      copies_[index].push_back({tier_.machines[index].disk, tier_.machines[index].address_count});
    }
  }

  /// Replicas that were removed or never added take part.
  void inject_process_faults() {
    for (auto count = tier_.random.draw_below(6); count > 0; --count) {
      const std::uint32_t index = tier_.random.draw_below(tier_.machines.size());
      const std::uint64_t kind = tier_.random.draw_below(6);
      log_event("fault", {{"kind", kind}, {"replica", index}});
      if (kind == 0) {
        tier_.kill_replica(index);
      } else if (kind == 1) {
        tier_.isolate_replica(index);
      } else if (kind == 2) {
        std::ranges::for_each(list_members(), [&](auto other) { tier_.restart_replica(other); });
      } else if (kind == 3) {
        tier_.clear_faults();
      } else {
        tier_.restart_replica(index);
      }
      tier_.run_for(tier_.random.draw_duration({}, 16ms * (1 << tier_.random.draw_below(11))));
    }
  }

  bool run_until_serving(const Indexes& indexes, Duration timeout) {
    const TimePoint start_time = tier_.scheduler.get_time();
    const auto is_serving = [&](std::uint32_t index) {
      return tier_.machines[index].acknowledged_proposal_time > start_time;
    };
    return tier_.scheduler.run_until([&] { return std::ranges::all_of(indexes, is_serving); },
                                     timeout);
  }

  /// Ends the faults. The replicas then serve, from a state that continues `expected_hash`.
  void check_service(const Indexes& indexes, std::uint64_t expected_hash) {
    tier_.clear_faults();
    // Excluded replicas may still serve, until they hear of the newer history.
    tier_.run_for(3s);
    check_property(run_until_serving(indexes, service_timeout), "no service");
    tier_.run_for(3s);
    check_property(run_until_serving(indexes, service_timeout), "no lasting service");
    for (const std::uint32_t index : indexes) {
      check_property(tier_.has_prefix(get_store(index).hash, expected_hash), "entries are lost");
      check_property(get_store(index).epoch_floor >= epoch_floor_, "the epoch floor has fallen");
    }
    check_property(!tier_.violation, "");
  }

  void check_new_history(std::uint32_t index) {
    check_property(get_store(index).epoch_floor > epoch_floor_, "the epoch floor has not risen");
    epoch_floor_ = get_store(index).epoch_floor;
  }

  void start_from_import() {
    const StoreState imported =
        commands_.import_accounts(draw_members(1 + tier_.random.draw_below(replica_count_)));
    copy_machines();
    tier_.clear_faults();
    inject_process_faults();
    check_service(list_members(), imported.hash);
  }

  void restore_all() {
    const StoreState backup = draw_element(backups_);
    const Indexes missed = draw_members(tier_.random.draw_below(get_minority_size() + 1));
    std::ranges::for_each(list_members(), [&](auto index) { tier_.kill_replica(index); });
    for (const Indexes& indexes : {list_other_members(missed), missed}) {
      for (const std::uint32_t index : indexes) {
        commands_.restore_backup(index, backup);
      }
      inject_process_faults();
    }
    check_service(list_members(), backup.hash);
    check_new_history(0);
    check_property(get_store(0).loss_marker_count > backup.loss_marker_count, "no loss marker");
  }

  void restore_one() {
    if (replica_count_ > 1) {
      const std::uint64_t acknowledged_hash = get_acknowledged_hash();
      commands_.restore_backup(draw_member(), draw_element(backups_));
      inject_process_faults();
      check_service(list_members(), acknowledged_hash);
      check_property(get_store(0).epoch_floor == epoch_floor_, "a minority started a history");
    }
  }

  void recover_subset() {
    if (replica_count_ == 1) {
      return;
    }
    const Indexes survivors = draw_members(1 + tier_.random.draw_below(replica_count_ - 1));
    if (tier_.random.draw_bernoulli(0.5)) {
      tier_.kill_replica(survivors[0]);
      tier_.run_for(tier_.random.draw_duration({}, 2 * recovery::absence_timeout));
    }
    std::ranges::for_each(list_members(), [&](auto index) { tier_.kill_replica(index); });
    const std::uint64_t acknowledged_hash = get_acknowledged_hash();
    std::ranges::for_each(survivors, [&](auto index) { tier_.start_replica(index); });
    tier_.run_for(3s);
    const recovery::ClusterView view = tier_.machines[survivors[0]].supervisor->get_view();
    if (!recovery::find_blocked_formation(view)) {
      check_service(list_members(), acknowledged_hash);
      return;
    }
    const std::uint32_t newest_index = std::ranges::max(
        survivors, {}, [&](std::uint32_t index) { return get_store(index).position.revision(); });
    const std::uint64_t promised_hash = recovery::count_guaranteed_copies(view) > 0
                                            ? acknowledged_hash
                                            : get_store(newest_index).hash;
    // The first command may be interrupted, or a replica may crash during it.
    commands_.force_recovery(1 + tier_.random.draw_below(survivors.size()));
    tier_.run_for(tier_.random.draw_duration({}, 2s));
    if (tier_.random.draw_bernoulli(0.5)) {
      tier_.restart_replica(draw_element(survivors));
    }
    if (!run_until_serving(survivors, tier_.random.draw_duration(8s, 20s))) {
      commands_.force_recovery();
      check_property(run_until_serving(survivors, service_timeout), "no service after recover");
    }
    check_new_history(survivors[0]);
    check_property(tier_.has_prefix(get_store(survivors[0]).hash, promised_hash),
                   "recover has lost more than it said");
    const std::uint64_t recovered_hash = get_acknowledged_hash();
    if (tier_.random.draw_bernoulli(0.5)) {
      std::ranges::for_each(survivors, [&](auto index) { tier_.kill_replica(index); });
    }
    std::ranges::for_each(list_other_members(survivors),
                          [&](auto index) { tier_.start_replica(index); });
    inject_process_faults();
    check_service(list_members(), recovered_hash);
  }

  void resize_tier() {
    const std::uint64_t acknowledged_hash = get_acknowledged_hash();
    const std::uint32_t replica_count = draw_element(replica_counts_);
    if ((replica_count == 1) != (replica_count_ == 1)) {
      commands_.resize_by_restore(std::exchange(replica_count_, replica_count), replica_count);
      // The operator also empties the machines of an earlier removal, which may have missed it.
      for (std::uint32_t index = 1; replica_count == 1 && index < tier_.machines.size(); ++index) {
        tier_.machines[index].disk = {};
      }
      inject_process_faults();
      check_service(list_members(), acknowledged_hash);
      check_new_history(0);
      return;
    }
    // An added replica may be one that was removed, with the disk of that time.
    for (std::uint32_t index = replica_count_; index < replica_count; ++index) {
      tier_.machines[index].address_count = replica_count;
      tier_.restart_replica(index);
    }
    replica_count_ = std::max(replica_count_, replica_count);
    commands_.resize_tier(replica_count, tier_.random.draw_duration({}, 3s));
    inject_process_faults();
    tier_.clear_faults();
    check_property(commands_.resize_tier(replica_count, service_timeout),
                   "the change does not end");
    replica_count_ = replica_count;
    check_service(list_members(), acknowledged_hash);
  }

  void replace_disks() {
    const std::uint64_t acknowledged_hash = get_acknowledged_hash();
    Indexes foreign_indexes;
    for (const std::uint32_t index : draw_members(get_minority_size())) {
      tier_.kill_replica(index);
      const std::uint64_t kind = tier_.random.draw_below(4);
      log_event("disk_replaced", {{"kind", kind}, {"replica", index}});
      tier_.machines[index].disk = std::array{foreign_disk_, Disk(), make_origin({}),
                                              draw_element(copies_[index]).disk}[kind];
      if (kind == 0) {
        foreign_indexes.push_back(index);
      }
    }
    inject_process_faults();
    check_service(list_other_members(foreign_indexes), acknowledged_hash);
    for (const std::uint32_t index : foreign_indexes) {
      check_property(get_store(index).hash == foreign_disk_.store->written.hash,
                     "the data of another network is lost");
      tier_.kill_replica(index);
      tier_.machines[index].disk = {};
    }
    check_service(list_members(), acknowledged_hash);
  }

  // A machine that no sound replica reaches may serve its own past, which is a stated limit.
  void roll_back_machines() {
    const std::uint64_t acknowledged_hash = get_acknowledged_hash();
    const Indexes indexes = draw_members(get_minority_size());
    for (const std::uint32_t index : indexes) {
      const MachineCopy& copy = draw_element(copies_[index]);
      log_event("machine_rolled_back", {{"replica", index}, {"address_count", copy.address_count}});
      tier_.kill_replica(index);
      tier_.machines[index].disk = copy.disk;
      tier_.machines[index].address_count = copy.address_count;
    }
    tier_.clear_faults();
    tier_.run_for(tier_.random.draw_duration(1s, 15s));
    for (const std::uint32_t index : indexes) {
      tier_.machines[index].address_count = replica_count_;
      tier_.restart_replica(index);
    }
    inject_process_faults();
    check_service(list_members(), acknowledged_hash);
  }

  const Indexes replica_counts_;
  std::uint32_t replica_count_;
  SimulatedTier tier_;
  OperatorCommands commands_{tier_};
  const Disk& foreign_disk_;
  std::vector<StoreState> backups_;
  std::map<std::uint32_t, std::vector<MachineCopy>> copies_;
  std::uint32_t epoch_floor_ = 0;
};

void run_seeds(const Indexes& replica_counts, std::uint64_t seed_count) {
  const Disk foreign_disk = OperatorCommands::create_foreign_disk(4);
  for (const std::uint64_t seed : list_seeds(seed_count)) {
    if (const auto violation = ProcedureRun(seed, replica_counts, foreign_disk).run_procedures()) {
      ADD_FAILURE() << "seed " << seed << ": " << *violation;
    }
  }
}

TEST(RandomProceduresTest, OnlyAnOperatorLosesEntriesAndNoMoreThanItSays) {
  run_seeds({1, 3, 5}, default_seed_count);
}

TEST(RandomProceduresTest, HoldsWithEvenCountsToo) {
  run_seeds({1, 3, 4, 4, 5, 6, 6}, default_seed_count / 2);
}

}  // namespace
}  // namespace cedarline::directory::simulation
