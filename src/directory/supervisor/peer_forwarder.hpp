#pragma once

#include <memory>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Carries the local etcd member's connections, which stay encrypted end to end, to and from the
/// other replicas. It refuses connections to a replica that does not answer, for which a starting
/// member would otherwise wait 10 s.
class PeerForwarder {
 public:
  explicit PeerForwarder(ReplicaState& state);
  ~PeerForwarder();

  /// Closes the connections to addresses that are no longer configured.
  void close_outdated_connections();

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace cedarline::directory
