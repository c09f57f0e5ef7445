#include "directory/transfer/download.hpp"

#include <fcntl.h>

#include <mutex>
#include <numeric>
#include <thread>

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
/// What a chunk may add to a short round trip. The status polls share the link.
constexpr Duration chunk_duration_max = 400ms;
/// The link idles for one round trip between two chunks.
constexpr int round_trips_per_chunk = 4;
constexpr double unlimited_bytes_per_second = 200 << 20;

/// Reads chunks of a size that follows the link's rate, and paces them. Thread-safe.
class ChunkFetcher {
 public:
  ChunkFetcher(const ChunkReader& read_chunk, const DownloadOptions& options)
      : read_chunk_(read_chunk), options_(options) {}

  rpc::Chunk read_valid_chunk(rpc::ChunkRequest request, std::uint64_t remaining_size,
                              const std::stop_token& stop_token) {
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
        const std::scoped_lock lock(mutex_);
        adapt_size(request.size_max(), chunk.data().size(),
                   runtime::read_boot_clock() - start_time);
        if (options_.bytes_per_second > 0) {
          next_request_time_ =
              std::max(next_request_time_, start_time) +
              from_seconds(static_cast<double>(chunk.data().size()) / options_.bytes_per_second);
        }
        return chunk;
      } catch (const rpc::RpcError& error) {
        const bool has_timed_out = error.get_code() == grpc::DEADLINE_EXCEEDED;
        if (has_timed_out) {
          chunk_size_ = chunk_size_min;
        }
        const bool may_be_too_large = has_timed_out && request.size_max() > chunk_size_min;
        if (error.get_code() == grpc::NOT_FOUND ||
            (!may_be_too_large && runtime::read_boot_clock() >= deadline) ||
            !runtime::sleep_unless_stopped(stop_token, retry_interval)) {
          throw;
        }
      }
    }
  }

  /// Until the rate limit allows the next request.
  Duration get_pacing_delay() const {
    const std::scoped_lock lock(mutex_);
    return next_request_time_ - runtime::read_boot_clock();
  }

  /// On any other link, a second request would only delay the status polls.
  bool is_link_fast() const { return chunk_size_ >= chunk_size_max; }

 private:
  std::uint32_t compute_size_max() const {
    const double rate =
        options_.bytes_per_second > 0 ? options_.bytes_per_second : unlimited_bytes_per_second;
    return static_cast<std::uint32_t>(std::clamp<double>(
        rate * to_seconds(round_trips_per_chunk * rtt_), chunk_size_max, distant_chunk_size_max));
  }

  void adapt_size(std::uint32_t requested_size, std::size_t received_size, Duration duration) {
    // Beside other requests, the duration includes their transmission.
    if (requested_size == chunk_size_min && !has_been_fast_) {
      rtt_ = duration;
    }
    if (requested_size != chunk_size_) {
      return;
    }
    // A sender that has had only small chunks paces each over up to a round trip, whatever its
    // size.
    if (duration > rtt_ + std::max(chunk_duration_max, 2 * options_.round_trip_time)) {
      chunk_size_ = std::max(requested_size / 2, chunk_size_min);
    } else if (received_size == requested_size &&
               duration <
                   rtt_ + std::max(chunk_duration_max / 2, options_.round_trip_time * 5 / 4)) {
      chunk_size_ = std::min<std::uint32_t>(2 * requested_size, compute_size_max());
    }
    has_been_fast_ |= is_link_fast();
  }

  const ChunkReader& read_chunk_;
  const DownloadOptions& options_;
  /// A chunk that times out stays queued on the connection, and delays the smaller retry too.
  std::atomic<std::uint32_t> chunk_size_ = chunk_size_min;

  mutable std::mutex mutex_;
  /// The duration of the last chunk of chunk_size_min.
  Duration rtt_{};
  bool has_been_fast_ = false;
  TimePoint next_request_time_ = runtime::read_boot_clock();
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

/// Each stream takes the next file, so that the link, the disk and the callbacks work at once.
class FileDownloader {
 public:
  FileDownloader(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                 std::filesystem::path output_directory, const DownloadOptions& options,
                 const FileCallbacks& callbacks)
      : manifest_(manifest),
        output_directory_(std::move(output_directory)),
        callbacks_(callbacks),
        fetcher_(read_chunk, options),
        file_indexes_(manifest.files_size()),
        forward_stop_(options.stop_token, [this] { stop_source_.request_stop(); }) {
    std::iota(file_indexes_.begin(), file_indexes_.end(), 0);
    std::ranges::sort(file_indexes_, {}, [&](int index) {
      const std::string_view name = manifest.files(index).name();
      return std::tuple(!name.ends_with(".sst"), name.size(), name);
    });
  }

  void download_files() {
    run_stream(/*is_first_stream=*/true);
    other_streams_.clear();
    if (error_) {
      std::rethrow_exception(error_);
    }
  }

 private:
  void run_stream(bool is_first_stream) try {
    for (std::size_t index = next_index_++; index < file_indexes_.size(); index = next_index_++) {
      download_file(file_indexes_[index], is_first_stream);
    }
  } catch (...) {
    if (!has_failed_.exchange(true)) {
      error_ = std::current_exception();
    }
    stop_source_.request_stop();
  }

  void download_file(int file_index, bool is_first_stream) {
    sleep_or_throw({});
    const rpc::Manifest::File& file = manifest_.files(file_index);
    const std::optional<std::uint64_t> offset = callbacks_.begin_file(file);
    if (!offset) {
      return;
    }
    const std::filesystem::path path = output_directory_ / file.name();
    const runtime::Descriptor output(
        open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | (*offset == 0 ? O_TRUNC : O_APPEND),
             S_IRUSR | S_IWUSR));
    if (!output.is_open()) {
      runtime::throw_system_error(path.string());
    }
    rpc::ChunkRequest request;
    request.set_export_id(manifest_.export_id());
    request.set_file_index(file_index);
    for (request.set_offset(*offset); request.offset() < file.size();) {
      const rpc::Chunk chunk = fetcher_.read_valid_chunk(request, file.size() - request.offset(),
                                                         stop_source_.get_token());
      const TimePoint next_request_time = runtime::read_boot_clock() + fetcher_.get_pacing_delay();
      append_chunk(output, path, chunk);
      request.set_offset(request.offset() + chunk.data().size());
      while (is_first_stream && other_streams_.size() + 1 < download_stream_count &&
             fetcher_.is_link_fast()) {
        other_streams_.emplace_back([this] { run_stream(/*is_first_stream=*/false); });
      }
      sleep_or_throw(next_request_time - runtime::read_boot_clock());
    }
    callbacks_.finish_file(file);
  }

  void sleep_or_throw(Duration duration) const {
    if (!runtime::sleep_unless_stopped(stop_source_.get_token(), duration)) {
      throw std::runtime_error("the download was stopped");
    }
  }

  const rpc::Manifest& manifest_;
  const std::filesystem::path output_directory_;
  const FileCallbacks& callbacks_;
  ChunkFetcher fetcher_;
  std::vector<int> file_indexes_;
  std::atomic<std::size_t> next_index_ = 0;
  std::atomic<bool> has_failed_ = false;
  /// The first failure. It stops the other streams.
  std::exception_ptr error_;
  std::stop_source stop_source_;
  const std::stop_callback<std::function<void()>> forward_stop_;
  std::vector<std::jthread> other_streams_;
};

}  // namespace

void check_file_names(const rpc::Manifest& manifest) {
  for (const rpc::Manifest::File& file : manifest.files()) {
    if (file.name().find('/') != std::string::npos) {
      throw std::runtime_error("the manifest names a file outside its directory");
    }
  }
}

void download_files(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                    const std::filesystem::path& output_directory, const DownloadOptions& options,
                    const FileCallbacks& callbacks) {
  check_file_names(manifest);
  runtime::create_private_directory(output_directory);
  FileDownloader(manifest, read_chunk, output_directory, options, callbacks).download_files();
}

}  // namespace cedarline::directory
