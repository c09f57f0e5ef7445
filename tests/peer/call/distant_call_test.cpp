#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

/// Every pair of hosts has the round trip of the parameter, in milliseconds.
struct DistantCallTest : CallTest, testing::WithParamInterface<int> {
  DistantCallTest() {
    network.one_way_delay = rtt / 2;
    caller.cached_attachments = list_supernodes(3);
    sign_in_both();
    network.run_for(3s);
  }

  void connect_distant_call() {
    ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
    ASSERT_EQ(wait_for_end(callee, 10s), std::nullopt);
    ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
    stream_audio(2 * rtt + 50ms);
    ASSERT_FALSE(callee.audio_frames.empty());
    stream_audio(10s);
  }

  const std::chrono::milliseconds rtt{GetParam()};
};

TEST_P(DistantCallTest, RelayedCallRingsConnectsAndKeepsItsRelays) {
  connect_distant_call();
  stream_audio(30s);
  expect_gaps_below(50ms);
  EXPECT_EQ(caller.path.relays,
            (overlay::AddressList{get_supernode_address(3), get_supernode_address(0)}));
}

TEST_F(CallTest, DistantCallerRelaysThroughItsNearestAttachment) {
  const Address nearest = get_supernode_address(2);
  network.one_way_delay = 280ms;
  filter = [&](Packet& packet) {
    if (packet.source == Address{1, 1} && packet.destination.address != nearest) {
      packet.extra_delay = 200ms;
    }
    return true;
  };
  sign_in_both();
  network.run_for(3s);
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  stream_audio(5s);
  EXPECT_EQ(std::ranges::count(caller.path.relays, nearest), 1);
}

struct DistantRelayOnlyCallerTest : CallTest {
  void expect_ring(Duration rtt) {
    network.one_way_delay = rtt / 2;
    caller.is_relay_only = true;
    sign_in_both();
    network.run_for(3s);
    EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  }
};

TEST_F(DistantRelayOnlyCallerTest, HearsOfTheRingAtRoundTripsOf700Milliseconds) {
  expect_ring(700ms);
}

// journal/decisions/ring-latency.md#the-relay-only-caller
TEST_F(DistantRelayOnlyCallerTest, ExpectedFailureHearsOfTheRingAtRoundTripsOf800Milliseconds) {
  expect_ring(800ms);
}

struct EarlyAnswerTest : CallTest {
  /// Returns whether a callee who answers `answer_delay` after the ring has two-way audio within 1
  /// s of the command.
  bool has_prompt_audio(Duration rtt, Duration answer_delay = 600ms) {
    network.one_way_delay = rtt / 2;
    can_punch = true;
    sign_in_both();
    network.run_for(3s);
    dial_callee(caller);
    EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 3s));
    network.run_for(answer_delay);
    callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
    stream_audio(1s);
    return !caller.audio_frames.empty() && !callee.audio_frames.empty();
  }
};

TEST_F(EarlyAnswerTest, ContactFindsTheDirectPathReady) {
  caller.cached_attachments = list_supernodes(3);
  world.are_witnesses_up = true;
  EXPECT_TRUE(has_prompt_audio(800ms));
}

TEST_F(EarlyAnswerTest, PermitOfUpTo600MillisecondsNeedsNoWitnesses) {
  caller.cached_attachments = list_supernodes(3);
  callee.service_rtt = 600ms;
  EXPECT_TRUE(has_prompt_audio(800ms));
}

TEST(DistantAnswerTest, CalleeThatIsAsFarFromTheDirectoryIsHeardInTime) {
  struct DistantCall : EarlyAnswerTest {
    void TestBody() override {}
  };
  for (Duration answer_delay = 2s; answer_delay <= 3s; answer_delay += 50ms) {
    DistantCall call;
    call.caller.cached_attachments = CallTest::list_supernodes(3);
    EXPECT_TRUE(call.has_prompt_audio(800ms, answer_delay)) << to_seconds(answer_delay);
  }
}

TEST_F(EarlyAnswerTest, CalleeThatIsAsFarFromTheDirectoryNeedsNoWitnesses) {
  caller.cached_attachments = list_supernodes(3);
  EXPECT_TRUE(has_prompt_audio(800ms));
}

// The permit takes three round trips, and the punch one and a half more.
TEST_F(EarlyAnswerTest, StrangerFindsTheDirectPathReady) { EXPECT_TRUE(has_prompt_audio(800ms)); }

TEST_F(EarlyAnswerTest, LostAnswerOnTheDirectPathIsRepeatedInTime) {
  caller.cached_attachments = list_supernodes(3);
  int lost_count = 0;
  filter = [&](const Packet& packet) {
    // The first direct packet after the command is the answer.
    return callee.command_count == 0 || packet.destination.address != caller.host.address ||
           packet.source != callee.host.address || lost_count++ > 0;
  };
  EXPECT_TRUE(has_prompt_audio(800ms, 2s));
}

// The caller may have forged the source of its probes.
TEST_F(EarlyAnswerTest, DirectAddressThatNeverEchoesGetsLittleAudio) {
  nat_permissions.emplace(callee.host.address, caller.host.address);
  int audio_count = 0;
  filter = [&](const Packet& packet) {
    const bool is_direct =
        packet.source == callee.host.address && packet.destination.address == caller.host.address;
    constexpr std::size_t audio_size =
        call::prefix_size + call::packet_size_min + sizeof(std::uint32_t) + audio_text.size();
    audio_count += is_direct && packet.datagram.size() == audio_size ? 1 : 0;
    return !is_direct;
  };
  has_prompt_audio(800ms);
  stream_audio(20s);
  EXPECT_EQ(audio_count, 25);
}

TEST_F(EarlyAnswerTest, OneForgedProbeDrawsAtMostThreeTimesItsSizeInAudio) {
  nat_permissions.emplace(callee.host.address, caller.host.address);
  std::size_t probe_size = 0;
  std::size_t audio_byte_count = 0;
  filter = [&](const Packet& packet) {
    if (is_supernode(packet.source) || is_supernode(packet.destination.address)) {
      return true;
    }
    const std::size_t size = packet.datagram.size() - call::prefix_size;
    if (packet.source == caller.host.address) {
      return std::exchange(probe_size, size) == 0;
    }
    audio_byte_count +=
        size == call::packet_size_min + sizeof(std::uint32_t) + audio_text.size() ? size : 0;
    return false;
  };
  has_prompt_audio(800ms);
  stream_audio(20s);
  EXPECT_GT(audio_byte_count, 0);
  EXPECT_LE(audio_byte_count, 3 * probe_size);
}

TEST_F(CallTest, DistantStrangerRingsInTimeWhenItsOnlyInviteIsLost) {
  network.one_way_delay = 400ms;
  sign_in_both();
  network.run_for(3s);
  world.index_locations.clear();
  world.directory_locations[callee.user].supernodes = {get_supernode_address(3)};
  int invite_count = 0;
  filter = [&](const Packet& packet) {
    return !has_type(packet, wire::Family::relay, call::RelayType::signal) || invite_count++ > 0;
  };
  dial_callee(caller);
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 2900ms));
}

TEST_P(DistantCallTest, HoleIsPunched) {
  can_punch = true;
  connect_distant_call();
  EXPECT_TRUE(caller.path.is_direct);
  EXPECT_TRUE(callee.path.is_direct);
}

TEST_P(DistantCallTest, SurvivesTheLossOfOneRelayAfterAnother) {
  connect_distant_call();
  for (int index = 0; index < 3; ++index) {
    ASSERT_EQ(caller.path.relays.size(), 2);
    supernodes.erase(caller.path.relays.front());
    stream_audio(15s);
  }
  expect_gaps_below(rtt + 200ms);
}

TEST_P(DistantCallTest, RingOutlastsALostPermit) {
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  for (int index = 0; index < 10; ++index) {
    world.is_directory_up = false;
    network.run_for((permit_lifetime - rtt) / 2);
    world.is_directory_up = true;
    ASSERT_EQ(wait_for_end(callee, 2030ms), std::nullopt);
  }
}

TEST_P(DistantCallTest, RingsByItsDeadlineOrAfterTwoRoundTrips) {
  dial_callee(caller);
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing,
                             std::max<Duration>(peer::ring_delay_max, 2 * rtt) + 1ms));
}

TEST_P(DistantCallTest, CalleeWhoIsNotCachedRingsOneRoundTripLaterIfTheCallerCanHearOfIt) {
  caller.cached_attachments.clear();
  dial_callee(caller);
  const bool can_succeed = 4 * rtt < command_timeout;
  EXPECT_EQ(
      wait_for_event(callee, EventKind::ringing,
                     can_succeed ? std::max<Duration>(peer::ring_delay_max, 3 * rtt) + 1ms : 10s),
      can_succeed);
}

TEST_P(DistantCallTest, SecondCallNeedsNoLookup) {
  caller.cached_attachments.clear();
  wait_for_reply(caller, dial_callee(caller));
  run_command(caller, CommandKind::hang_up);
  network.run_for(15s);
  callee.events.clear();
  connect_distant_call();
}

TEST_P(DistantCallTest, CalleeWhoSharesASupernodeNeedsNoLookup) {
  caller.cached_attachments.clear();
  caller.attach_to(list_supernodes(1));
  network.run_for(5s);
  connect_distant_call();
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, DistantCallTest, testing::Values(300, 700, 1000, 1200, 1400));

}  // namespace
}  // namespace cedarline::test
