// A replica's HTTP endpoint: GET /health returns a ReplicaHealth as JSON, with status 200 if the
// replica is serving and 503 if not.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "base/time.hpp"

namespace cedarline::directory {

struct ReplicaHealth {
  /// It has caught up, its log has a leader, and it answers clients.
  bool is_serving = false;
  bool is_voter = false;
  bool is_leader = false;
  /// What the replica is doing or waiting for, for people to read.
  std::string state;
  std::uint64_t generation = 0;
  std::uint64_t applied_revision = 0;
};

std::string format_health(const ReplicaHealth& health);

/// Blocks for about `timeout` at most. Returns nothing if the replica is down or paused.
std::optional<ReplicaHealth> query_health(const Address& health_address, Duration timeout = 500ms);

}  // namespace cedarline::directory
