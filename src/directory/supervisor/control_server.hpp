#pragma once

#include <memory>

#include <grpcpp/server.h>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Serves rpc/control.proto on the peer address, to holders of a replica certificate.
class ControlServer {
 public:
  /// Throws InputError if the address cannot be bound.
  explicit ControlServer(ReplicaState& state);
  ~ControlServer();

 private:
  std::unique_ptr<rpc::ControlV1::Service> service_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace cedarline::directory
