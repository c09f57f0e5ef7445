#pragma once

#include <grpcpp/channel.h>

#include "base/address.hpp"
#include "directory/rpc/channel.hpp"
#include "directory/rpc/control.grpc.pb.h"
#include "directory/transfer/download.hpp"

namespace cedarline::directory {

/// A connection to one replica's control service. Calls block, and throw rpc::RpcError.
class ControlClient {
 public:
  using Stub = rpc::ControlV1::Stub;

  static constexpr Duration default_timeout = 3s;

  ControlClient(const Address& address, const rpc::TlsFiles& tls_files, std::uint32_t replica_index)
      : stub_(rpc::create_channel("ipv4:" + to_string(address), tls_files, replica_index)),
        create_chunk_channel_([=] {
          return rpc::create_channel("ipv4:" + to_string(address), tls_files, replica_index,
                                     /*is_exclusive=*/true);
        }) {}

  template <typename Method, typename Request>
  auto call_method(Method method, const Request& request, Duration timeout = default_timeout,
                   bool waits_for_connection = true) {
    return rpc::call_method(stub_, method, request, timeout, waits_for_connection);
  }

  auto open_batch_stream(grpc::ClientContext& context, rpc::Empty& response) {
    return stub_.AppendBatches(&context, &response);
  }

  void download_export(const rpc::Manifest& manifest, const std::filesystem::path& output_directory,
                       const DownloadOptions& options);

  /// The result has a connection of its own, so that no status poll waits behind a chunk.
  /// Sets `options.round_trip_time`.
  ChunkReader make_chunk_reader(DownloadOptions& options);
  rpc::Manifest export_checkpoint(const DownloadOptions& options);
  /// Does not throw: an export also expires.
  void release_export(const rpc::Manifest& manifest);

  /// Downloads a new checkpoint, and verifies it as a store.
  rpc::Manifest download_checkpoint(const std::filesystem::path& output_directory,
                                    const DownloadOptions& options);

 private:
  Stub stub_;
  std::function<std::shared_ptr<grpc::Channel>()> create_chunk_channel_;
};

}  // namespace cedarline::directory
