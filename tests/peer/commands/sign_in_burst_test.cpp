#include <gtest/gtest.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

// Each start derives keys, and a sign-in that has started ends in an event.
TEST(SignInBurstTest, OnlyTheLastOfTheLateCommandsIsStarted) {
  CommandWorld world;
  WholePeer& device = world.add_peer();
  device.has_route = false;
  std::vector<Command> commands(1000, CommandWorld::make_sign_in("ann"));
  commands.push_back(CommandWorld::make_sign_in("bob"));
  world.run_together(device, commands);
  EXPECT_LE(device.count_events(EventKind::sign_in_refused), 3);
  for (const auto& [id, reply] : device.replies) {
    EXPECT_GT(reply.error.value().retry_after, Duration{});
  }
  device.restore_route();
  ASSERT_TRUE(world.wait_until_signed_in(device));
  EXPECT_EQ(device.get_status().user, "bob");
  EXPECT_FALSE(device.run_command({CommandKind::get_profile}).error);
}

}  // namespace
}  // namespace cedarline::test
