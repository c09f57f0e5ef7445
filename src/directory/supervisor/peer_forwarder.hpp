#pragma once

#include <memory>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Carries the local etcd member's connections to and from the other replicas. etcd is the TLS
/// client of those that it opens, and this class the TLS server of the others, because etcd 3.5
/// serves no TLS on a Unix socket. It refuses connections to a replica that does not answer, for
/// which a starting member would otherwise wait 10 s.
class PeerForwarder {
 public:
  explicit PeerForwarder(ReplicaState& state);
  ~PeerForwarder();

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace cedarline::directory
