#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "base/time.hpp"
#include "directory/rpc/control.pb.h"

namespace cedarline::directory {

struct DownloadOptions {
  /// 0 means no limit.
  double bytes_per_second = 0;
  /// For how long a failed chunk is requested again before the download fails.
  Duration resume_timeout = 3s;
  std::stop_token stop_token;
  /// A checkpoint must hold every write that was acknowledged before the download started.
  bool is_linearizable = false;
  /// See CheckpointRequest.allows_unconfirmed.
  bool allows_unconfirmed = false;
};

/// Throws rpc::RpcError.
using ChunkReader = std::function<rpc::Chunk(const rpc::ChunkRequest&)>;

/// Returns only when every file of `manifest` is complete in `output_directory`, and throws
/// otherwise. The files are not yet durable.
void download_files(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                    const std::filesystem::path& output_directory, const DownloadOptions& options);

}  // namespace cedarline::directory
