#pragma once

#include <memory>
#include <optional>

#include "directory/core/history_fence.hpp"
#include "directory/core/keys.hpp"
#include "directory/core/statistics.hpp"
#include "directory/core/suspension.hpp"
#include "directory/core/telemetry_collector.hpp"
#include "directory/replica/replica_config.hpp"
#include "directory/replica/retired_key_filter.hpp"
#include "directory/supervisor/guarded.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::directory {

struct ServiceReport {
  ReplicaStatus status;
  DirectoryStatistics statistics;
  TelemetryTotals telemetry;
  SuspensionState suspension;
};

struct SuspensionRequest {
  bool is_suspended = false;
  std::uint64_t id = 0;
};

/// What the client service shares with the rest of the replica.
struct ServiceState {
  /// A reload replaces the pointer.
  Guarded<std::shared_ptr<const DirectoryKeys>> keys;
  Guarded<ReplicaConfig> config;
  Guarded<ServiceReport> report;
  /// Set before the client service starts.
  IdentityVerifier verify_identity_token;
  /// The client service proposes it until the report shows its id.
  Guarded<std::optional<SuspensionRequest>> suspension_request;
  const std::shared_ptr<HistoryFence> history_fence =
      std::make_shared<HistoryFence>(crypto::get_sodium_suite());
  /// Only the client service uses it. It outlasts that service's restarts.
  ReportedKeys reported_keys;
};

}  // namespace cedarline::directory
