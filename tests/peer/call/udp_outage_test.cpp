#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

/// The parameter is whether the call starts on the direct path.
struct UdpOutageTest : CallTest, testing::WithParamInterface<bool> {
  void SetUp() override {
    can_punch = GetParam();
    connect_call();
    stream_audio(8s);
    // As each keepalive of a whole peer does.
    caller.links.get_protocol_selector().handle_supernode_answer(network.now, Protocol::udp);
  }

  /// The delay of the packets of `sender` grows by 0.5 s a second to `peak`, and falls as fast.
  void add_delay_spike(const CallClient& sender, Duration peak) {
    filter = [this, &sender, peak, peak_time = network.now + 2 * peak](Packet& packet) {
      if (packet.source == sender.host.address) {
        packet.extra_delay =
            std::max<Duration>(0ms, peak - std::chrono::abs(network.now - peak_time) / 2);
      }
      return true;
    };
  }

  void block_udp() {
    filter = [this](const Packet& packet) {
      return !involves_caller(packet) || packet.destination.protocol != Protocol::udp;
    };
  }

  bool involves_caller(const Packet& packet) const {
    return packet.source == caller.host.address ||
           packet.destination.address == caller.host.address;
  }
};

TEST_P(UdpOutageTest, CallMovesToTcpWhenUdpIsBlocked) {
  block_udp();
  stream_audio(60s);
  expect_gaps_below(3s);
}

TEST_P(UdpOutageTest, CallMovesToTcpAfterItsRoutersHaveAnsweredOverUdp) {
  // Only signals arrive, so each end obtains a cookie from the other's routers.
  filter = [](const Packet& packet) {
    return !has_type(packet, wire::Family::media, call::MediaType::packet);
  };
  stream_audio(1s);
  filter = nullptr;
  stream_audio(10s);
  block_udp();
  stream_audio(60s);
  expect_gaps_below(3s);
}

TEST_P(UdpOutageTest, DelaySpikeDoesNotSlowTheMoveToTcp) {
  add_delay_spike(caller, 800ms);
  stream_audio(5s);
  block_udp();
  stream_audio(60s);
  expect_gaps_below(3s);
}

TEST_P(UdpOutageTest, CallStaysOnUdpAfterAnOutageOfBothProtocols) {
  filter = [&](const Packet& packet) { return !involves_caller(packet); };
  stream_audio(5s);
  filter = nullptr;
  stream_audio(5s);
  filter = [&](const Packet& packet) { return packet.destination.protocol == Protocol::udp; };
  callee.audio_frames.clear();
  stream_audio(2s);
  EXPECT_EQ(callee.audio_frames.size(), 100);
}

INSTANTIATE_TEST_SUITE_P(IsDirect, UdpOutageTest, testing::Bool());

struct SlowRouteTest : UdpOutageTest {
  SlowRouteTest() { network.one_way_delay = 80ms; }
};

TEST_P(SlowRouteTest, SignalsAreNotPacedDuringTheMoveToTcp) {
  add_delay_spike(callee, 1500ms);
  stream_audio(6s);
  block_udp();
  stream_audio(60s);
  expect_gaps_below(4s);
}

INSTANTIATE_TEST_SUITE_P(IsDirect, SlowRouteTest, testing::Bool());

using SmallPoolTest = CallTest;

TEST_F(SmallPoolTest, DirectCallMovesToTcpAlthoughEverySupernodeHasAUdpLink) {
  can_punch = true;
  network.one_way_delay = 15ms;
  world.supernode_addresses.resize(3);
  for (CallClient* client : {&caller, &callee}) {
    client->sign_in(list_supernodes(0));
    client->publish_location();
  }
  network.run_for(2s);
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  stream_audio(7s);
  filter = [&](const Packet& packet) {
    // The callee's reservations fail, so the call depends on the caller's links.
    if (packet.source == callee.host.address &&
        wire::parse_header(packet.datagram)->family == wire::Family::link) {
      return false;
    }
    return packet.destination.protocol != Protocol::udp ||
           (packet.source != caller.host.address &&
            packet.destination.address != caller.host.address);
  };
  stream_audio(60s);
  expect_gaps_below(4s);
}

}  // namespace
}  // namespace cedarline::test
