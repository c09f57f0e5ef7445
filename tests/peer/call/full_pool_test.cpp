// Calls in a pool that is short of uplink, and has no candidate to promote.
#include <list>

#include "peer/call/call_fixture.hpp"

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
      supernode.relay.set_recovery_reserve(1.0 / 3);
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
          client.manager.send_audio(network.now, connected_ends.at(&client),
                                    as_byte_view(audio_text));
        }
      }
      network.run_for(audio_frame_interval);
    }
  }

  std::list<CallClient> clients;
  std::map<const CallClient*, CallId> connected_ends;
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

struct OverbookedPoolTest : FullPoolTest {
  OverbookedPoolTest() : FullPoolTest(true) {}
};

// A ringing call holds no uplink, because most become direct.
TEST_F(OverbookedPoolTest, ExpectedFailureCallsThatRangTogetherSurviveTheLossOfAQuarter) {
  stream_all_calls(5s);
  supernodes.erase(get_supernode_address(2));
  supernodes.erase(get_supernode_address(5));
  stream_all_calls(25s);
  for (const auto& [client, id] : connected_ends) {
    EXPECT_EQ(client->find_event(EventKind::call_ended), nullptr) << client->name;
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

}  // namespace
}  // namespace cedarline::test
