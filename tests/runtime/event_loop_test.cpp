#include "runtime/event_loop.hpp"

#include <csignal>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/node_driver.hpp"
#include "runtime/threaded_password_hasher.hpp"

namespace cedarline::runtime {
namespace {

TEST(EventLoop, FiresTimersInDeadlineOrderAndNeverEarly) {
  EventLoop loop;
  const TimePoint start = read_boot_clock();
  std::vector<int> order;
  Timer first(loop, [&](TimePoint) { order.push_back(1); });
  Timer cancelled(loop, [&](TimePoint) { order.push_back(0); });
  Timer second(loop, [&](TimePoint now) {
    EXPECT_GE(now, start + 20ms);
    order.push_back(2);
    loop.stop();
  });
  second.set_deadline(start + 1ms);
  second.set_deadline(start + 20ms);
  first.set_deadline(start + 10ms);
  cancelled.set_deadline(start + 5ms);
  cancelled.set_deadline(no_deadline);
  loop.run();
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
}

TEST(EventLoop, TimerMayDestroyItself) {
  EventLoop loop;
  std::unique_ptr<Timer> timer;
  timer = std::make_unique<Timer>(loop, [&](TimePoint) {
    timer.reset();
    loop.stop();
  });
  timer->set_deadline(read_boot_clock());
  loop.run();
  EXPECT_EQ(timer, nullptr);
}

TEST(EventLoop, PermanentlyDueTimerDoesNotStarveOthers) {
  EventLoop loop;
  int fire_count = 0;
  Timer timer(loop, [&](TimePoint) {
    ++fire_count;
    timer.set_deadline(TimePoint::min());
  });
  timer.set_deadline(TimePoint::min());
  loop.run_for(10ms);
  EXPECT_GT(fire_count, 0);
}

TEST(EventLoop, DeliversPostedCallbacksAndSignals) {
  EventLoop loop;
  int received_signal = 0;
  loop.watch_signals({SIGUSR1}, [&](int signal_number) {
    received_signal = signal_number;
    loop.stop();
  });
  const std::jthread poster([&] { loop.post([] { std::raise(SIGUSR1); }); });
  loop.run();
  EXPECT_EQ(received_signal, SIGUSR1);
}

TEST(NodeDriver, FollowsAPostponedDeadline) {
  struct TimedNode final : Node {
    void handle_datagram(TimePoint now, const Endpoint&, ByteView) override {
      deadline = now + 30ms;
    }
    void handle_timeout(TimePoint now) override {
      EXPECT_GE(now, std::exchange(deadline, no_deadline));
      loop.stop();
    }
    TimePoint poll_timeout() const override { return deadline; }

    EventLoop loop;
    TimePoint deadline = read_boot_clock();
  } node;
  NodeDriver driver(node.loop, node);
  driver.handle_datagram(read_boot_clock(), {}, {});
  node.loop.run_for(10s);
  EXPECT_EQ(node.deadline, no_deadline);
}

TEST(ThreadedPasswordHasher, DeliversOnTheLoopUnlessDestroyed) {
  const crypto::Suite& suite = crypto::get_sodium_suite();
  const crypto::PasswordCost cost{1, 8};
  EventLoop loop;
  std::vector<crypto::Key> hashes;
  const auto record_hash = [&](TimePoint, const Result<crypto::Key>& hash) {
    hashes.push_back(hash.value());
  };
  ThreadedPasswordHasher(loop, suite, [] {}).hash_password("abandoned", {}, cost, record_hash);
  ThreadedPasswordHasher hasher(loop, suite, [&] { loop.stop(); });
  hasher.hash_password("secret", {}, cost, record_hash);
  loop.run();
  EXPECT_THAT(hashes, ::testing::ElementsAre(suite.hash_password("secret", {}, cost)));
}

}  // namespace
}  // namespace cedarline::runtime
