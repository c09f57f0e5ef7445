#include "audio/device_worker.hpp"

#include <atomic>
#include <future>

#include <gmock/gmock.h>

namespace cedarline::audio {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Captures samples of 1. An unplugged device stays dead until it is opened again.
struct FakeDevice {
  std::atomic<bool> is_plugged = true;
  std::atomic<int> open_count = 0;
  std::atomic<int> handle_count = 0;
};

DeviceWorker::Opener make_opener(const std::shared_ptr<FakeDevice>& device) {
  return [device]() -> DeviceWorker::Transfer {
    ++device->open_count;
    if (!device->is_plugged) {
      throw std::runtime_error("no such device");
    }
    ++device->handle_count;
    const std::shared_ptr<void> handle(nullptr, [device](void*) { --device->handle_count; });
    return [device, handle](PcmFrame& frame) {
      if (!device->is_plugged) {
        throw std::runtime_error("unplugged");
      }
      frame.fill(1);
    };
  };
}

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(audio_frame_interval);
  }
  return true;
}

TEST(DeviceWorker, ReopensAnUnpluggedDeviceAndWarnsOnceForEachChange) {
  const auto device = std::make_shared<FakeDevice>();
  DeviceWorker worker("microphone", make_opener(device));
  const auto is_capturing = [&] { return worker.exchange_frame({}).front() == 1; };
  ASSERT_TRUE(wait_until(is_capturing));
  device->is_plugged = false;
  ASSERT_TRUE(wait_until([&] { return !is_capturing() && device->open_count >= 3; }));
  device->is_plugged = true;
  ASSERT_TRUE(wait_until(is_capturing));
  EXPECT_THAT(worker.take_warnings(), ElementsAre("unplugged", "microphone works again"));
  worker.close_device();
  EXPECT_TRUE(wait_until([&] { return device->handle_count == 0; }));
}

TEST(DeviceWorker, HungDeviceBlocksNeitherFramesNorTheDestructor) {
  std::promise<void> release;
  {
    DeviceWorker worker("speaker", [released = release.get_future().share()] {
      released.wait();
      return [](PcmFrame&) {};
    });
    std::vector<std::string> warnings;
    EXPECT_TRUE(wait_until([&] {
      EXPECT_EQ(worker.exchange_frame({1}), PcmFrame{});
      warnings = worker.take_warnings();
      return !warnings.empty();
    }));
    EXPECT_THAT(warnings, ElementsAre(HasSubstr("speaker has not responded")));
  }
  release.set_value();
}

}  // namespace
}  // namespace cedarline::audio
