#include "protocol/directory/recovery_advice.hpp"

#include <bit>

#include <fmt/format.h>

namespace cedarline::directory {
namespace {

std::vector<std::uint32_t> list_set_bits(std::uint8_t set) {
  std::vector<std::uint32_t> indexes;
  for (; set != 0; set &= set - 1) {
    indexes.push_back(std::countr_zero(set));
  }
  return indexes;
}

}  // namespace

std::string describe_count_change(std::uint32_t replica_count) {
  return fmt::format(
      "Once an added replica has joined, the recovery raises the replica count from {0} to the "
      "number of peer_addresses. To undo "
      "that, run `cedarline remove-replicas --config replica.toml --keep {0}` once each replica "
      "below index {0} serves.",
      replica_count);
}

std::vector<std::uint32_t> RecoveryAdvice::list_missing_replicas() const {
  return list_set_bits(missing_replicas);
}

std::string RecoveryAdvice::describe_cause() const {
  if (is_fenced) {
    return "The running replicas are fenced: their data lacks the history that the operator has "
           "signed. Start the replicas that have it, or finish the `restore`. To keep this data "
           "instead, run `backup` and restore that on every replica.";
  }
  if (missing_replicas == 0) {
    return "Waiting does not help. The replicas conflict, or too many disks are empty or damaged: "
           "`state` in each one's "
           "/health says which, and how to repair it.";
  }
  std::string text = fmt::format(
      "The directory waits for replica {}. Start each one that is down: waiting loses no write. If "
      "a machine is lost for good, see the procedures in docs/replica.md.",
      fmt::join(list_missing_replicas(), " and replica "));
  if (is_lease_ending) {
    text += " New calls fail once the witnesses' leases end, which is within an hour.";
  }
  // Only the operator knows: disks that were rolled back past a completed addition look the same.
  if (std::bit_width(missing_replicas) > replica_count) {
    text += fmt::format(
        " Only if no replica from index {0} on has ever started, cancel their addition: keep the "
        "first {0} of peer_addresses in each replica.toml, and restart the replicas.",
        replica_count);
  }
  return text;
}

std::string RecoveryAdvice::format_command() const {
  if (is_fenced || (missing_replicas != 0 && !is_lease_ending)) {
    return {};
  }
  return fmt::format("cedarline recover --config replica.toml{}{} --accept-data-loss",
                     unreachable_replicas != 0 ? " --without " : "",
                     fmt::join(list_set_bits(unreachable_replicas), " "));
}

std::string RecoveryAdvice::describe_loss_condition() const {
  if (is_fenced) {
    return "Keeping this data loses every change of the signed history.";
  }
  const std::string count_change = std::bit_width(unreachable_replicas) > replica_count
                                       ? " " + describe_count_change(replica_count)
                                       : "";
  if (missing_replicas == 0 || copy_count == 0) {
    return fmt::format("It loses the acknowledged writes that only the {} hold.{}",
                       missing_replicas == 0 ? "faulty or conflicting disks" : "missing replicas",
                       count_change);
  }
  return fmt::format(
      "It loses no acknowledged write unless at least {} of the running replicas also had a disk "
      "wiped, damaged or rolled back.{}",
      copy_count, count_change);
}

}  // namespace cedarline::directory
