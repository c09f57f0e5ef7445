#include "directory/protocol/recovery_advice.hpp"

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

std::vector<std::uint32_t> RecoveryAdvice::list_missing_replicas() const {
  return list_set_bits(missing_replicas);
}

std::string RecoveryAdvice::describe_cause() const {
  if (missing_replicas == 0) {
    return "The replicas conflict, or too many disks are empty or damaged: `state` in each one's "
           "/health says which, and how to repair it.";
  }
  return fmt::format("The directory waits for replica {}.",
                     fmt::join(list_missing_replicas(), " and replica "));
}

std::string RecoveryAdvice::format_command() const {
  return fmt::format("cedarline recover --config replica.toml{}{} --accept-data-loss",
                     unreachable_replicas != 0 ? " --without " : "",
                     fmt::join(list_set_bits(unreachable_replicas), " "));
}

std::string RecoveryAdvice::describe_loss_condition() const {
  if (missing_replicas == 0 || copy_count == 0) {
    return fmt::format("It loses the acknowledged writes that only the {} hold.",
                       missing_replicas == 0 ? "faulty or conflicting disks" : "missing replicas");
  }
  return fmt::format(
      "It loses no acknowledged write unless at least {} of the running replicas also had a disk "
      "wiped, damaged or rolled back.",
      copy_count);
}

}  // namespace cedarline::directory
