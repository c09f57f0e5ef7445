#include <gmock/gmock.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class WriteOutcomeTest : public testing::Test, public CommandWorld {
 protected:
  /// Copies the device's state, changes the password, and expects only the copy to be refused.
  void expect_change_to_revoke_copy(WholePeer& device, const std::string& old_password) {
    WholePeer& copy = add_peer();
    copy.records = device.records;
    ASSERT_FALSE(device.run_command(make_password_change(old_password, "last")).error);
    network.run_for(60s);
    restart_peer(copy);
    EXPECT_FALSE(wait_until_signed_in(copy));
    restart_peer(device);
    EXPECT_TRUE(wait_until_signed_in(device, 60s));
  }
};

TEST_F(WriteOutcomeTest, PasswordChangeRevokesACopyFromAfterARefusedChange) {
  WholePeer& device = add_user("ann");
  ASSERT_EQ(get_outcome(device.run_command(make_password_change("wrong", "second"))),
            ErrorCode::wrong_password);
  expect_change_to_revoke_copy(device, password);
}

TEST_F(WriteOutcomeTest, AppliedWriteIsNotRefusedAfterManyStartsOfAClone) {
  WholePeer& device = add_user("ann");
  WholePeer& clone = add_peer();
  clone.records = device.records;
  clone.has_route = false;
  for (int start = 1; start < 1024; ++start) {
    restart_peer(clone);
  }
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != device.host.address;
  };
  const CommandId id = device.submit_command(make_update("Ann"));
  network.run_for(100ms);
  clone.has_route = true;
  for (int start = 0; start < 2; ++start) {
    restart_peer(clone);
    ASSERT_TRUE(wait_until_signed_in(clone));
  }
  network.filter = nullptr;
  network.run_for(reply_deadline);
  ASSERT_EQ(get_account("ann").display_name, "Ann");
  EXPECT_EQ(get_outcome(device.replies.at(id)), ErrorCode::outcome_unknown);
}

TEST_F(WriteOutcomeTest, PasswordChangeRevokesACopyFromAfterALostChange) {
  WholePeer& device = add_user("ann");
  cut_off_peer(device);
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "second"))),
            ErrorCode::outcome_unknown);
  network.filter = nullptr;
  expect_change_to_revoke_copy(device, password);
}

TEST_F(WriteOutcomeTest, PasswordChangeRevokesACopyFromAfterAnUnacknowledgedChange) {
  WholePeer& device = add_user("ann");
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != device.host.address;
  };
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "second"))),
            ErrorCode::outcome_unknown);
  network.filter = nullptr;
  expect_change_to_revoke_copy(device, "second");
}

TEST_F(WriteOutcomeTest, RetriedPasswordChangeSucceedsOnASlowDiskAndRevokesACopy) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 6s;
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "last"))),
            ErrorCode::storage_failure);
  network.run_for(2s);
  expect_change_to_revoke_copy(device, password);
}

TEST_F(WriteOutcomeTest, CopyIsRevokedAsSoonAsThePasswordHasChangedAfterALostChange) {
  WholePeer& device = add_user("ann");
  const auto old_verifier = get_account("ann").password_verifier;
  cut_off_peer(device);
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "second"))),
            ErrorCode::outcome_unknown);
  network.filter = nullptr;
  WholePeer& copy = add_peer();
  copy.records = device.records;
  device.submit_command(make_password_change(password, "last"));
  ASSERT_TRUE(network.run_until(
      [&] { return get_account("ann").password_verifier != old_verifier; }, reply_deadline));
  device.kill_process();
  restart_peer(copy);
  EXPECT_FALSE(wait_until_signed_in(copy));
  device.start_process();
  EXPECT_TRUE(wait_until_signed_in(device));
}

// Until a write ends, the device's disk equals the copy, so neither may resume.
TEST_F(WriteOutcomeTest, RetriedChangeOnASlowDiskRevokesACopyDespiteAKill) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 6s;
  device.run_command(make_password_change(password, "last"));
  network.run_for(2s);
  WholePeer& copy = add_peer();
  copy.records = device.records;
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "last"))), ok);
  device.kill_process();
  restart_peer(copy);
  EXPECT_FALSE(wait_until_signed_in(copy));
  device.write_duration = {};
  device.start_process();
  EXPECT_FALSE(wait_until_signed_in(device));
  EXPECT_EQ(device.events.back().error.code, ErrorCode::not_signed_in);
  EXPECT_EQ(device.count_events(EventKind::superseded), 0);
}

TEST_F(WriteOutcomeTest, RetriedChangeOnARecoveredDiskKeepsTheDeviceDespiteAKill) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 6s;
  device.run_command(make_password_change(password, "last"));
  network.run_for(2s);
  device.write_duration = 200ms;
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "last"))), ok);
  restart_peer(device);
  EXPECT_TRUE(wait_until_signed_in(device));
}

TEST_F(WriteOutcomeTest, DelayedCopyCannotCommitOnceTheDirectoryIsReachable) {
  WholePeer& device = add_user("ann");
  network.filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == device.host.address ? 40s : 0s;
    return true;
  };
  ASSERT_EQ(get_outcome(device.run_command({block_user, "bob"})), ErrorCode::outcome_unknown);
  network.run_for(4s);
  network.filter = nullptr;
  network.run_for(60s);
  EXPECT_THAT(get_account("ann").blocked, testing::IsEmpty());
}

TEST_F(WriteOutcomeTest, WriteThatCouldNotBeSentIsNotSentLater) {
  add_supernode();
  WholePeer& device = add_user("ann");
  ASSERT_TRUE(device.wait_until_attached(2s));
  device.has_route = false;
  network.run_for(45s);
  EXPECT_EQ(get_outcome(device.run_command({add_contact, "bob"})), ErrorCode::unavailable);
  device.restore_route();
  network.run_for(10s);
  EXPECT_THAT(get_account("ann").contacts, testing::IsEmpty());
}

}  // namespace
}  // namespace cedarline::test
