#pragma once

#include <memory>

#include <grpcpp/server.h>

#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Serves rpc/control.proto on the peer address, to holders of a replica certificate.
class ControlServer {
 public:
  /// Called on any thread. It may throw.
  using ResizeHandler = std::function<void(const rpc::ResizeRequest&)>;

  /// Throws InputError if the address cannot be bound.
  ControlServer(ReplicaState& state, ResizeHandler handle_resize);
  ~ControlServer();

 private:
  std::unique_ptr<rpc::ControlV1::Service> service_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace cedarline::directory
