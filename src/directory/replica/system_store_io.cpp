#include "directory/replica/system_store_io.hpp"

#include <absl/cleanup/cleanup.h>

#include "directory/replica/client_service.hpp"
#include "migration/directory/store_files.hpp"

namespace cedarline::directory {

namespace fs = std::filesystem;

bool SystemStoreIo::has_store() try {
  return find_installed_directory(state_.data_directory.get_store_path());
} catch (const fs::filesystem_error& error) {
  throw StoreMediaError(error.what());
}

void SystemStoreIo::serve_from_store(const OpenCallback& report_open,
                                     const std::stop_token& stop_token) {
  const ReplicaConfig config = service_.config.load();
  const std::shared_ptr<RocksStore> store =
      migration::open_store(state_.data_directory.get_store_path(),
                            std::size_t{config.cache_mib} << 20, config.thread_count);
  state_.store.store(store);
  report_open(store->sync_position());
  redirect_loop_.reset();
  serve_clients(state_, service_, *store, stop_token);
}

void SystemStoreIo::redirect_clients() {
  if (!redirect_loop_) {
    redirect_loop_.emplace(state_, service_);
  }
}

void SystemStoreIo::download_store(std::uint32_t source_index, bool archives_store,
                                   const std::stop_token& stop_token) {
  const DataDirectory& data_directory = state_.data_directory;
  const fs::path download_path = data_directory.reset_scratch_path("store");
  const absl::Cleanup remove_download = [&] {
    std::error_code ignored;
    fs::remove_all(download_path, ignored);
  };
  const auto prepare_space = [&](std::uint64_t size) {
    checkpoint_size_ = size;
    if (data_directory.get_free_space() >= size + free_space_min) {
      return;
    }
    if (archives_store) {
      throw std::runtime_error(
          "data_dir has no room for a checkpoint beside the abandoned store: free space, or "
          "stop "
          "the replica and move store/ away");
    }
    fs::remove_all(data_directory.get_store_path());
  };
  if (archives_store) {
    prepare_space(checkpoint_size_);  // Or each attempt would cost the source a checkpoint.
  }
  state_.get_peer(source_index)
      .get_client()
      ->download_checkpoint(
          download_path,
          {.bytes_per_second = service_.config.load().get_transfer_bytes_per_second(),
           .stop_token = stop_token},
          prepare_space);
  RocksStore(download_path).mark_as_copy();
  if (archives_store) {
    data_directory.archive_store();
  }
  install_directory(download_path, data_directory.get_store_path());
}

}  // namespace cedarline::directory
