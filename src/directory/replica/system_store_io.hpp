#pragma once

#include "directory/replica/front_end_loop.hpp"
#include "directory/replica/service_state.hpp"
#include "directory/supervisor/replica_state.hpp"
#include "directory/supervisor/store_supervisor.hpp"

namespace cedarline::directory {

/// The StoreIo of a replica process: RocksDB, the client service and gRPC.
class SystemStoreIo final : public StoreIo {
 public:
  SystemStoreIo(ReplicaState& state, ServiceState& service) : state_(state), service_(service) {}

  bool has_store() override;
  void serve_from_store(const OpenCallback& report_open,
                        const std::stop_token& stop_token) override;
  void redirect_clients() override;
  void download_store(std::uint32_t source_index, bool archives_store,
                      const std::stop_token& stop_token) override;

 private:
  ReplicaState& state_;
  ServiceState& service_;
  std::optional<RedirectLoop> redirect_loop_;
  /// Of the last checkpoint that a source has offered.
  std::uint64_t checkpoint_size_ = 0;
};

}  // namespace cedarline::directory
