#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct PathQualityTest : CallTest {
  void expect_both_ends_left(const Address& relay) const {
    for (const CallClient* client : {&caller, &callee}) {
      ASSERT_FALSE(client->path.relays.empty()) << client->name;
      EXPECT_NE(client->path.relays.front(), relay) << client->name;
    }
  }

  /// Returns the datagrams that the caller sends while `action` runs.
  int count_sent_datagrams(const std::function<void()>& action) {
    int count = 0;
    const auto inner_filter = filter;
    filter = [&](Packet& packet) {
      count += packet.source == caller.host.address ? 1 : 0;
      return !inner_filter || inner_filter(packet);
    };
    action();
    filter = inner_filter;
    return count;
  }
};

struct GrowingQueueTest : PathQualityTest {
  void expect_lossless_move() {
    const Address relay = caller.path.relays.front();
    filter = [&, start_time = network.now](Packet& packet) {
      if (packet.source == relay) {
        packet.extra_delay = std::min<Duration>((network.now - start_time) / 2, 1s);
      }
      return true;
    };
    stream_audio(2s);
    expect_both_ends_left(relay);
    stream_audio(6s);
    expect_gaps_below(50ms);
    EXPECT_EQ(callee.audio_frames.size(), callee.audio_frames.rbegin()->first + 1);
    EXPECT_EQ(supernodes.at(relay).relay.get_reservation_count(), 0);
    EXPECT_EQ(count_reservations(), 2);
  }
};

TEST_F(GrowingQueueTest, LeavesTheRelayAndLosesNoFrame) {
  connect_call();
  expect_lossless_move();
}

TEST(GrowingQueuePhaseTest, LeavesTheRelayInTimeWheneverTheAudioStarts) {
  struct DelayedCall : GrowingQueueTest {
    void TestBody() override {}
  };
  for (Duration audio_delay = 10ms; audio_delay <= 400ms; audio_delay += 10ms) {
    SCOPED_TRACE(to_milliseconds(audio_delay).count());
    DelayedCall call;
    call.connect_call(audio_delay);
    call.expect_lossless_move();
  }
}

TEST_F(PathQualityTest, LeavesALossyRelay) {
  connect_call();
  const Address relay = caller.path.relays.front();
  filter = [&](const Packet& packet) {
    return packet.source != relay || !world.random.draw_bernoulli(0.2);
  };
  stream_audio(2s);
  expect_both_ends_left(relay);
  callee.audio_frames.clear();
  stream_audio(20s);
  EXPECT_EQ(callee.audio_frames.size(), 1000);
  expect_gaps_below(101ms);
}

TEST_F(PathQualityTest, ReplacesBothRelaysWhenBothAreLossy) {
  connect_call();
  filter = [&, relays = caller.path.relays](const Packet& packet) {
    return std::ranges::count(relays, packet.source) == 0 || !world.random.draw_bernoulli(0.3);
  };
  stream_audio(5s);
  callee.audio_frames.clear();
  stream_audio(10s);
  EXPECT_EQ(callee.audio_frames.size(), 500);
}

TEST_F(PathQualityTest, LeavesALossyDirectPathAndReturnsWhenItRecovers) {
  can_punch = true;
  connect_call();
  ASSERT_TRUE(caller.path.is_direct);
  filter = [&](const Packet& packet) {
    return is_supernode(packet.source) || is_supernode(packet.destination.address) ||
           !world.random.draw_bernoulli(0.25);
  };
  stream_audio(2s);
  EXPECT_FALSE(caller.path.is_direct);
  callee.audio_frames.clear();
  stream_audio(20s);
  EXPECT_GT(callee.audio_frames.size(), 970);
  filter = nullptr;
  stream_audio(70s);
  EXPECT_TRUE(caller.path.is_direct);
}

TEST_F(PathQualityTest, LossOnTheAccessLinkCausesFewSearches) {
  connect_call();
  filter = [&](const Packet& packet) {
    return packet.source != caller.host.address || !world.random.draw_bernoulli(0.15);
  };
  EXPECT_LT(count_sent_datagrams([&] { stream_audio(60s); }), 60 * 50 * 3 / 2);
  expect_gaps_below(200ms);
}

TEST_F(PathQualityTest, TcpEndWhoseUplinkHoldsOneCopySendsOne) {
  caller.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  connect_call();
  TimePoint idle_time = network.now;
  Duration queue_delay_max{};
  filter = [&](Packet& packet) {
    if (packet.source == caller.host.address) {
      idle_time = std::max(idle_time, network.now) + audio_frame_interval * 2 / 3;
      packet.extra_delay = idle_time - network.now;
      queue_delay_max = std::max(queue_delay_max, packet.extra_delay);
    }
    return true;
  };
  stream_audio(60s);
  EXPECT_LT(to_milliseconds(queue_delay_max).count(), 1500);
}

TEST_F(PathQualityTest, CopiesForADeadRelayDoNotTakeEverySlotOfAFullUplink) {
  connect_call();
  supernodes.at(caller.path.relays.front()).host.node = nullptr;
  filter = [&, send_time = TimePoint()](const Packet& packet) mutable {
    // Only the first packet of each burst finds room.
    return packet.source != caller.host.address ||
           std::exchange(send_time, network.now) != network.now;
  };
  stream_audio(10s);
  expect_gaps_below(500ms);
}

TEST_F(PathQualityTest, PausesInSpeechDoNotLookLikeLoss) {
  connect_call();
  filter = [](const Packet& packet) {
    EXPECT_NE(wire::parse_header(packet.datagram)->family, wire::Family::link);
    return true;
  };
  const int datagram_count = count_sent_datagrams([&] {
    for (int index = 0; index < 100; ++index) {
      stream_audio(audio_frame_interval);
      network.run_for(380ms);
    }
  });
  EXPECT_LT(datagram_count, 130);
}

}  // namespace
}  // namespace cedarline::test
