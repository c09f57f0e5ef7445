#include "directory/replica/system_store_io.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/backoff.hpp"
#include "directory/recovery/trimming.hpp"
#include "directory/replica/client_service.hpp"
#include "directory/supervisor/event_log.hpp"
#include "migration/directory/store_files.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {

namespace fs = std::filesystem;

constexpr Duration catch_up_poll_interval = 100ms;
/// After a download that failed here. Each checkpoint makes its source flush, and soon compact.
constexpr Backoff export_backoff{500ms, 30s};

SystemStoreIo::SystemStoreIo(ReplicaState& state, ServiceState& service)
    : state_(state), service_(service), files_(state.data_directory.get_scratch_path("store")) {}

bool SystemStoreIo::has_store() try {
  return find_installed_directory(state_.data_directory.get_store_path());
} catch (const fs::filesystem_error& error) {
  throw StoreMediaError(error.what());
}

void SystemStoreIo::serve_from_store(const OpenCallback& report_open,
                                     const std::stop_token& stop_token) {
  is_store_intact_ = false;
  const absl::Cleanup forget_scan = [this] { has_scanned_checkpoint_ &= is_store_intact_; };
  const ReplicaConfig config = service_.config.load();
  const std::shared_ptr<RocksStore> store =
      migration::open_store(state_.data_directory.get_store_path(),
                            std::size_t{config.cache_mib} << 20, config.thread_count);
  state_.store.store(store);
  report_open(store->sync_position());
  redirect_loop_.reset();
  const std::jthread watcher(std::bind_front(&SystemStoreIo::end_rebuild_when_caught_up, this));
  serve_clients(state_, service_, *store, stop_token);
  is_store_intact_ = true;
}

// A store that is too old for the log is opened between two downloads too.
void SystemStoreIo::end_rebuild_when_caught_up(const std::stop_token& stop_token) {
  while (state_.sleep_unless_stopped(stop_token, catch_up_poll_interval)) {
    if (state_.store_status.load().is_caught_up()) {
      files_.discard_files();
      has_scanned_checkpoint_ = false;
      return;
    }
  }
}

void SystemStoreIo::redirect_clients() {
  if (!redirect_loop_) {
    redirect_loop_.emplace(state_, service_);
  }
}

DownloadResult SystemStoreIo::download_store(std::uint32_t source_index, bool archives_store,
                                             const std::stop_token& stop_token) try {
  if (archives_store) {
    prepare_space(refused_size_, true);  // Or each attempt would cost the source a checkpoint.
  }
  // A disk that cannot do this costs the source nothing, and its repair is noticed at once.
  runtime::create_private_directory(files_.get_directory());
  if (failed_download_count_ > 0) {
    state_.sleep_unless_stopped(stop_token, export_backoff.get_limit(failed_download_count_ - 1));
  }
  const auto client = state_.get_peer(source_index).get_client();
  const rpc::Manifest manifest = client->export_checkpoint({});
  try {
    const DownloadResult result =
        download_checkpoint(*client, manifest, archives_store, stop_token);
    failed_download_count_ = 0;
    return result;
  } catch (const rpc::RpcError&) {
    throw;
  } catch (...) {
    ++failed_download_count_;
    client->release_export(manifest);
    throw;
  }
} catch (const rpc::RpcError&) {
  if (state_.data_directory.is_full()) {
    files_.discard_files();
  }
  throw;
} catch (...) {
  // After a failed write or verification, nothing on this disk is trusted.
  files_.discard_files();
  is_store_intact_ = false;
  has_scanned_checkpoint_ = false;
  throw;
}

void SystemStoreIo::prepare_space(std::uint64_t missing_size, bool archives_store) {
  refused_size_ = 0;
  if (state_.data_directory.get_free_space() >= missing_size + free_space_min) {
    return;
  }
  if (archives_store) {
    refused_size_ = missing_size;
    throw std::runtime_error(
        "data_dir has no room for a checkpoint beside the abandoned store: free space, or stop "
        "the replica and move store/ away");
  }
  fs::remove_all(state_.data_directory.get_store_path());
}

DownloadResult SystemStoreIo::download_checkpoint(ControlClient& client,
                                                  const rpc::Manifest& manifest,
                                                  bool archives_store,
                                                  const std::stop_token& stop_token) {
  const DataDirectory& data_directory = state_.data_directory;
  DownloadOptions options{
      .bytes_per_second = service_.config.load().get_transfer_bytes_per_second(),
      .stop_token = stop_token};
  state_.store_status.modify(
      [&](auto& status) { status.set_download_revision(manifest.revision()); });
  // A store that is archived shares no file with its replacement.
  const std::uint64_t missing_size = files_.prepare_files(
      manifest, is_store_intact_ && !archives_store ? data_directory.get_store_path() : fs::path());
  log_event("checkpoint_offered",
            {{"revision", manifest.revision()}, {"missing_size", missing_size}});
  prepare_space(missing_size, archives_store);
  const auto is_outdated = [&] {
    return recovery::is_trimmed_past(state_.get_view(), manifest.revision());
  };
  const ChunkReader read_chunk = client.make_chunk_reader(options);
  const bool is_complete = files_.fetch_files(manifest, read_chunk, options, is_outdated);
  client.release_export(manifest);
  if (!is_complete || is_outdated()) {
    return DownloadResult::outdated;
  }
  // The scan takes time in proportion to the whole store, so a repeated one could lose to the log
  // for good. It then follows the open, as after a restart.
  const bool defers_scan = has_scanned_checkpoint_;
  {
    RocksStore store(files_.get_directory());
    if ((!defers_scan && !store.verify_contents(stop_token)) ||
        store.get_position().revision() < manifest.revision()) {
      throw std::runtime_error("the downloaded checkpoint is incomplete");
    }
    has_scanned_checkpoint_ = true;
    if (is_outdated()) {
      return DownloadResult::outdated;
    }
    store.mark_as_copy();
  }
  if (archives_store) {
    data_directory.archive_store();
  }
  install_directory(files_.get_directory(), data_directory.get_store_path());
  return defers_scan ? DownloadResult::installed_before_scan : DownloadResult::installed;
}

}  // namespace cedarline::directory
