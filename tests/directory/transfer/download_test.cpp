#include "directory/transfer/download.hpp"

#include <condition_variable>
#include <thread>

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "directory/rpc/channel.hpp"
#include "directory/transfer/export_table.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory {
namespace {

class DownloadTest : public testing::Test {
 protected:
  DownloadTest() {
    std::ranges::generate(contents, SeededRandom(1));
    runtime::create_private_directory(source);
    runtime::write_file_atomically(source / "large", contents);
    runtime::write_file_atomically(source / "empty", "");
    manifest = exports.add_export({}, 1, source);
  }

  /// `fault` is applied to the second chunk only.
  void download_with_fault(const std::function<void(rpc::Chunk&)>& fault) {
    const auto read_chunk = [&](const rpc::ChunkRequest& request) {
      rpc::Chunk chunk = exports.read_chunk({}, request);
      if (++request_count == 2) {
        fault(chunk);
      } else {
        received_size += chunk.data().size();
      }
      return chunk;
    };
    download_files(manifest, read_chunk, output, {});
  }

  const test::TemporaryDirectory directory;
  const std::filesystem::path source = directory.get_path() / "source";
  const std::filesystem::path output = directory.get_path() / "output";
  std::string contents = std::string(2 * chunk_size_max + 5, '\0');
  ExportTable exports;
  rpc::Manifest manifest;
  int request_count = 0;
  /// Without the chunk that has the fault.
  std::size_t received_size = 0;
};

TEST_F(DownloadTest, ResumesAfterALostConnection) {
  download_with_fault([](rpc::Chunk&) { throw rpc::RpcError({grpc::UNAVAILABLE, "reset"}); });
  EXPECT_TRUE(runtime::read_file(output / "large") == contents);
  EXPECT_EQ(runtime::read_file(output / "empty"), "");
  EXPECT_EQ(received_size, contents.size());
}

TEST_F(DownloadTest, RequestsACorruptChunkAgain) {
  download_with_fault([](rpc::Chunk& chunk) { chunk.mutable_data()->front() ^= 1; });
  EXPECT_TRUE(runtime::read_file(output / "large") == contents);
}

TEST_F(DownloadTest, FinishesOnALinkThatIsTooSlowForTheLargestChunk) {
  const auto read_chunk = [&](const rpc::ChunkRequest& request) {
    rpc::Chunk chunk = exports.read_chunk({}, request);
    if (chunk.data().size() > chunk_size_max / 8) {
      throw rpc::RpcError({grpc::DEADLINE_EXCEEDED, "the call timed out"});
    }
    return chunk;
  };
  // A call that times out takes the whole resume_timeout.
  download_files(manifest, read_chunk, output, {.resume_timeout = 0s});
  EXPECT_TRUE(runtime::read_file(output / "large") == contents);
}

TEST_F(DownloadTest, FirstChunkDoesNotBlockASlowConnection) {
  // A chunk that has timed out stays queued, so the later calls time out behind it.
  bool is_blocked = false;
  const auto read_chunk = [&](const rpc::ChunkRequest& request) {
    rpc::Chunk chunk = exports.read_chunk({}, request);
    is_blocked |= ++request_count == 1 && chunk.data().size() > chunk_size_max / 32;
    if (is_blocked) {
      throw rpc::RpcError({grpc::DEADLINE_EXCEEDED, "the call timed out"});
    }
    return chunk;
  };
  download_files(manifest, read_chunk, output, {.resume_timeout = 0s});
  EXPECT_TRUE(runtime::read_file(output / "large") == contents);
}

TEST_F(DownloadTest, ChunksGrowWithTheRoundTrip) {
  contents.resize(16 * chunk_size_max);
  runtime::write_file_atomically(source / "large", contents);
  manifest = exports.add_export({}, 2, source);
  std::size_t largest_size = 0;
  const auto read_chunk = [&](const rpc::ChunkRequest& request) {
    std::this_thread::sleep_for(20ms);
    rpc::Chunk chunk = exports.read_chunk({}, request);
    largest_size = std::max(largest_size, chunk.data().size());
    return chunk;
  };
  download_files(manifest, read_chunk, output, {});
  EXPECT_TRUE(runtime::read_file(output / "large") == contents);
  EXPECT_GT(largest_size, chunk_size_max);
}

TEST_F(DownloadTest, ChunksGrowIfTheSenderPacesEachOverARoundTrip) {
  constexpr Duration rtt = 450ms;
  contents.resize(7 * chunk_size_max / 64 + 1);
  runtime::write_file_atomically(source / "large", contents);
  manifest = exports.add_export({}, 2, source);
  std::vector<std::size_t> sizes;
  const auto read_chunk = [&](const rpc::ChunkRequest& request) {
    std::this_thread::sleep_for(sizes.empty() ? rtt : rtt + rtt / 2);
    sizes.push_back(request.size_max());
    return exports.read_chunk({}, request);
  };
  download_files(manifest, read_chunk, output, {.round_trip_time = rtt});
  EXPECT_EQ(sizes.at(2), 4 * sizes.at(0));
}

TEST_F(DownloadTest, SeveralChunksAreInFlightOnAFastLink) {
  for (std::size_t index = 0; index < download_stream_count; ++index) {
    runtime::write_file_atomically(source / std::to_string(index), contents);
  }
  manifest = exports.add_export({}, 2, source);
  std::mutex mutex;
  std::condition_variable condition;
  std::size_t in_flight_count = 0;
  bool has_full_pipeline = false;
  const auto read_chunk = [&](const rpc::ChunkRequest& request) {
    std::unique_lock lock(mutex);
    has_full_pipeline |= ++in_flight_count == download_stream_count;
    condition.notify_all();
    if (request.size_max() >= chunk_size_max) {
      condition.wait_for(lock, 2s, [&] { return has_full_pipeline; });
    }
    --in_flight_count;
    return exports.read_chunk({}, request);
  };
  download_files(manifest, read_chunk, output, {});
  EXPECT_TRUE(has_full_pipeline);
  for (std::size_t index = 0; index < download_stream_count; ++index) {
    EXPECT_TRUE(runtime::read_file(output / std::to_string(index)) == contents);
  }
}

TEST_F(DownloadTest, StreamsShareTheRateLimit) {
  for (std::size_t index = 0; index < 2 * download_stream_count; ++index) {
    runtime::write_file_atomically(source / std::to_string(index), contents);
  }
  manifest = exports.add_export({}, 2, source);
  const auto start_time = std::chrono::steady_clock::now();
  download_files(manifest, [&](const auto& request) { return exports.read_chunk({}, request); },
                 output, {.bytes_per_second = 40 * static_cast<double>(contents.size())});
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 2 * download_stream_count * 25ms);
}

TEST_F(DownloadTest, FailsWhenTheExportExpires) {
  const auto expire_export = [&](rpc::Chunk&) {
    exports.remove_idle_exports(TimePoint(export_idle_timeout + 1s));
  };
  EXPECT_THROW(download_with_fault(expire_export), rpc::RpcError);
  EXPECT_FALSE(std::filesystem::exists(source));
}

TEST_F(DownloadTest, WritesOnlyInsideTheOutputDirectory) {
  manifest.mutable_files(0)->set_name("../outside");
  EXPECT_THROW(download_with_fault([](rpc::Chunk&) {}), std::runtime_error);
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "outside"));
}

}  // namespace
}  // namespace cedarline::directory
