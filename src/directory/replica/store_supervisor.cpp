#include "directory/replica/store_supervisor.hpp"

#include <absl/cleanup/cleanup.h>

#include "directory/replica/client_service.hpp"
#include "directory/supervisor/event_log.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {

namespace fs = std::filesystem;

void StoreSupervisor::run_store(const std::stop_token& stop_token) {
  const absl::Cleanup withdraw_store = [&] { report_no_store(); };
  if (integrity_ != Integrity::corrupt && fs::exists(state_.data_directory.get_store_path())) {
    try {
      serve_from_store(stop_token);
    } catch (const CorruptStoreError& error) {
      log_failure("store_corrupt", error.what());
      integrity_ = Integrity::corrupt;
    }
  }
  report_no_store();
  if (!stop_token.stop_requested()) {
    replace_store(stop_token);
  }
}

void StoreSupervisor::serve_from_store(const std::stop_token& stop_token) {
  const ReplicaConfig config = service_.config.load();
  const auto store =
      std::make_shared<RocksStore>(state_.data_directory.get_store_path(),
                                   std::size_t{config.cache_mib} << 20, config.thread_count);
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  status.set_is_verified(std::exchange(integrity_, Integrity::unknown) == Integrity::verified);
  *status.mutable_position() = store->sync_position();
  state_.store.store(store);
  state_.store_status.store(status);
  log_event("store_opened", {{"revision", status.position().revision()}});
  serve_clients(state_, service_, *store, stop_token);
}

void StoreSupervisor::replace_store(const std::stop_token& stop_token) {
  const std::vector<std::uint32_t> sources = recovery::list_checkpoint_sources(state_.get_view());
  if (sources.empty()) {
    return;
  }
  // Replicas that recover together start from different sources, and move on after a failure.
  const std::uint32_t source_index =
      sources[(state_.options.replica_index + download_count_++) % sources.size()];
  state_.store_status.modify([](auto& status) { status.set_is_downloading(true); });
  log_event("transfer_started", {{"source_replica", source_index}});

  const DataDirectory& data_directory = state_.data_directory;
  const fs::path download_path = data_directory.reset_scratch_path("store");
  const absl::Cleanup remove_download = [&] {
    std::error_code ignored;
    fs::remove_all(download_path, ignored);
  };
  const auto prepare_space = [&](std::uint64_t size) {
    if (data_directory.get_free_space() < size + free_space_min) {
      fs::remove_all(data_directory.get_store_path());
    }
  };
  state_.get_peer(source_index)
      .get_client()
      ->download_checkpoint(
          download_path,
          {.bytes_per_second = service_.config.load().get_transfer_bytes_per_second(),
           .stop_token = stop_token},
          prepare_space);
  install_directory(download_path, data_directory.get_store_path());
  integrity_ = Integrity::verified;
  log_event("transfer_finished");
}

void StoreSupervisor::report_no_store() {
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  // The log must outlast the gap between installing a checkpoint and opening it.
  status.set_is_downloading(integrity_ == Integrity::verified);
  state_.store_status.store(status);
}

}  // namespace cedarline::directory
