// Calls in a full pool of four supernodes, of which one has most of the uplink and is lost.
#include <list>
#include <ranges>

#include "link/uplink_scheduler.hpp"
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct UnevenPoolTest : CallTest {
  static constexpr std::uint32_t small_uplink_kbps = 540;
  static constexpr std::uint32_t pool_size = 4;

  UnevenPoolTest() {
    follows_rate = true;
    world.config.supernode.uplink_kbps = small_uplink_kbps;
    world.supernode_addresses.resize(pool_size);
    supernodes.erase(supernodes.find(get_supernode_address(pool_size)), supernodes.end());
    for (auto& [address, supernode] : supernodes) {
      supernode.relay.set_pool_exhausted(true);
      supernode.relay.set_pool_utilization(1);
    }
  }

  /// Every client is attached to the large supernode, and to two of the others.
  CallClient& add_client() {
    const auto index = static_cast<std::uint32_t>(clients.size());
    CallClient& client = clients.emplace_back(
        world, Address{10 + index % 80, static_cast<std::uint16_t>(1 + index / 80)},
        "user" + std::to_string(index));
    client.sign_in(has_two_supernodes
                       ? overlay::AddressList{get_supernode_address(0), get_supernode_address(1)}
                       : overlay::AddressList{get_supernode_address(0),
                                              get_supernode_address(1 + index % 3),
                                              get_supernode_address(1 + (index + 1) % 3)});
    client.publish_location();
    return client;
  }

  bool try_add_call() {
    CallClient& dialer = add_client();
    CallClient& answerer = add_client();
    stream_all_calls(500ms);
    const CallId id{clients.size()};
    const CommandId dial =
        dialer.send_command({.kind = CommandKind::call, .user = answerer.name, .call_id = id});
    while (!dialer.replies.contains(dial)) {
      stream_all_calls(100ms);
    }
    if (dialer.replies.at(dial).error) {
      return false;
    }
    answerer.send_command({.kind = CommandKind::answer, .call_id = id});
    connected_ends.insert(connected_ends.end(), {{&dialer, id}, {&answerer, id}});
    return true;
  }

  void stream_all_calls(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end;) {
      for (const auto& [client, id] : connected_ends) {
        send_frame(*client, as_byte_view(audio_text), id);
      }
      network.run_for(audio_frame_interval);
    }
  }

  /// Fills the pool with calls, and then removes the supernode that has `share` of its uplink.
  void expect_calls_to_survive_loss(double share) {
    const double pool_kbps = (pool_size - 1) * small_uplink_kbps / (1 - share);
    large_uplink.set_uplink_kbps(static_cast<std::uint32_t>(share * pool_kbps));
    supernodes.at(get_supernode_address(0)).context.uplink = &large_uplink;
    while (try_add_call()) {
    }
    // Calls of 135 kbit/s hold over 70% of the pool.
    ASSERT_GT(135 * connected_ends.size() / 2, 0.7 * pool_kbps);
    supernodes.erase(get_supernode_address(0));
    stream_all_calls(25s);
    const auto is_dropped = [](const auto& end) {
      return end.first->find_event(EventKind::call_ended) != nullptr ||
             end.first->get_audio_gap_max() >= 10s;
    };
    EXPECT_EQ(std::ranges::count_if(connected_ends, is_dropped), 0)
        << "of " << connected_ends.size() << " ends";
  }

  link::UplinkScheduler large_uplink{network.add_host({9, 1}), small_uplink_kbps};
  bool has_two_supernodes = false;
  std::list<CallClient> clients;
  std::vector<std::pair<CallClient*, CallId>> connected_ends;
};

TEST_F(UnevenPoolTest, CallsSurviveTheLossOfHalfOfTheUplink) { expect_calls_to_survive_loss(0.5); }

TEST_F(UnevenPoolTest, CallsSurviveTheLossOfThreeQuartersOfTheUplink) {
  expect_calls_to_survive_loss(0.75);
}

// The others have no room for the low rate of every call.
TEST_F(UnevenPoolTest, CallsSurviveTheLossOfMostOfTheUplink) { expect_calls_to_survive_loss(0.85); }

// journal/bugs/full-relay-starves-some-calls.md
TEST_F(UnevenPoolTest, CallsOfOneFullRelayGetSimilarShares) {
  world.config.allows_direct_media = false;
  world.config.supernode.uplink_kbps = 256;
  large_uplink.set_uplink_kbps(20'000);
  supernodes.at(get_supernode_address(0)).context.uplink = &large_uplink;
  supernodes.erase(supernodes.find(get_supernode_address(2)), supernodes.end());
  world.supernode_addresses.resize(2);
  has_two_supernodes = true;
  for (int call_count = 0; call_count < 20; ++call_count) {
    ASSERT_TRUE(try_add_call());
  }
  stream_all_calls(5s);
  supernodes.erase(get_supernode_address(0));
  stream_all_calls(45s);
  // The queue of that class overflows at each burst of notices.
  supernodes.at(get_supernode_address(1)).transport.dropped_class = TrafficClass::relay_setup;
  stream_all_calls(5s);
  for (CallClient& client : clients) {
    client.audio_frames.clear();
  }
  stream_all_calls(30s);
  const auto [count_min, count_max] = std::ranges::minmax(
      clients | std::views::transform([](auto& client) { return client.audio_frames.size(); }));
  EXPECT_GT(2 * count_min, count_max);
  EXPECT_GT(count_min, 30 * call::frames_per_packet_max);
}

// journal/bugs/calls-drop-in-saturated-pool.md#equal-shares
TEST_F(UnevenPoolTest, ExpectedFailureCallsSurviveTheLossOfNearlyAllOfTheUplink) {
  expect_calls_to_survive_loss(0.9);
}

}  // namespace
}  // namespace cedarline::test
