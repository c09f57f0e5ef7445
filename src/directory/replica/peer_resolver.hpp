#pragma once

#include <netinet/in.h>

#include "directory/replica/replica_config.hpp"
#include "directory/supervisor/replica_state.hpp"
#include "runtime/host_resolver.hpp"

namespace cedarline::directory {

/// Returns Address(), which is not dialled, for each one that is not resolved.
std::vector<Address> list_dialled_addresses(std::span<const config::NamedAddress> addresses);

/// Gives a replica the addresses of the others. One whose name does not resolve is unreachable.
class PeerResolver {
 public:
  PeerResolver(runtime::EventLoop& loop, ReplicaState& state)
      : state_(state), resolver_(loop, AF_INET, [] {}) {}

  /// Any thread may call it.
  void set_addresses(std::vector<config::NamedAddress> addresses);

  /// Call it periodically on the loop.
  void resolve_addresses();

 private:
  /// Moves a host on to its next address once the present one has been silent for long enough.
  void rotate_addresses(TimePoint now, const std::string& host, bool is_silent);
  void apply_addresses();

  ReplicaState& state_;
  runtime::HostResolver resolver_;
  std::mutex mutex_;
  std::vector<config::NamedAddress> addresses_;
  /// By host: when its replica last answered, or its address was last replaced.
  std::map<std::string, TimePoint> silence_start_times_;
  /// Unresolved names are logged at this time.
  TimePoint report_time_;
};

}  // namespace cedarline::directory
