// Calls in a pool that is short of uplink, and has no candidate to promote.
#include <list>

#include "link/uplink_scheduler.hpp"
#include "peer/call/call_fixture.hpp"
#include "protocol/call/audio_rate.hpp"

namespace cedarline::test {
namespace {

/// Each relay can carry three calls, and 24 are dialled.
struct FullPoolTest : CallTest {
  /// With `answers_together`, every call rings before the first is answered.
  explicit FullPoolTest(bool answers_together = false) {
    std::vector<std::pair<CallClient*, CallId>> ringing_ends;
    const auto answer_calls = [&] {
      for (const auto& [client, id] : std::exchange(ringing_ends, {})) {
        client->send_command({.kind = CommandKind::answer, .call_id = id});
      }
      stream_all_calls(1s);
    };
    world.config.supernode.uplink_kbps = 540;
    for (auto& [address, supernode] : supernodes) {
      supernode.relay.set_pool_exhausted(true);
    }
    for (std::uint32_t index = 0; index < 24; ++index) {
      CallClient& dialer = add_client(index % 6);
      CallClient& answerer = add_client((index + 3) % 6);
      network.run_for(1s);
      const CallId id{100 + index};
      if (!wait_for_reply(dialer,
                          dialer.send_command(
                              {.kind = CommandKind::call, .user = answerer.name, .call_id = id}))) {
        ringing_ends.emplace_back(&answerer, id);
        connected_ends.insert({{&dialer, id}, {&answerer, id}});
      }
      if (!answers_together || index == 23) {
        answer_calls();
      }
    }
  }

  CallClient& add_client(std::uint32_t first_supernode_index) {
    const auto ip = static_cast<std::uint32_t>(10 + clients.size());
    CallClient& client = clients.emplace_back(world, Address{ip, 1}, "user" + std::to_string(ip));
    client.sign_in(list_supernodes(first_supernode_index));
    client.publish_location();
    return client;
  }

  void stream_all_calls(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end;) {
      for (CallClient& client : clients) {
        if (connected_ends.contains(&client)) {
          const CallId id = connected_ends.at(&client);
          follows_rate = id != fixed_rate_call;
          send_frame(client, as_byte_view(audio_text), id);
        }
      }
      network.run_for(audio_frame_interval);
    }
  }

  std::list<CallClient> clients;
  std::map<const CallClient*, CallId> connected_ends;
  /// Its applications ignore the rate event.
  CallId fixed_rate_call{};
};

TEST_F(FullPoolTest, EveryAdmittedCallSurvivesTheLossOfAQuarterOfTheRelays) {
  EXPECT_GE(connected_ends.size(), 2 * 16U);
  supernodes.erase(get_supernode_address(2));
  supernodes.erase(get_supernode_address(5));
  stream_all_calls(25s);
  for (const auto& [client, id] : connected_ends) {
    EXPECT_LT(client->get_audio_gap_max(), 10s) << client->name;
  }
}

TEST_F(FullPoolTest, EveryCallKeepsItsSpeechAfterTheLossOfFiveOfEightRelays) {
  EXPECT_GE(connected_ends.size(), 2 * 22U);
  for (const std::uint32_t index : {0, 1, 3, 4, 6}) {
    supernodes.erase(get_supernode_address(index));
  }
  stream_all_calls(15s);
  for (CallClient& client : clients) {
    client.audio_frames.clear();
  }
  stream_all_calls(20s);
  for (const auto& [client, id] : connected_ends) {
    EXPECT_LT(to_seconds(client->get_audio_gap_max()), 5) << client->name;
    EXPECT_GT(client->audio_frames.size(), 950U) << client->name;
  }
}

TEST_F(FullPoolTest, CallThatIgnoresTheRateEventKeepsItsFramesAfterTheLossOfAQuarter) {
  CallClient& client = clients.front();
  fixed_rate_call = connected_ends.at(&client);
  const std::vector<Address> relays(client.path.relays.begin(), client.path.relays.end());
  for (const Address& relay : relays) {
    supernodes.erase(relay);
  }
  stream_all_calls(15s);
  client.audio_frames.clear();
  stream_all_calls(20s);
  EXPECT_GT(client.audio_frames.size(), 990U);
}

struct OverbookedPoolTest : FullPoolTest {
  OverbookedPoolTest() : FullPoolTest(true) {}
};

// A ringing call holds no uplink, because most become direct.
TEST_F(OverbookedPoolTest, CallsThatRangTogetherSurviveTheLossOfAQuarter) {
  stream_all_calls(5s);
  supernodes.erase(get_supernode_address(2));
  supernodes.erase(get_supernode_address(5));
  stream_all_calls(25s);
  for (const auto& [client, id] : connected_ends) {
    EXPECT_EQ(client->find_event(EventKind::call_ended), nullptr) << client->name;
  }
}

TEST_F(OverbookedPoolTest, CallsSurviveTheLossOfHalfWithoutSignals) {
  stream_all_calls(5s);
  for (const std::uint32_t index : {0, 2, 4, 6}) {
    supernodes.erase(get_supernode_address(index));
  }
  for (auto& [address, supernode] : supernodes) {
    supernode.transport.dropped_class = TrafficClass::call_setup;
  }
  stream_all_calls(25s);
  for (const auto& [client, id] : connected_ends) {
    EXPECT_LT(to_seconds(client->get_audio_gap_max()), 10) << client->name;
  }
}

TEST_F(FullPoolTest, CallThatNeedsARelayFailsWithoutARing) {
  sign_in_both();
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_FALSE(wait_for_event(callee, EventKind::ringing, 10s));
}

TEST_F(FullPoolTest, DirectCallConnects) {
  can_punch = true;
  connect_call();
  EXPECT_TRUE(caller.path.is_direct);
}

/// A call loses both relays. The other supernodes have a backlog, and deliver no signal.
struct SaturatedPoolTest : CallTest {
  void saturate_uplink(std::uint32_t uplink_kbps) {
    uplink.set_uplink_kbps(uplink_kbps);
    while (uplink.is_idle()) {
      uplink.send_in_class({}, Bytes(1000), TrafficClass::presence);
    }
  }

  void fail_relays(std::uint32_t uplink_kbps) {
    connect_call();
    stream_audio(3s);
    saturate_uplink(uplink_kbps);
    world.config.supernode.uplink_kbps = uplink_kbps;
    for (const Address& relay : caller.path.relays) {
      supernodes.erase(relay);
    }
    for (auto& [address, supernode] : supernodes) {
      supernode.context.uplink = &uplink;
      supernode.transport.dropped_class = TrafficClass::call_setup;
    }
  }

  std::size_t count_frames(Duration duration) {
    caller.audio_frames.clear();
    callee.audio_frames.clear();
    stream_audio(duration);
    return std::min(caller.audio_frames.size(), callee.audio_frames.size());
  }

  link::UplinkScheduler uplink{network.add_host({9, 1}), 1000};
};

TEST_F(SaturatedPoolTest, EndsMeetAtASpareAndGetItsGuarantee) {
  fail_relays(1000);
  stream_audio(1500ms);
  EXPECT_GE(count_frames(2s), 99U);
}

// The ends learn of the new pool, but attach to none of it, so no signal reaches either.
TEST_F(CallTest, EndsMeetInANewPoolWithoutASignal) {
  connect_call();
  stream_audio(3s);
  supernodes.clear();
  stream_audio(3s);
  for (std::uint32_t index = 20; index < 28; ++index) {
    world.supernode_addresses.push_back(get_supernode_address(index));
    supernodes.try_emplace(get_supernode_address(index), world, get_supernode_address(index));
  }
  stream_audio(20s);
  expect_gaps_below(4500ms);
}

TEST_F(SaturatedPoolTest, CallKeepsEveryFrameAtTheLowRate) {
  follows_rate = true;
  fail_relays(150);
  stream_audio(5s);
  EXPECT_GE(count_frames(30s), 1500 - call::frames_per_packet_max);
  EXPECT_EQ(caller.frame_size_max, call::low_rate_frame_size);
  expect_gaps_below(1500ms);
}

TEST_F(SaturatedPoolTest, CallSkipsFramesUntilARelayHasRoom) {
  fail_relays(150);
  stream_audio(10s);
  EXPECT_GE(count_frames(30s), 4 * 30U);
  expect_gaps_below(4s);
  uplink.set_uplink_kbps(1000);
  world.config.supernode.uplink_kbps = 1000;
  stream_audio(5s);
  EXPECT_GE(count_frames(2s), 99U);
}

/// The ends know two supernodes and have a path at each. Only the first has room for a call.
struct RateLimitedCallTest : SaturatedPoolTest {
  RateLimitedCallTest() {
    follows_rate = true;
    world.supernode_addresses = {first_relay, second_relay};
    caller.sign_in({first_relay, second_relay});
    callee.sign_in({first_relay, second_relay});
    callee.publish_location();
    network.run_for(2s);
    EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
    EXPECT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
    stream_audio(3s);
    saturate_uplink(150);
    supernodes.at(second_relay).context.uplink = &uplink;
  }

  void expect_rate_limit() {
    stream_audio(15s);
    EXPECT_GE(count_frames(5s), 250 - call::frames_per_packet_max);
    EXPECT_EQ(caller.frame_size_max, call::low_rate_frame_size);
    EXPECT_EQ(callee.frame_size_max, call::low_rate_frame_size);
  }

  void expect_full_rate() {
    stream_audio(8s);
    EXPECT_GE(count_frames(10s), 499U);
    EXPECT_EQ(caller.frame_size_max, audio_frame_size_max);
    EXPECT_EQ(callee.frame_size_max, audio_frame_size_max);
  }

  const Address first_relay = get_supernode_address(0);
  const Address second_relay = get_supernode_address(1);
};

TEST_F(RateLimitedCallTest, MovesToARelayThatRestartedAfterACrash) {
  supernodes.erase(first_relay);
  expect_rate_limit();
  supernodes.try_emplace(first_relay, world, first_relay);
  expect_full_rate();
}

TEST_F(RateLimitedCallTest, MovesToARelayThatRestartedAfterADrain) {
  supernodes.at(first_relay).has_started_drain = true;
  stream_audio(5s);
  supernodes.erase(first_relay);
  expect_rate_limit();
  supernodes.try_emplace(first_relay, world, first_relay);
  expect_full_rate();
}

TEST_F(RateLimitedCallTest, MovesToAnotherRelayThatHasRoomAgain) {
  supernodes.at(first_relay).context.uplink = &uplink;
  expect_rate_limit();
  ASSERT_FALSE(caller.path.relays.empty());
  const bool uses_first_relay = caller.path.relays.front() == first_relay;
  supernodes.at(uses_first_relay ? second_relay : first_relay).context.uplink = nullptr;
  expect_full_rate();
}

TEST_F(RateLimitedCallTest, MovesToANewRelayThatOnlyARefusalNames) {
  // The request to the dead attachment then times out after the refusal.
  caller.attach_to({second_relay, first_relay});
  callee.attach_to({second_relay, first_relay});
  supernodes.erase(first_relay);
  expect_rate_limit();
  supernodes.at(second_relay).other_relay = get_supernode_address(2);
  expect_full_rate();
}

TEST_F(RateLimitedCallTest, EachEndRequestsAtMostOneRelayPerSecond) {
  supernodes.at(first_relay).context.uplink = &uplink;
  expect_rate_limit();
  const auto count_refusals = [&] {
    return supernodes.at(first_relay).refusal_count + supernodes.at(second_relay).refusal_count;
  };
  const int previous_count = count_refusals();
  EXPECT_GE(count_frames(60s), 4 * 60U);
  EXPECT_GT(count_refusals(), previous_count);
  EXPECT_LE(count_refusals() - previous_count, 2 * 60);
}

}  // namespace
}  // namespace cedarline::test
