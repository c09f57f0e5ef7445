#pragma once

#include "directory/replica/service_state.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Keeps a store that can follow the log, and serves clients from it, on the calling thread.
class StoreSupervisor {
 public:
  StoreSupervisor(ReplicaState& state, ServiceState& service) : state_(state), service_(service) {}

  /// Serves from the store for as long as possible, then replaces it. Throws if a step fails.
  void run_store(const std::stop_token& stop_token);

 private:
  enum class Integrity : std::uint8_t { unknown, verified, corrupt };

  void serve_from_store(const std::stop_token& stop_token);
  void replace_store(const std::stop_token& stop_token);
  void report_no_store();

  ReplicaState& state_;
  ServiceState& service_;
  Integrity integrity_ = Integrity::unknown;
  std::uint32_t download_count_ = 0;
};

}  // namespace cedarline::directory
