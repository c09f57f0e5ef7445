#include "directory/transfer/control_client.hpp"

#include "directory/store/rocks_store.hpp"

namespace cedarline::directory {
namespace {

/// The source first catches up with the log, and flushes its write buffers.
constexpr Duration export_timeout = 16s;

}  // namespace

ChunkReader ControlClient::make_chunk_reader() {
  return
      [this](const rpc::ChunkRequest& request) { return call_method(&Stub::ReadChunk, request); };
}

void ControlClient::download_export(const rpc::Manifest& manifest,
                                    const std::filesystem::path& output_directory,
                                    const DownloadOptions& options) {
  download_files(manifest, make_chunk_reader(), output_directory, options);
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
