// What a new history does about the rosters of earlier ones (models/witnesses/handovers.pml).
#pragma once

#include "directory/core/roster_monitor.hpp"

namespace cedarline::directory {

/// Returns whether the members' acknowledgements show that the roster, of an earlier history, has
/// had no successor.
bool has_proof_of_last_roster(const RosterMonitor& monitor);

/// Returns the command that the members' acknowledgements of the retirement allow, if any. The
/// roster of `monitor` is of an earlier history.
std::optional<proto::RosterCommand> find_handover_command(TimePoint now,
                                                          const ReplicatedState& state,
                                                          const RosterMonitor& monitor);

/// Returns the live rosters, for a replica to keep outside its store, or nothing while they are not
/// all of this history.
std::optional<proto::RosterRecord> build_roster_record(const RosterTable& table);

/// Tells the log what a replica's RosterRecord knows and a restored store lacks.
class RecordAdoption {
 public:
  /// A record of the table's own history has no effect.
  RecordAdoption(const RosterTable& table, std::optional<proto::RosterRecord> record);

  /// Returns whether the network has had rosters, or extended leases, but the table does not know
  /// that yet.
  bool is_history_wait_missing() const;
  /// Returns what is still to be proposed.
  std::vector<proto::RosterCommand> list_commands();

 private:
  const RosterTable& table_;
  bool has_earlier_record_ = false;
  bool has_only_provisional_rosters_ = false;
  bool are_leases_over_ = false;
  std::vector<proto::RosterAdoption> adoptions_;
};

}  // namespace cedarline::directory
