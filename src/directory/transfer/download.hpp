#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stop_token>

#include "base/time.hpp"
#include "directory/rpc/control.pb.h"

namespace cedarline::directory {

struct DownloadOptions {
  /// 0 means no limit.
  double bytes_per_second = 0;
  /// For how long a failed chunk is requested again before the download fails.
  Duration resume_timeout = 3s;
  /// Of the link, without the transmission of a chunk.
  Duration round_trip_time{};
  std::stop_token stop_token;
  /// A checkpoint must hold every write that was acknowledged before the download started.
  bool is_linearizable = false;
  /// See CheckpointRequest.allows_unconfirmed.
  bool allows_unconfirmed = false;
};

/// Throws rpc::RpcError. Several threads call it at once.
using ChunkReader = std::function<rpc::Chunk(const rpc::ChunkRequest&)>;

/// Several threads call these at once, for different files.
struct FileCallbacks {
  /// Returns how much of the file is in place already, or nothing to skip it.
  std::function<std::optional<std::uint64_t>(const rpc::Manifest::File&)> begin_file =
      [](const rpc::Manifest::File&) { return std::uint64_t{0}; };
  std::function<void(const rpc::Manifest::File&)> finish_file = [](const rpc::Manifest::File&) {};
};

/// The files that are downloaded at once, on a link that has proved fast.
inline constexpr std::size_t download_stream_count = 4;

/// Throws if a name of `manifest` is not that of a file in a directory.
void check_file_names(const rpc::Manifest& manifest);

/// Returns only when every file of `manifest` is skipped or complete in `output_directory`, and
/// throws otherwise. The files are not yet durable. The oldest table files come first, because a
/// later checkpoint is the likeliest to have them too.
void download_files(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                    const std::filesystem::path& output_directory, const DownloadOptions& options,
                    const FileCallbacks& callbacks = {});

}  // namespace cedarline::directory
