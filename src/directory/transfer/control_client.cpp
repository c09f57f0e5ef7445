#include "directory/transfer/control_client.hpp"

#include "directory/store/rocks_store.hpp"

namespace cedarline::directory {
namespace {

/// The source first catches up with the log, and flushes its write buffers.
constexpr Duration export_timeout = 16s;

}  // namespace

void ControlClient::download_export(const rpc::Manifest& manifest,
                                    const std::filesystem::path& output_directory,
                                    const DownloadOptions& options) {
  download_files(
      manifest,
      [&](const rpc::ChunkRequest& request) { return call_method(&Stub::ReadChunk, request); },
      output_directory, options);
}

rpc::Manifest ControlClient::download_checkpoint(
    const std::filesystem::path& output_directory, const DownloadOptions& options,
    const std::function<void(std::uint64_t size)>& prepare_space) {
  rpc::CheckpointRequest request;
  request.set_is_linearizable(options.is_linearizable);
  request.set_allows_unconfirmed(options.allows_unconfirmed);
  rpc::Manifest manifest = call_method(&Stub::ExportCheckpoint, request, export_timeout);
  if (prepare_space) {
    std::uint64_t total_size = 0;
    for (const rpc::Manifest::File& file : manifest.files()) {
      total_size += file.size();
    }
    prepare_space(total_size);
  }
  download_export(manifest, output_directory, options);

  // A failed release does no harm: the export expires.
  rpc::ReleaseRequest release;
  release.set_export_id(manifest.export_id());
  grpc::ClientContext context;
  rpc::set_timeout(context, default_timeout);
  rpc::Empty response;
  stub_.ReleaseExport(&context, release, &response);

  RocksStore store(output_directory);
  if (!store.verify_contents(options.stop_token) ||
      store.get_position().revision() < manifest.revision()) {
    throw std::runtime_error("the downloaded checkpoint is incomplete");
  }
  return manifest;
}

}  // namespace cedarline::directory
