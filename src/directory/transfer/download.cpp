#include "directory/transfer/download.hpp"

#include <fcntl.h>

#include "directory/disk/checksum.hpp"
#include "directory/rpc/channel.hpp"
#include "directory/transfer/export_table.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration retry_interval = 50ms;
/// A link must deliver this much within the timeout of a call.
constexpr std::uint32_t chunk_size_min = 16 << 10;
/// What a chunk may add to the round trip. The status polls share the connection.
constexpr Duration chunk_duration_max = 400ms;
/// The link idles for one round trip between two chunks.
constexpr int round_trips_per_chunk = 4;
constexpr double unlimited_bytes_per_second = 200 << 20;

/// Reads chunks of a size that follows the link's rate.
class ChunkFetcher {
 public:
  ChunkFetcher(const ChunkReader& read_chunk, const DownloadOptions& options)
      : read_chunk_(read_chunk), options_(options) {}

  rpc::Chunk read_valid_chunk(rpc::ChunkRequest request, std::uint64_t remaining_size) {
    const TimePoint deadline = runtime::read_boot_clock() + options_.resume_timeout;
    while (true) {
      request.set_size_max(chunk_size_);
      try {
        const TimePoint start_time = runtime::read_boot_clock();
        rpc::Chunk chunk = read_chunk_(request);
        if (chunk.data().empty() || chunk.data().size() > remaining_size ||
            compute_crc32c(chunk.data()) != chunk.crc32c()) {
          throw rpc::RpcError({grpc::DATA_LOSS, "a chunk has the wrong size or checksum"});
        }
        adapt_size(chunk.data().size(), runtime::read_boot_clock() - start_time);
        return chunk;
      } catch (const rpc::RpcError& error) {
        const bool may_be_too_large = error.get_code() == grpc::DEADLINE_EXCEEDED &&
                                      std::exchange(chunk_size_, chunk_size_min) > chunk_size_min;
        if (error.get_code() == grpc::NOT_FOUND ||
            (!may_be_too_large && runtime::read_boot_clock() >= deadline) ||
            !runtime::sleep_unless_stopped(options_.stop_token, retry_interval)) {
          throw;
        }
      }
    }
  }

 private:
  std::uint32_t compute_size_max() const {
    const double rate =
        options_.bytes_per_second > 0 ? options_.bytes_per_second : unlimited_bytes_per_second;
    return static_cast<std::uint32_t>(std::clamp<double>(
        rate * to_seconds(round_trips_per_chunk * rtt_), chunk_size_max, distant_chunk_size_max));
  }

  void adapt_size(std::size_t received_size, Duration duration) {
    if (chunk_size_ == chunk_size_min) {
      rtt_ = duration;
    }
    if (duration > rtt_ + chunk_duration_max) {
      chunk_size_ = std::max(chunk_size_ / 2, chunk_size_min);
    } else if (received_size == chunk_size_ && duration < rtt_ + chunk_duration_max / 2) {
      chunk_size_ = std::min<std::uint32_t>(2 * chunk_size_, compute_size_max());
    }
  }

  const ChunkReader& read_chunk_;
  const DownloadOptions& options_;
  /// A chunk that times out stays queued on the connection, and delays the smaller retry too.
  std::uint32_t chunk_size_ = chunk_size_min;
  /// The duration of the last chunk of chunk_size_min.
  Duration rtt_{};
};

// Left to the final sync, the write-back of a whole store would stall every log on the same disk.
void append_chunk(const runtime::Descriptor& output, const std::filesystem::path& path,
                  const rpc::Chunk& chunk) {
  if (!runtime::write_fully(output.get(), chunk.data()) ||
      sync_file_range(output.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) !=
          0) {
    runtime::throw_system_error(path.string());
  }
}

}  // namespace

void download_files(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                    const std::filesystem::path& output_directory, const DownloadOptions& options) {
  runtime::create_private_directory(output_directory);
  ChunkFetcher fetcher(read_chunk, options);
  rpc::ChunkRequest request;
  request.set_export_id(manifest.export_id());
  for (const rpc::Manifest::File& file : manifest.files()) {
    if (file.name().find('/') != std::string::npos) {
      throw std::runtime_error("the manifest names a file outside its directory");
    }
    const std::filesystem::path path = output_directory / file.name();
    const runtime::Descriptor output(
        open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!output.is_open()) {
      runtime::throw_system_error(path.string());
    }
    for (request.set_offset(0); request.offset() < file.size();) {
      TimePoint next_time = runtime::read_boot_clock();
      const rpc::Chunk chunk = fetcher.read_valid_chunk(request, file.size() - request.offset());
      append_chunk(output, path, chunk);
      request.set_offset(request.offset() + chunk.data().size());
      if (options.bytes_per_second > 0) {
        next_time +=
            from_seconds(static_cast<double>(chunk.data().size()) / options.bytes_per_second);
      }
      if (!runtime::sleep_unless_stopped(options.stop_token,
                                         next_time - runtime::read_boot_clock())) {
        throw std::runtime_error("the download was stopped");
      }
    }
    request.set_file_index(request.file_index() + 1);
  }
}

}  // namespace cedarline::directory
