// Calls whose uplink is too slow for the full rate, and shows no growing queue: it is full from the
// start, or its buffer is small.
#include "peer/call/slow_uplink_fixture.hpp"

namespace cedarline::test {
namespace {

struct DropTailFixture : SlowUplinkFixture {
  /// Gives `client` an uplink of `rate_kbps`, which drops a packet that would wait for longer than
  /// `queue_delay_max`.
  void limit_uplink(const CallClient& client, double rate_kbps, Duration queue_delay_max) {
    filter = [=, this, &client](Packet& packet) {
      if (packet.source != client.host.address) {
        return true;
      }
      if (idle_time > network.now + queue_delay_max) {
        return false;
      }
      const auto size = static_cast<double>(packet.datagram.size() + 28);
      idle_time = std::max(idle_time, network.now) + from_seconds(size * 8 / 1000 / rate_kbps);
      packet.extra_delay = idle_time - network.now;
      return true;
    };
  }

  void expect_delivery_above(double share) {
    stream_voice(20s);
    caller.audio_frames.clear();
    stream_voice(3min);
    EXPECT_GT(static_cast<double>(caller.audio_frames.size()) / (3min / audio_frame_interval),
              share);
    expect_gaps_below(3s);
  }

  /// When the uplink will have sent its queue.
  TimePoint idle_time = network.now;
};

/// The parameters are the uplink's rate in kbit/s, its buffer in ms, and whether the call is
/// direct.
struct FullUplinkTest : DropTailFixture, testing::WithParamInterface<std::tuple<int, int, bool>> {
  void limit_callee() {
    const auto [rate_kbps, queue_delay_ms, is_direct] = GetParam();
    follows_rate = true;
    can_punch = is_direct;
    limit_uplink(callee, rate_kbps, queue_delay_ms * 1ms);
  }
};

TEST_P(FullUplinkTest, LowRateCarriesACallThatStartsOnIt) {
  limit_callee();
  connect_call();
  expect_delivery_above(0.93);
}

TEST_P(FullUplinkTest, LowRateCarriesACallWhoseUplinkSlowsDown) {
  can_punch = std::get<bool>(GetParam());
  connect_call();
  limit_callee();
  expect_delivery_above(0.93);
}

INSTANTIATE_TEST_SUITE_P(Links, FullUplinkTest,
                         testing::Combine(testing::Values(30, 45, 55),
                                          testing::Values(10, 100, 500), testing::Bool()));

INSTANTIATE_TEST_SUITE_P(SlowestLinks, FullUplinkTest,
                         testing::Combine(testing::Values(20), testing::Values(100, 500),
                                          testing::Bool()));

using SlowCalleeTest = DropTailFixture;

// Each state that precedes a packet of audio displaces it, so the result depends on their phases.
TEST(SlowCalleePhaseTest, ExpectedFailureLowRateFitsABufferOfOnePacket) {
  struct SlowCall : DropTailFixture {
    void TestBody() override {}
  };
  for (Duration audio_delay{}; audio_delay < 120ms; audio_delay += 13ms) {
    SlowCall call;
    call.follows_rate = call.can_punch = true;
    call.limit_uplink(call.callee, 20, 10ms);
    call.connect_call(audio_delay);
    call.expect_delivery_above(0.93);
  }
}

// The emulator sends no acknowledgements, so their rate is subtracted from the link's.
TEST_F(SlowCalleeTest, ExpectedFailureLowRateFitsBesideTcpAcknowledgements) {
  constexpr double acknowledgement_kbps = 10;
  follows_rate = true;
  callee.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  start_call(500ms, 1);
  callee_uplink->set_free_rate(20 - acknowledgement_kbps);
  expect_delivery_above(0.9);
}

TEST_F(SlowCalleeTest, RandomLossCostsAFixedRateFewOtherFrames) {
  connect_call();
  filter = [this](const Packet& packet) {
    return packet.source != callee.host.address || !world.random.draw_bernoulli(0.3);
  };
  expect_delivery_above(0.65);
}

// The probes of the call's setup queue ahead of the requests that renew the ring's permit.
struct SlowRingTest : DropTailFixture {
  void expect_lasting_ring(Duration queue_delay_max) {
    limit_uplink(callee, 20, queue_delay_max);
    filter = [this, uplink = filter](Packet& packet) {
      callee.service_rtt =
          2 * network.one_way_delay + std::max(idle_time - network.now, Duration{});
      return uplink(packet);
    };
    start_ringing();
    network.run_for(10s);
    EXPECT_EQ(callee.find_event(EventKind::call_ended), nullptr);
  }
};

TEST_F(SlowRingTest, RingLastsBehindADeepBuffer) { expect_lasting_ring(1500ms); }

// journal/bugs/K37.md#a-ring-behind-a-queue
TEST_F(SlowRingTest, ExpectedFailureRingLastsBehindABufferOf3Seconds) {
  can_punch = true;
  expect_lasting_ring(3s);
}

}  // namespace
}  // namespace cedarline::test
