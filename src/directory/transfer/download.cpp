#include "directory/transfer/download.hpp"

#include <fcntl.h>

#include "directory/disk/checksum.hpp"
#include "directory/rpc/channel.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration retry_interval = 50ms;

rpc::Chunk read_valid_chunk(const ChunkReader& read_chunk, const rpc::ChunkRequest& request,
                            std::uint64_t remaining_size, const DownloadOptions& options) {
  const TimePoint deadline = runtime::read_boot_clock() + options.resume_timeout;
  while (true) {
    try {
      rpc::Chunk chunk = read_chunk(request);
      if (chunk.data().empty() || chunk.data().size() > remaining_size ||
          compute_crc32c(chunk.data()) != chunk.crc32c()) {
        throw rpc::RpcError({grpc::DATA_LOSS, "a chunk has the wrong size or checksum"});
      }
      return chunk;
    } catch (const rpc::RpcError& error) {
      if (error.get_code() == grpc::NOT_FOUND || runtime::read_boot_clock() >= deadline ||
          !runtime::sleep_unless_stopped(options.stop_token, retry_interval)) {
        throw;
      }
    }
  }
}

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
      const rpc::Chunk chunk =
          read_valid_chunk(read_chunk, request, file.size() - request.offset(), options);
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
