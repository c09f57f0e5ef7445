#pragma once

#include <memory>
#include <thread>

#include "directory/replica/health.hpp"
#include "directory/replica/service_state.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace httplib {
class Server;
}

namespace cedarline::directory {

ReplicaHealth assess_health(const ReplicaState& state, const ServiceState& service);

/// Serves /health and Prometheus's /metrics over HTTP.
class MonitoringServer {
 public:
  /// Throws InputError if `address` cannot be bound.
  MonitoringServer(const Address& address, const ReplicaState& state, const ServiceState& service);
  ~MonitoringServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace cedarline::directory
