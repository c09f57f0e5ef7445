// The user of a network's only supernode, whose NAT returns nothing that it sends to itself.
#include <gtest/gtest.h>

#include "peer/commands/command_world.hpp"

namespace cedarline::test {
namespace {

struct HairpinTest : testing::TestWithParam<SupernodeMode>, CommandWorld {
  HairpinTest() {
    network.filter = [](const Packet& packet) {
      return packet.source != packet.destination.address;
    };
  }

  void expect_call(WholePeer& caller, WholePeer& callee, CallId id) {
    ASSERT_EQ(get_outcome(caller.run_command(
                  {.kind = CommandKind::call, .user = callee.get_status().user, .call_id = id})),
              ok);
    ASSERT_EQ(get_outcome(callee.run_command({.kind = CommandKind::answer, .call_id = id})), ok);
    network.run_for(1min);
    EXPECT_EQ(get_outcome(caller.run_command({.kind = CommandKind::hang_up, .call_id = id})), ok);
    network.run_for(5s);
  }
};

TEST_P(HairpinTest, UserOfTheOnlySupernodeCallsAndIsCalled) {
  WholePeer& supernode = add_user("ann", GetParam());
  WholePeer& client = add_user("bob");
  const TimePoint deadline = network.now + 2min;
  ASSERT_TRUE(client.wait_until_attached(deadline - network.now));
  ASSERT_TRUE(supernode.wait_until_attached(deadline - network.now));
  network.run_for(2s);
  expect_call(client, supernode, CallId{1});
  expect_call(supernode, client, CallId{2});
}

// journal/bugs/sole-supernode-without-hairpin-is-uncallable.md
TEST_P(HairpinTest, ExpectedFailureOtherClientBehindTheSameNatAttaches) {
  const WholePeer& supernode = add_user("ann", GetParam());
  WholePeer& neighbor = add_peer();
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != supernode.host.address ||
           (packet.source != supernode.host.address && packet.source != neighbor.host.address);
  };
  ASSERT_EQ(get_outcome(neighbor.run_command(make_sign_in("bob"))), ok);
  EXPECT_TRUE(neighbor.wait_until_attached(2min));
}

INSTANTIATE_TEST_SUITE_P(Modes, HairpinTest,
                         testing::Values(SupernodeMode::always, SupernodeMode::automatic));

}  // namespace
}  // namespace cedarline::test
