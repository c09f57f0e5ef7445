// What an operator is told while the directory cannot recover by itself.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace cedarline::directory {

/// What `recover` does to a `replica_count` below the number of peer addresses, and how to undo it.
std::string describe_count_change(std::uint32_t replica_count);

/// A set has bit I for replica I.
struct RecoveryAdvice {
  /// The result of recovery::find_previous_replica_count.
  std::uint8_t replica_count = 0;
  /// The set whose return would end the wait. Empty if the offers allow no plan.
  std::uint8_t missing_replicas = 0;
  /// The set that `cedarline recover` has to exclude.
  std::uint8_t unreachable_replicas = 0;
  /// On how many running replicas each acknowledged write was provably stored.
  std::uint8_t copy_count = 0;
  /// The replicas have a quorum, but their log lacks the signed history.
  bool is_fenced = false;
  /// Not sent. The reader sets it from WitnessStatus::is_lease_ending.
  bool is_lease_ending = false;

  std::vector<std::uint32_t> list_missing_replicas() const;
  std::string describe_cause() const;
  /// It is empty while replicas are missing, unless is_lease_ending. They may only be rebooting,
  /// and their return ends the wait without the loss that `recover` risks. It is also empty with
  /// is_fenced.
  std::string format_command() const;
  std::string describe_loss_condition() const;

  bool operator==(const RecoveryAdvice&) const = default;
};

}  // namespace cedarline::directory
