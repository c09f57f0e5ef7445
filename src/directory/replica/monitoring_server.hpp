#pragma once

#include "directory/replica/health.hpp"
#include "directory/replica/service_state.hpp"
#include "directory/supervisor/replica_state.hpp"
#include "monitoring/http_server.hpp"

namespace cedarline::directory {

ReplicaHealth assess_health(const ReplicaState& state, const ServiceState& service);

/// Serves /health and Prometheus's /metrics over HTTP.
class MonitoringServer {
 public:
  /// Throws InputError if `address` cannot be bound.
  MonitoringServer(const Address& address, const ReplicaState& state, const ServiceState& service);

 private:
  monitoring::HttpServer server_;
};

}  // namespace cedarline::directory
