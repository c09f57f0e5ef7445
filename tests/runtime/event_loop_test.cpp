#include "runtime/event_loop.hpp"

#include <atomic>
#include <csignal>
#include <thread>

#include <gmock/gmock.h>

#include "base/constants.hpp"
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

/// Its first password hash takes as long as a command may.
class SlowSuite final : public crypto::Suite {
 public:
  MOCK_METHOD(crypto::ExchangeKeyPair, derive_exchange_keys, (const crypto::Key&),
              (const, override));
  MOCK_METHOD(std::optional<crypto::Key>, compute_shared_secret,
              (const crypto::ExchangeKeyPair&, const crypto::PublicKey&), (const, override));
  MOCK_METHOD(crypto::SigningKeyPair, derive_signing_keys, (const crypto::Key&), (const, override));
  MOCK_METHOD(crypto::Signature, sign_message, (const crypto::SigningKeyPair&, ByteView),
              (const, override));
  MOCK_METHOD(bool, verify_signature,
              (const crypto::PublicKey&, ByteView, const crypto::Signature&), (const, override));
  MOCK_METHOD(void, encrypt_message,
              (const crypto::Key&, std::uint64_t, ByteView, ByteView, MutableByteView),
              (const, override));
  MOCK_METHOD(bool, decrypt_message,
              (const crypto::Key&, std::uint64_t, ByteView, ByteView, MutableByteView),
              (const, override));

  crypto::Digest compute_hash(ByteView message) const override {
    return crypto::get_sodium_suite().compute_hash(message);
  }
  crypto::Key derive_key(const crypto::Key& key, std::string_view label,
                         ByteView context) const override {
    return crypto::get_sodium_suite().derive_key(key, label, context);
  }
  crypto::Key hash_password(std::string_view password, const crypto::Salt& salt,
                            const crypto::PasswordCost& cost) const override {
    if (hash_count++ == 0) {
      std::this_thread::sleep_for(command_timeout);
    }
    return crypto::get_sodium_suite().hash_password(password, salt, cost);
  }

  mutable std::atomic<int> hash_count = 0;
};

TEST(ThreadedPasswordHasher, RetryReusesALateHashOfTheSameInput) {
  const SlowSuite suite;
  EventLoop loop;
  ThreadedPasswordHasher hasher(loop, suite, [&] { loop.stop(); });
  const auto check_hash = [&](const std::string& password, const crypto::Salt& salt,
                              const crypto::PasswordCost& cost, int expected_hash_count) {
    std::optional<crypto::Key> hash;
    hasher.hash_password(password, salt, cost, [&](TimePoint, const Result<crypto::Key>& result) {
      hash = result.value();
    });
    loop.run();
    EXPECT_EQ(hash, crypto::get_sodium_suite().hash_password(password, salt, cost));
    EXPECT_EQ(suite.hash_count, expected_hash_count);
  };
  check_hash("secret", {}, {1, 8}, 1);
  check_hash("secret", {}, {1, 8}, 1);
  check_hash("other", {}, {1, 8}, 2);
  check_hash("secret", {1}, {1, 8}, 3);
  check_hash("secret", {}, {2, 8}, 4);
  check_hash("secret", {}, {1, 16}, 5);
}

}  // namespace
}  // namespace cedarline::runtime
