#pragma once

#include "directory/core/keys.hpp"
#include "directory/core/statistics.hpp"
#include "directory/protocol/status.hpp"
#include "directory/replica/replica_config.hpp"
#include "directory/supervisor/guarded.hpp"

namespace cedarline::directory {

struct ServiceReport {
  ReplicaStatus status;
  DirectoryStatistics statistics;
};

/// What the thread that runs the Directory shares with the others.
struct ServiceState {
  const DirectoryKeys keys;
  Guarded<ReplicaConfig> config;
  Guarded<ServiceReport> report;
};

}  // namespace cedarline::directory
