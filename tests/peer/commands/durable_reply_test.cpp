// What a reply has acknowledged holds after an immediate kill, although the directory is away.
#include <gtest/gtest.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class DurableReplyTest : public testing::Test, public CommandWorld {
 protected:
  DurableReplyTest() {
    for (int index = 0; index < 36; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    ann = &add_user("ann");
    bob = &add_user("bob");
    CEDARLINE_CHECK(!ann->run_command({add_contact, "bob"}).error);
    CEDARLINE_CHECK(!bob->run_command({add_contact, "ann"}).error);
    network.run_for(2min);
  }

  void restart_in_outage(WholePeer& device) {
    device.kill_process();
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
    network.run_for(30s);
    device.start_process();
    network.run_for(10s);
  }

  WholePeer& add_slow_device(Duration write_duration) {
    ann->kill_process();
    WholePeer& device = add_peer();
    device.write_duration = write_duration;
    return device;
  }

  void expect_lists_and_ring(WholePeer& device) {
    EXPECT_EQ(device.run_command({list_contacts}).contacts.size(), 1);
    EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

TEST_F(DurableReplyTest, NewDeviceThatIsKilledAtItsSignedInEventHasItsListsAndRings) {
  WholePeer& device = add_slow_device(20ms);
  device.submit_command(make_sign_in("ann"));
  ASSERT_TRUE(network.run_until([&] { return device.count_events(EventKind::signed_in) > 0; },
                                reply_deadline));
  EXPECT_EQ(device.replies.size(), 1);
  restart_in_outage(device);
  expect_lists_and_ring(device);
}

TEST_F(DurableReplyTest, SharedDeviceThatIsKilledAtTheReplyHasTheNewUsersLists) {
  WholePeer& device = add_slow_device(20ms);
  ASSERT_EQ(get_outcome(device.run_command(make_sign_in("carl"))), ok);
  ASSERT_EQ(get_outcome(device.run_command(make_sign_in("ann"))), ok);
  restart_in_outage(device);
  expect_lists_and_ring(device);
}

TEST_F(DurableReplyTest, ListsThatMissTheDeadlineDoNotDelayTheReplyPastIt) {
  WholePeer& device = add_slow_device(2s);
  EXPECT_EQ(run_together(device, {make_sign_in("ann")}), Outcomes{ok});
  EXPECT_EQ(device.count_events(EventKind::signed_in), 1);
}

TEST_F(DurableReplyTest, RevocationThatTheDeviceCannotStoreIsNotAcknowledged) {
  const Command policy{.kind = set_call_policy, .call_policy = CallPolicy::contacts};
  for (const Command& command : {Command{block_user, "carl"}, {remove_contact, "bob"}, policy}) {
    ann->disk_fault = DiskFault::read_only;
    EXPECT_EQ(get_outcome(ann->run_command(command)), ErrorCode::outcome_unknown);
    ann->disk_fault = DiskFault::none;
    EXPECT_EQ(get_outcome(ann->run_command(command)), ok);
  }
  ann->write_duration = 1min;
  EXPECT_EQ(get_outcome(ann->run_command({block_user, "dora"})), ErrorCode::outcome_unknown);
  EXPECT_TRUE(get_account("ann").has_blocked(crypto::derive_user_id("dora")));
}

TEST_F(DurableReplyTest, BlockOnAFullDiskIsAcknowledgedAndHolds) {
  ann->disk_fault = DiskFault::full;
  ASSERT_EQ(get_outcome(ann->run_command({block_user, "bob"})), ok);
  ann->disk_fault = DiskFault::none;
  restart_in_outage(*ann);
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

struct InterruptedChangesTest : DurableReplyTest, testing::WithParamInterface<int> {};

TEST_P(InterruptedChangesTest, DeviceThatIsKilledBeforeTheRepliesRingsInAnOutage) {
  const std::vector<std::vector<Command>> scripts{
      {{remove_contact, "carl"}, {add_contact, "dora"}},
      {{block_user, "dora"}, {unblock_user, "dora"}, {block_user, "dora"}},
      {{add_contact, "dora"}, {remove_contact, "carl"}}};
  const std::vector<Command>& commands = scripts.at(GetParam());
  ASSERT_EQ(get_outcome(ann->run_command({add_contact, "carl"})), ok);
  network.run_for(5s);
  const std::uint32_t old_version = get_account("ann").list_version;
  ann->write_duration = 100ms;
  for (const Command& command : commands) {
    ann->submit_command(command);
    network.run_for(GetParam() == 2 ? 0ms : 10ms);
  }
  ASSERT_TRUE(network.run_until(
      [&] { return get_account("ann").list_version == old_version + commands.size(); }, 1s));
  ann->kill_process();
  network.run_for(30s);
  restart_in_outage(*ann);
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
}

INSTANTIATE_TEST_SUITE_P(Scripts, InterruptedChangesTest, testing::Range(0, 3));

TEST_F(DurableReplyTest, DeviceThatWasKilledDuringAnAdditionRingsThroughLaterWitnesses) {
  ann->submit_command({add_contact, "carl"});
  ASSERT_TRUE(network.run_until([&] { return get_account("ann").contacts.size() == 2; }, 1s));
  ann->kill_process();
  for (std::size_t index = 0; index < 24; ++index) {
    const std::string name = "successor" + std::to_string(index);
    cluster.import_account({.name = name}, password);
    add_user(name, SupernodeMode::always);
    peers[index].kill_process();
    network.run_for(index % 6 == 5 ? 1min : 0s);
  }
  restart_in_outage(*ann);
  network.run_for(30s);
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
}

TEST_F(DurableReplyTest, WritesOfASignInDelayNeitherARingNorACallControl) {
  WholePeer& device = add_slow_device(1400ms);
  const CommandId sign_in_id = device.submit_command(make_sign_in("ann"));
  ASSERT_TRUE(wait_until_signed_in(device));
  const CommandId control_id = device.submit_command({.kind = hang_up, .call_id = CallId{7}});
  EXPECT_TRUE(device.replies.contains(control_id));
  ASSERT_FALSE(device.replies.contains(sign_in_id));
  const TimePoint grant_time = network.now;
  network.run_for(200ms);
  ASSERT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
  ASSERT_LT(network.now, grant_time + device.write_duration);
  EXPECT_EQ(device.count_events(EventKind::signed_in), 1);
  EXPECT_EQ(device.count_events(EventKind::ringing), 1);
}

}  // namespace
}  // namespace cedarline::test
