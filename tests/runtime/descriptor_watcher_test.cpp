#include "runtime/descriptor_watcher.hpp"

#include <sys/socket.h>

#include <array>

#include <gtest/gtest.h>

#include "runtime/descriptor.hpp"

namespace cedarline::runtime {
namespace {

class DescriptorWatcherTest : public ::testing::Test {
 protected:
  DescriptorWatcherTest() {
    std::array<int, 2> numbers{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, numbers.data()), 0);
    ends_ = {Descriptor(numbers[0]), Descriptor(numbers[1])};
  }

  void make_readable(std::size_t index) { EXPECT_EQ(write(ends_[1 - index].get(), "x", 1), 1); }

  EventLoop loop_;
  std::array<Descriptor, 2> ends_;
};

TEST_F(DescriptorWatcherTest, CallsEachCallbackOncePerWait) {
  DescriptorWatcher watcher(loop_, ends_[0].get());
  make_readable(0);
  int callback_count = 0;
  const auto count_callback = [&] {
    ++callback_count;
    loop_.stop();
  };
  for (const int expected_count : {2, 4}) {
    watcher.wait_until_readable(count_callback);
    watcher.wait_until_writable(count_callback);
    loop_.run();
    loop_.run();
    loop_.run_for(10ms);
    EXPECT_EQ(callback_count, expected_count);
  }
}

TEST_F(DescriptorWatcherTest, CallbackMayDestroyAnotherReadyWatcher) {
  std::array<std::unique_ptr<DescriptorWatcher>, 2> watchers;
  int callback_count = 0;
  for (std::size_t index = 0; index < watchers.size(); ++index) {
    make_readable(index);
    watchers[index] = std::make_unique<DescriptorWatcher>(loop_, ends_[index].get());
    watchers[index]->wait_until_readable([&] {
      ++callback_count;
      watchers = {};
    });
  }
  loop_.run_for(10ms);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(DescriptorWatcherTest, EventSurvivesAnExceptionFromAnotherCallback) {
  DescriptorWatcher first(loop_, ends_[0].get());
  DescriptorWatcher second(loop_, ends_[1].get());
  const auto throw_error = [] { throw std::runtime_error("callback failed"); };
  first.wait_until_writable(throw_error);
  second.wait_until_writable(throw_error);
  EXPECT_THROW(loop_.run(), std::runtime_error);
  EXPECT_THROW(loop_.run(), std::runtime_error);
}

TEST_F(DescriptorWatcherTest, InputWaitsForATimerThatIsDueWithinTheTick) {
  const TimePoint deadline = read_boot_clock() + 20ms;
  Timer timer(loop_, [](TimePoint) {});
  timer.set_deadline(deadline);
  DescriptorWatcher watcher(loop_, ends_[0].get());
  watcher.wait_until_readable([&] { loop_.stop(); });
  make_readable(0);
  loop_.run(20ms);
  EXPECT_GE(read_boot_clock(), deadline);
}

}  // namespace
}  // namespace cedarline::runtime
