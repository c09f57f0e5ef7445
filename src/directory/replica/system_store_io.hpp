#pragma once

#include "directory/replica/front_end_loop.hpp"
#include "directory/replica/service_state.hpp"
#include "directory/supervisor/replica_state.hpp"
#include "directory/supervisor/store_supervisor.hpp"
#include "directory/transfer/checkpoint_files.hpp"

namespace cedarline::directory {

/// The StoreIo of a replica process: RocksDB, the client service and gRPC.
class SystemStoreIo final : public StoreIo {
 public:
  SystemStoreIo(ReplicaState& state, ServiceState& service);

  bool has_store() override;
  void serve_from_store(const OpenCallback& report_open,
                        const std::stop_token& stop_token) override;
  void redirect_clients() override;
  DownloadResult download_store(std::uint32_t source_index, bool archives_store,
                                const std::stop_token& stop_token) override;
  std::uint64_t get_downloaded_size() const override { return files_.get_verified_size(); }

 private:
  void end_rebuild_when_caught_up(const std::stop_token& stop_token);
  void prepare_space(std::uint64_t missing_size, bool archives_store);
  DownloadResult download_checkpoint(ControlClient& client, const rpc::Manifest& manifest,
                                     bool archives_store, const std::stop_token& stop_token);

  ReplicaState& state_;
  ServiceState& service_;
  std::optional<RedirectLoop> redirect_loop_;
  CheckpointFiles files_;
  /// What was missing of the last checkpoint, if the disk had no room for that.
  std::uint64_t refused_size_ = 0;
  /// In a row, with a checkpoint but without a failure of the connection.
  int failed_download_count_ = 0;
  /// The store's last service ended without an error, so a download may link its table files.
  bool is_store_intact_ = false;
  /// A checkpoint has passed the scan of all keys, and no store has caught up or failed since.
  bool has_scanned_checkpoint_ = false;
};

}  // namespace cedarline::directory
