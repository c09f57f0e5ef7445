// Prints nothing by itself. Each phase of 200 operations is one dump of
//   valgrind --tool=callgrind --collect-atstart=no --toggle-collect='*run_supernode_input*'
// or, for the directory, of --toggle-collect='cedarline::directory::Directory::handle_*'.
#include <valgrind/callgrind.h>

#include <gtest/gtest.h>

#include "peer/peer.hpp"
#include "support/directory_cluster.hpp"
#define private public
#include "peer/commands/command_world.hpp"

namespace cedarline::test {

[[gnu::noipa]] void run_supernode_input(Node& node, TimePoint now, const Endpoint& source,
                                        ByteView datagram) {
  node.handle_datagram(now, source, datagram);
  [[maybe_unused]] const volatile auto timeout = node.poll_timeout().time_since_epoch().count();
}

struct CountedNode final : Node {
  explicit CountedNode(Node& node) : node(node) {}
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    run_supernode_input(node, now, source, datagram);
  }
  void handle_timeout(TimePoint now) override { node.handle_timeout(now); }
  TimePoint poll_timeout() const override { return node.poll_timeout(); }
  Node& node;
};

TEST(InstructionCountTest, RunsEachPhase) {
  constexpr int pair_count = 20;
  constexpr int round_count = 10;
  CommandWorld world;
  world.network.one_way_delay = 100us;
  world.cluster.config.supernode.uplink_kbps = 1'000'000;
  world.add_supernode();
  CountedNode supernode(world.peers.front());
  world.peers.front().host.node = &supernode;
  const auto get_name = [](int index) { return "user" + std::to_string(index); };
  for (int index = 0; index < 4 * pair_count; ++index) {
    world.cluster.config.allows_direct_media = index < 2 * pair_count;
    world.cluster.import_account({.name = get_name(index)}, CommandWorld::password);
    world.add_user(get_name(index));
  }
  world.network.run_for(30s);
  const auto get_peer = [&](int index) -> WholePeer& { return world.peers[1 + index]; };
  std::uint64_t call_count = 0;
  const auto run_calls = [&](int first, int shift, int frame_count) {
    const std::uint64_t first_id = std::exchange(call_count, call_count + pair_count) + 1;
    const auto get_callee = [&](int pair) { return first + pair_count + (pair + shift) % pair_count; };
    const auto wait_for_callees = [&](EventKind kind) {
      ASSERT_TRUE(world.network.run_until(
          [&] {
            return std::ranges::all_of(std::views::iota(0, pair_count), [&](int pair) {
              return get_peer(get_callee(pair)).count_events(kind) > 0;
            });
          },
          5s));
    };
    for (int pair = 0; pair < pair_count; ++pair) {
      get_peer(get_callee(pair)).events.clear();
      get_peer(first + pair).submit_command({.kind = CommandKind::call, .user = get_name(get_callee(pair)), .call_id = CallId{first_id + pair}});
    }
    wait_for_callees(EventKind::ringing);
    for (int pair = 0; pair < pair_count; ++pair) {
      get_peer(get_callee(pair)).submit_command({.kind = CommandKind::answer, .call_id = CallId{first_id + pair}});
    }
    wait_for_callees(EventKind::call_connected);
    for (int frame = 0; frame < frame_count; ++frame) {
      for (int pair = 0; pair < pair_count; ++pair) {
        for (const int index : {first + pair, get_callee(pair)}) {
          EXPECT_TRUE(get_peer(index).peer_->send_audio(world.network.now, CallId{first_id + pair}, Bytes(100)));
        }
      }
      world.network.run_for(20ms);
      if (frame == frame_count - 6) {
        CALLGRIND_ZERO_STATS;
      }
    }
    if (frame_count > 0) {
      CALLGRIND_DUMP_STATS_AT("relay");
    }
    for (int pair = 0; pair < pair_count; ++pair) {
      get_peer(first + pair).submit_command({.kind = CommandKind::hang_up, .call_id = CallId{first_id + pair}});
    }
    wait_for_callees(EventKind::call_ended);
    world.network.run_for(150ms);
  };
  CALLGRIND_START_INSTRUMENTATION;
  for (const int first : {0, 2 * pair_count}) {
    CALLGRIND_ZERO_STATS;
    for (int round = 0; round < round_count; ++round) {
      run_calls(first, round, 0);
    }
    CALLGRIND_DUMP_STATS_AT(first == 0 ? "direct_call" : "relayed_call");
  }
  run_calls(2 * pair_count, 0, 110);
  // Without a supernode, the directory does little besides the sign-ins.
  for (WholePeer& peer : world.peers) {
    peer.kill_process();
  }
  CommandWorld other;
  const auto wait_for_sign_ins = [&] {
    ASSERT_TRUE(other.network.run_until(
        [&] { return std::ranges::all_of(other.peers, [](const WholePeer& peer) { return peer.get_status().is_signed_in; }); }, 5s));
  };
  for (int index = 0; index < pair_count * round_count; ++index) {
    other.cluster.import_account({.name = get_name(index)}, CommandWorld::password);
  }
  CALLGRIND_ZERO_STATS;
  for (int index = 0; index < pair_count * round_count; ++index) {
    other.add_peer().submit_command(CommandWorld::make_sign_in(get_name(index)));
  }
  wait_for_sign_ins();
  CALLGRIND_DUMP_STATS_AT("password_sign_in");
  other.network.run_for(1s);
  CALLGRIND_ZERO_STATS;
  std::ranges::for_each(other.peers, &CommandWorld::restart_peer);
  wait_for_sign_ins();
  CALLGRIND_DUMP_STATS_AT("resume");
}

}  // namespace cedarline::test
