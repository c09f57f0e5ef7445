#include "audio/background_file.hpp"

#include <future>

#include <gmock/gmock.h>

namespace cedarline::audio {
namespace {

/// Each write waits for `release`.
struct BlockedSink : Sink {
  BlockedSink(std::shared_future<void> release, std::promise<std::size_t> frame_count)
      : release(std::move(release)), frame_count(std::move(frame_count)) {}
  ~BlockedSink() override { frame_count.set_value(written_count); }

  void write_frame(const PcmFrame& /*frame*/) override {
    release.wait();
    ++written_count;
  }

  std::shared_future<void> release;
  std::promise<std::size_t> frame_count;
  std::size_t written_count = 0;
};

TEST(BackgroundFile, HungRecordingWarnsOnceAndBlocksNeitherAWriteNorTheDestructor) {
  std::promise<void> release;
  std::promise<std::size_t> frame_count;
  std::future<std::size_t> written_count = frame_count.get_future();
  {
    BackgroundFile file("recording", std::make_unique<BlockedSink>(release.get_future().share(),
                                                                   std::move(frame_count)));
    file.start_call();
    int warning_count = 0;
    for (int index = 0; index < 1000; ++index) {
      file.write_frame({});
      warning_count += file.take_warning() ? 1 : 0;
    }
    EXPECT_EQ(warning_count, 1);
  }
  release.set_value();
  EXPECT_EQ(written_count.get(), FileWorker::open_operation_count_max);
}

}  // namespace
}  // namespace cedarline::audio
