// A creation can be a device's first request, and has no automatic retries.
#include <gtest/gtest.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

Command make_creation(int index) {
  return {CommandKind::create_account, "new" + std::to_string(index), "a password"};
}

TEST(AccountCreationTest, FindsTheOnlyReplicaThatIsReachableOverTcp) {
  for (const std::uint32_t replica_count : {3, 5, 6}) {
    DirectoryWorld world(replica_count);
    world.network.filter = [&](const Packet& packet) {
      return !world.cluster.is_replica(packet.destination.address) ||
             (packet.destination.protocol != Protocol::udp &&
              packet.destination.address == world.cluster.config.network.replicas.front());
    };
    for (int index = 0; index < 20; ++index) {
      EXPECT_FALSE(world.add_device().run_command(make_creation(index)).error) << replica_count;
    }
  }
}

TEST(AccountCreationTest, RetransmissionOfABackdatedCreationDoesNotUndoADeletion) {
  DirectoryWorld world;
  SessionDevice& owner = world.add_signed_in_device("ann");
  SessionDevice& unattended = world.add_device();
  unattended.get_context().sign_in_time_max = world.network.now;
  std::vector<Packet> lost_packets;
  world.record_packets(unattended, lost_packets, /*is_delivered=*/false);
  Command command = world.make_sign_in("ann");
  command.kind = CommandKind::create_account;
  const CommandId id = unattended.start_command(command);
  world.network.run_for(2500ms);
  command.kind = CommandKind::delete_account;
  ASSERT_FALSE(owner.run_command(command).error);
  world.network.filter = nullptr;
  world.network.run_for(reply_deadline);
  ASSERT_TRUE(unattended.replies.at(id).error);
  EXPECT_EQ(unattended.replies.at(id).error->code, ErrorCode::superseded);
}

TEST(AccountCreationTest, RepetitionUsesTheSlotOfItsRefusal) {
  DirectoryWorld world(1, harness::get_model_suite());
  world.add_users(100);
  world.cluster.set_sign_in_capacity(10);
  // Each device signs in again at its grant, so the backlog stays.
  std::vector<std::ptrdiff_t> grant_counts(world.devices.size());
  const auto keep_backlog = [&] {
    for (std::size_t index = 0; index < grant_counts.size(); ++index) {
      SessionDevice& device = world.devices[index];
      const std::ptrdiff_t grant_count = device.count_events(EventKind::signed_in);
      if (std::exchange(grant_counts[index], grant_count) != grant_count) {
        device.start_command(world.make_sign_in(device.get_session().get_user_name()));
      }
    }
  };
  const auto run_with_backlog = [&](Duration duration) {
    for (const TimePoint end = world.network.now + duration; world.network.now < end;) {
      keep_backlog();
      world.network.run_for(std::min<Duration>(20ms, end - world.network.now));
    }
  };
  run_with_backlog(20s);
  for (int index = 0; index < 5; ++index) {
    SessionDevice& device = world.add_device();
    const Error refusal = device.run_command(make_creation(index)).error.value();
    ASSERT_GT(refusal.retry_after, command_timeout);
    run_with_backlog(refusal.retry_after);
    EXPECT_FALSE(device.run_command(make_creation(index)).error);
  }
}

}  // namespace
}  // namespace cedarline::test
