#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/policy.hpp"
#include "base/time.hpp"
#include "directory/core/history_fence.hpp"
#include "directory/core/host_services.hpp"
#include "directory/core/keys.hpp"
#include "directory/core/roster.pb.h"

namespace cedarline::directory {

inline constexpr auto default_batch_interval = 15ms;

struct DirectoryConfig {
  /// Outlives the directory, and may change between inputs.
  const Policy& policy;
  std::uint32_t replica_index = 0;
  std::uint32_t replica_count = 1;
  DirectoryKeys keys;
  /// Caps the sign-ins per second of the whole tier. With 0, only measured capacity does.
  double sign_in_capacity = 0;
  /// The shortest time between two log entries of one replica. A longer one adds latency under
  /// load and spreads the log's cost per entry over more commands.
  Duration batch_interval = default_batch_interval;
  std::uint32_t front_end_count = 1;
  /// In bytes. With 0, every list is read from the store.
  std::size_t contact_table_size_max = 0;
  /// Equal in two processes only if their TimePoints have the same origin.
  std::uint64_t boot_clock_id = 0;
  /// Outlasts the restarts of a replica's DirectoryCore. If null, no history is ever verified.
  std::shared_ptr<HistoryFence> history_fence;
  HostServices host;
  /// The last that RosterService::take_record has returned on this machine.
  std::optional<proto::RosterRecord> roster_record;
};

}  // namespace cedarline::directory
