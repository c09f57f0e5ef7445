// Calls whose ends have less free uplink than the audio needs: 66 kbit/s over UDP, and 77 over TCP.
#include "peer/call/slow_uplink_fixture.hpp"

namespace cedarline::test {
namespace {

constexpr double free_kbps = 27;

/// The parameters are the one-way delay and the uplink's buffer, both in milliseconds.
struct SlowUplinkTest : SlowUplinkFixture, testing::WithParamInterface<std::tuple<int, int>> {
  void start_voice() {
    const auto [delay_ms, queue_delay_ms] = GetParam();
    network.one_way_delay = delay_ms * 1ms;
    start_call(queue_delay_ms * 1ms, delay_ms + queue_delay_ms);
    stream_voice(3s);
  }

  /// Returns the share of the caller's frames that the callee receives.
  double measure_delivery(Duration duration) {
    callee.audio_frames.clear();
    stream_voice(duration);
    return static_cast<double>(callee.audio_frames.size()) * to_seconds(audio_frame_interval) /
           to_seconds(duration);
  }
};

TEST_P(SlowUplinkTest, TcpEndSendsOnlyTheFramesThatFit) {
  block_udp_of_caller();
  start_voice();
  caller_uplink->set_free_rate(free_kbps);
  stream_voice(20s);
  frame_age_max = {};
  EXPECT_GT(measure_delivery(80s), 0.2);  // The link holds at most 0.35.
  EXPECT_LT(to_seconds(frame_age_max), 8);
  expect_gaps_below(5s);
  caller_uplink->set_free_rate(EmulatedUplink::uplink_kbps);
  stream_voice(16s);
  EXPECT_GT(measure_delivery(20s), 0.97);
}

TEST_P(SlowUplinkTest, LowRateCarriesTheSpeechOfTwoSlowEnds) {
  follows_rate = true;
  start_voice();
  caller_uplink->set_free_rate(free_kbps);
  callee_uplink->set_free_rate(free_kbps);
  stream_voice(60s);
  EXPECT_GT(measure_delivery(5min), 0.93);  // The links lose 2%, and each return costs a second.
  expect_gaps_below(3s);
  caller_uplink->set_free_rate(EmulatedUplink::uplink_kbps);
  callee_uplink->set_free_rate(EmulatedUplink::uplink_kbps);
  stream_voice(50s);
  EXPECT_EQ(caller.frame_size_max, audio_frame_size_max);
}

TEST_P(SlowUplinkTest, LowRateCarriesTheSpeechOfATcpEnd) {
  follows_rate = true;
  block_udp_of_caller();
  start_voice();
  caller_uplink->set_free_rate(free_kbps);
  stream_voice(60s);
  EXPECT_GT(measure_delivery(5min), 0.9);
  expect_gaps_below(5s);
}

TEST_P(SlowUplinkTest, TwoSlowEndsStayAudibleAndOutliveTheirRelay) {
  start_voice();
  caller_uplink->set_free_rate(free_kbps);
  callee_uplink->set_free_rate(free_kbps);
  EXPECT_GT(measure_delivery(40s), 0.3);  // The link holds at most 0.41.
  expect_gaps_below(2s);
  ASSERT_FALSE(caller.path.relays.empty());
  supernodes.at(caller.path.relays.front()).host.node = nullptr;
  EXPECT_GT(measure_delivery(60s), 0.15);
  expect_gaps_below(10s);
}

TEST_P(SlowUplinkTest, RandomLossOnALongerRouteLimitsNoFramesForLong) {
  start_voice();
  filter = [&, uplinks = filter](Packet& packet) {
    if (!uplinks(packet)) {
      return false;
    }
    const bool is_impaired = packet.source == caller.host.address;
    packet.extra_delay += is_impaired ? 400ms : 0ms;
    return !is_impaired || !world.random.draw_bernoulli(0.4);
  };
  stream_voice(25s);
  EXPECT_GT(measure_delivery(30s), 0.5);
}

TEST_P(SlowUplinkTest, LinksBelowTheLowRateAreNeverSilentFor10Seconds) {
  follows_rate = true;
  start_voice();
  caller_uplink->set_free_rate(8);
  callee_uplink->set_free_rate(8);
  stream_voice(10min);
  expect_gaps_below(10s);
}

INSTANTIATE_TEST_SUITE_P(Links, SlowUplinkTest,
                         testing::Combine(testing::Values(15, 90), testing::Values(191, 1000)));

/// The parameter is whether the caller has no UDP.
struct SharedQueueTest : SlowUplinkFixture, testing::WithParamInterface<bool> {
  /// The queue grows to `delay_max` at 150 ms a second, and then oscillates by 600 ms.
  void start_call_with_upload(Duration delay_max) {
    if (GetParam()) {
      block_udp_of_caller();
    }
    connect_call();
    filter = [this, delay_max, start_time = network.now](Packet& packet) {
      if (packet.source == caller.host.address) {
        const Duration growth = (network.now - start_time) * 15 / 100;
        packet.extra_delay = std::min<Duration>(
            growth, delay_max - 600ms + std::chrono::abs(growth % 1200ms - 600ms));
      }
      return true;
    };
  }
};

TEST_P(SharedQueueTest, QueueOfAnUploadCostsNoFrame) {
  start_call_with_upload(1500ms);
  stream_voice(60s);
  EXPECT_GT(callee.audio_frames.size(), 2900);
  EXPECT_EQ(callee.audio_frames.size(), callee.audio_frames.rbegin()->first + 1);
}

TEST_P(SharedQueueTest, LimitEndsIfItDoesNotDrainADeepQueue) {
  start_call_with_upload(3s);
  stream_voice(45s);
  callee.audio_frames.clear();
  stream_voice(60s);
  EXPECT_GT(callee.audio_frames.size(), 2950);
}

// Only a lower rate shows that a queue of over 2 s is not the call's own.
TEST_P(SharedQueueTest, DeepQueueOfAnUploadCostsNoFrame) {
  follows_rate = true;
  start_call_with_upload(3s);
  stream_voice(60s);
  EXPECT_EQ(callee.audio_frames.size(), callee.audio_frames.rbegin()->first + 1);
}

TEST_P(SharedQueueTest, ExpectedFailureDeepQueueCostsNoFrameOfAFixedRate) {
  start_call_with_upload(3s);
  stream_voice(60s);
  EXPECT_EQ(callee.audio_frames.size(), callee.audio_frames.rbegin()->first + 1);
}

INSTANTIATE_TEST_SUITE_P(UsesTcp, SharedQueueTest, testing::Bool());

/// The parameter is the time in seconds from the end of a backlog to the block of UDP.
struct PastBacklogTest : SlowUplinkFixture, testing::WithParamInterface<int> {};

TEST_P(PastBacklogTest, RelayOnlyCalleeMovesToTcp) {
  world.config.allows_direct_media = false;
  network.one_way_delay = 80ms;
  start_call(400ms, 1);
  stream_voice(3s);
  callee_uplink->set_free_rate(40);
  stream_voice(10s);
  callee_uplink->set_free_rate(EmulatedUplink::uplink_kbps);
  stream_voice(GetParam() * 1s);
  callee.links.get_protocol_selector().handle_supernode_answer(network.now, Protocol::udp);
  filter = [&, uplinks = filter](Packet& packet) {
    const Address& address = callee.host.address;
    return (packet.destination.protocol != Protocol::udp ||
            (packet.source != address && packet.destination.address != address)) &&
           uplinks(packet);
  };
  stream_voice(30s);
  expect_gaps_below(6s);
}

INSTANTIATE_TEST_SUITE_P(Delays, PastBacklogTest, testing::Values(1, 8, 12, 30));

using DeepBufferTest = SlowUplinkFixture;

TEST_F(DeepBufferTest, QueueOfTheCallsOwnFramesStaysLimited) {
  connect_call();
  // A link of free_kbps whose buffer never overflows.
  filter = [&, idle_time = network.now](Packet& packet) mutable {
    if (packet.source == caller.host.address) {
      const auto size = static_cast<double>(packet.datagram.size() + 28);
      idle_time = std::max(idle_time, network.now) + from_seconds(size * 8 / 1000 / free_kbps);
      packet.extra_delay = idle_time - network.now;
    }
    return true;
  };
  stream_voice(60s);
  frame_age_max = {};
  stream_voice(5min);
  EXPECT_LT(to_seconds(frame_age_max), 12);
}

struct VerySlowUplinkTest : SlowUplinkFixture {
  void run_slow_tcp_call(double rate_kbps) {
    block_udp_of_caller();
    network.one_way_delay = 90ms;
    start_call(191ms, 1);
    stream_voice(3s);
    caller_uplink->set_free_rate(rate_kbps);
    callee_uplink->set_free_rate(rate_kbps);
    stream_voice(10min);
  }
};

TEST_F(VerySlowUplinkTest, TcpEndIsNeverSilentFor10Seconds) {
  run_slow_tcp_call(15);
  expect_gaps_below(10s);
}

// The probes and signals of two searching ends fill such a link, and TCP backs off for each drop.
TEST_F(VerySlowUplinkTest, ExpectedFailureLinkOfFiveFramesASecondIsNeverSilentFor10Seconds) {
  run_slow_tcp_call(8);
  expect_gaps_below(10s);
}

}  // namespace
}  // namespace cedarline::test
