// The file in runtime_dir in which a replica keeps the live rosters. It outlasts `restore` and the
// loss of data_dir, so a new history learns of rosters that are newer than its backup.
#pragma once

#include <filesystem>
#include <optional>
#include <ostream>

#include "directory/core/roster.pb.h"

namespace cedarline::directory {

/// Returns nothing if the file is missing, damaged or of another network.
std::optional<proto::RosterRecord> read_roster_record(
    const std::filesystem::path& runtime_directory, std::uint64_t network_id);
void write_roster_record(const std::filesystem::path& runtime_directory, std::uint64_t network_id,
                         proto::RosterRecord record);

/// What the operator of `restore` or `recover` knows of the witnesses' leases.
enum class WitnessLeases : std::uint8_t {
  /// The store and the replicas' records decide.
  unknown,
  possible,
  none,
};

/// Records `leases` for the history `history_number`.
void record_witness_leases(const std::filesystem::path& runtime_directory, std::uint64_t network_id,
                           std::uint32_t history_number, WitnessLeases leases);
/// Says what the new history will do about password sign-ins. `has_had_rosters` is what the store
/// and the replica's record show.
void describe_history_wait(bool has_had_rosters, WitnessLeases leases, std::ostream& output);

}  // namespace cedarline::directory
