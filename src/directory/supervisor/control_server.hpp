#pragma once

#include <memory>

#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include "directory/supervisor/replica_state.hpp"
#include "runtime/bounded_listener.hpp"
#include "runtime/loop_thread.hpp"

namespace cedarline::directory {

/// Serves rpc/control.proto on the peer address, to holders of a replica certificate.
class ControlServer {
 public:
  /// Each is called on any thread, and may throw.
  struct Handlers {
    std::function<void(const rpc::ResizeRequest&)> handle_resize;
    std::function<void(bool is_suspended)> handle_suspension;
  };

  /// Throws InputError if the address cannot be bound.
  ControlServer(ReplicaState& state, Handlers handlers);
  ~ControlServer();

 private:
  std::unique_ptr<rpc::ControlV1::Service> service_;
  /// gRPC 1.51's own listener has no limit, and stops for good after one EMFILE.
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::unique_ptr<grpc::Server> server_;
  runtime::EventLoop loop_;
  std::optional<runtime::BoundedListener> listener_;
  std::optional<runtime::LoopThread> thread_;
};

}  // namespace cedarline::directory
