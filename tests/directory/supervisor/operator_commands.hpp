#pragma once

#include "directory/supervisor/simulated_tier.hpp"

namespace cedarline::directory::simulation {

using Indexes = std::vector<std::uint32_t>;

/// What the operator's commands do to the disks and processes of a tier.
class OperatorCommands {
 public:
  explicit OperatorCommands(SimulatedTier& tier) : tier_(tier) {}

  /// Returns the imported store.
  StoreState import_accounts(const Indexes& indexes);
  StoreState create_backup(std::uint32_t index) const;
  /// Kills the replica first.
  void restore_backup(std::uint32_t index, StoreState backup);
  /// Excludes the replicas that are not running. `reached_count` stands for an interruption.
  void force_recovery(std::uint32_t reached_count = UINT32_MAX);
  /// Adds or removes replicas. Returns false if the change does not end within `timeout`.
  bool resize_tier(std::uint32_t replica_count, Duration timeout);
  /// From or to one replica. Stops every replica, empties the removed ones, and returns the backup.
  StoreState resize_by_restore(std::uint32_t previous_count, std::uint32_t replica_count);

  /// Returns the disk of a directory of another network that has had `generation_count`
  /// generations. Call it before the own tier exists, because a tier sets the log's format.
  static Disk create_foreign_disk(int generation_count);

 private:
  /// Advances with the simulated time, and by at least one for each call.
  std::uint32_t draw_epoch_floor();

  SimulatedTier& tier_;
  std::uint32_t epoch_floor_ = 1;
};

}  // namespace cedarline::directory::simulation
