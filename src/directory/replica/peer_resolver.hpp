#pragma once

#include <netinet/in.h>

#include "directory/replica/replica_config.hpp"
#include "directory/supervisor/peer_forwarder.hpp"
#include "runtime/host_resolver.hpp"

namespace cedarline::directory {

/// Returns Address(), which is not dialled, for each one that is not resolved.
std::vector<Address> list_dialled_addresses(std::span<const config::NamedAddress> addresses);

/// Gives a replica the addresses of the others. One whose name does not resolve is unreachable.
class PeerResolver {
 public:
  PeerResolver(runtime::EventLoop& loop, ReplicaState& state, PeerForwarder& forwarder)
      : state_(state), forwarder_(forwarder), resolver_(loop, AF_INET, [] {}) {}

  /// Any thread may call it.
  void set_addresses(std::vector<config::NamedAddress> addresses);

  /// Call it periodically on the loop.
  void resolve_addresses();

 private:
  void apply_addresses();

  ReplicaState& state_;
  PeerForwarder& forwarder_;
  runtime::HostResolver resolver_;
  std::mutex mutex_;
  std::vector<config::NamedAddress> addresses_;
  /// Unresolved names are logged at this time.
  TimePoint report_time_;
};

}  // namespace cedarline::directory
