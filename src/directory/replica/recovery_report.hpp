#pragma once

#include "directory/protocol/recovery_advice.hpp"
#include "directory/recovery/blocked_formation.hpp"

namespace cedarline::directory {

/// Returns nothing while the replicas serve, or recover by themselves.
inline std::optional<RecoveryAdvice> find_recovery_advice(const recovery::ClusterView& view) {
  const auto blocked = recovery::find_blocked_formation(view);
  if (!blocked) {
    return std::nullopt;
  }
  return RecoveryAdvice{
      .replica_count = static_cast<std::uint8_t>(view.get_replica_count()),
      .missing_replicas = static_cast<std::uint8_t>(blocked->missing.to_ulong()),
      .unreachable_replicas = static_cast<std::uint8_t>(blocked->unreachable.to_ulong())};
}

}  // namespace cedarline::directory
