#include "directory/transfer/control_client.hpp"

#include "directory/store/rocks_store.hpp"
#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

/// The source first catches up with the log, and flushes its write buffers.
constexpr Duration export_timeout = 16s;

}  // namespace

ChunkReader ControlClient::make_chunk_reader(DownloadOptions& options) {
  const auto channel = create_chunk_channel_();
  const TimePoint start_time = runtime::read_boot_clock();
  const bool is_connected = channel->WaitForConnected(gpr_time_add(
      gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_nanos(default_timeout.count(), GPR_TIMESPAN)));
  const Duration handshake_time =
      is_connected ? runtime::read_boot_clock() - start_time : Duration{};
  // The handshakes take three round trips, as a chunk may.
  options.round_trip_time = handshake_time / 3;
  const Duration timeout = default_timeout + handshake_time;
  return [stub = std::make_shared<Stub>(channel), timeout](const rpc::ChunkRequest& request) {
    return rpc::call_method(*stub, &Stub::ReadChunk, request, timeout,
                            /*waits_for_connection=*/true);
  };
}

void ControlClient::download_export(const rpc::Manifest& manifest,
                                    const std::filesystem::path& output_directory,
                                    const DownloadOptions& options) {
  DownloadOptions link_options = options;
  const ChunkReader read_chunk = make_chunk_reader(link_options);
  download_files(manifest, read_chunk, output_directory, link_options);
}

rpc::Manifest ControlClient::export_checkpoint(const DownloadOptions& options) {
  rpc::CheckpointRequest request;
  request.set_is_linearizable(options.is_linearizable);
  request.set_allows_unconfirmed(options.allows_unconfirmed);
  return call_method(&Stub::ExportCheckpoint, request, export_timeout);
}

void ControlClient::release_export(const rpc::Manifest& manifest) {
  rpc::ReleaseRequest release;
  release.set_export_id(manifest.export_id());
  grpc::ClientContext context;
  rpc::set_timeout(context, default_timeout);
  rpc::Empty response;
  stub_.ReleaseExport(&context, release, &response);
}

rpc::Manifest ControlClient::download_checkpoint(const std::filesystem::path& output_directory,
                                                 const DownloadOptions& options) {
  rpc::Manifest manifest = export_checkpoint(options);
  download_export(manifest, output_directory, options);
  release_export(manifest);

  RocksStore store(output_directory);
  if (!store.verify_contents(options.stop_token) ||
      store.get_position().revision() < manifest.revision()) {
    throw std::runtime_error("the downloaded checkpoint is incomplete");
  }
  return manifest;
}

}  // namespace cedarline::directory
