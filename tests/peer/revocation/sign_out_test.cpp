// A device's sign-out, or another user's sign-in on it, revokes every copy of its state directory.
#include "protocol/directory/envelope.hpp"
#include "revocation_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

constexpr Duration revocation_timeout = 40s;

class SignOutTest : public RevocationWorld {
 protected:
  void expect_revocation(Duration timeout) {
    network.filter = nullptr;
    network.run_for(timeout);
    EXPECT_FALSE(has_login("ann"));
    EXPECT_FALSE(wait_until_signed_in(start_copy(backup_)));
  }

  void sign_out_in_outage() {
    cut_off_peer(device_);
    ASSERT_EQ(get_outcome(device_.run_command({sign_out})), ok);
  }

  void replace_directory_keys() {
    cluster.keys.generations =
        directory::derive_directory_keys(cluster.suite, crypto::Key{2}).generations;
    for (overlay::PeerConfig* config : {&cluster.config, &device_.config}) {
      config->network.directory_key = cluster.keys.generations[0].exchange_keys.public_key;
      config->network.ticket_keys = {cluster.keys.generations[0].ticket_keys.public_key};
    }
    cluster.restart_replicas();
  }

  WholePeer& device_ = add_user("ann");
  const Records backup_ = device_.records;
};

TEST_F(SignOutTest, LeavesNoSessionRecordByItsReply) {
  device_.write_duration = 100ms;
  ASSERT_EQ(get_outcome(device_.run_command({sign_out})), ok);
  EXPECT_EQ(device_.records.at(overlay::StateKey::session), Bytes());
  expect_revocation(0s);
}

TEST_F(SignOutTest, IsRepeatedAfterAnOutage) {
  sign_out_in_outage();
  network.run_for(10min);
  expect_revocation(revocation_timeout);
  EXPECT_EQ(device_.records.at(overlay::StateKey::session), Bytes());
}

TEST_F(SignOutTest, IsRepeatedByTheNextProcess) {
  sign_out_in_outage();
  device_.kill_process();
  network.filter = nullptr;
  device_.start_process();
  EXPECT_EQ(device_.get_status().user, "");
  expect_revocation(1s);
  EXPECT_EQ(device_.records.at(overlay::StateKey::session), Bytes());
}

TEST_F(SignOutTest, OutlastsAKeyRotation) {
  sign_out_in_outage();
  device_.kill_process();
  replace_directory_keys();
  network.filter = nullptr;
  device_.start_process();
  network.run_for(revocation_timeout);
  EXPECT_FALSE(wait_until_signed_in(start_copy(backup_), revocation_timeout));
}

TEST_F(SignOutTest, RevokesACopyThatHasResumedMeanwhile) {
  sign_out_in_outage();
  WholePeer& copy = start_copy(backup_);
  ASSERT_TRUE(wait_until_signed_in(copy));
  expect_revocation(revocation_timeout);
  EXPECT_NE(get_outcome(copy.run_command({get_profile})), ok);
}

TEST_F(SignOutTest, EndsNoLaterLogin) {
  sign_out_in_outage();
  WholePeer& other_device = add_user("ann");
  network.filter = nullptr;
  network.run_for(revocation_timeout);
  EXPECT_EQ(get_outcome(other_device.run_command({get_profile})), ok);
  EXPECT_EQ(device_.records.at(overlay::StateKey::session), Bytes());
}

TEST_F(SignOutTest, FailsIfAFullDiskCannotStoreItButErasesTheCredentials) {
  device_.disk_fault = DiskFault::full;
  cut_off_peer(device_);
  EXPECT_EQ(get_outcome(device_.run_command({sign_out})), ErrorCode::storage_failure);
  EXPECT_EQ(device_.records.at(overlay::StateKey::session), Bytes());
  expect_revocation(revocation_timeout);
}

TEST_F(SignOutTest, OnAFullDiskErasesNoEarlierRevocation) {
  device_.write_duration = 100ms;
  const Bytes record = device_.records.at(overlay::StateKey::session);
  const CommandId id = device_.submit_command(make_sign_in("bob"));
  ASSERT_TRUE(network.run_until(
      [&] { return device_.records.at(overlay::StateKey::session) != record; }, reply_deadline));
  cut_off_peer(device_);
  // An unanswered revocation does not hold the new session's output for long.
  ASSERT_TRUE(network.run_until([&] { return device_.replies.contains(id); }, 2s));
  ASSERT_EQ(get_outcome(device_.replies.at(id)), ok);
  device_.disk_fault = DiskFault::full;
  EXPECT_EQ(get_outcome(device_.run_command({sign_out})), ErrorCode::storage_failure);
  restart_peer(device_);
  expect_revocation(revocation_timeout);
}

TEST_F(SignOutTest, IsNotRefusedBelowTheMinimumVersion) {
  set_minimum_version();
  restart_peer(device_);
  network.run_for(reply_deadline);
  ASSERT_EQ(get_last_refusal(device_), ErrorCode::upgrade_required);
  ASSERT_EQ(get_outcome(device_.run_command({sign_out})), ok);
  expect_revocation(0s);
}

TEST_F(SignOutTest, UserSwitchBeforeTheResumeRevokesThePreviousUser) {
  restart_peer(device_);
  ASSERT_EQ(get_outcome(device_.run_command(make_sign_in("bob"))), ok);
  expect_revocation(1s);
  EXPECT_EQ(get_outcome(device_.run_command({get_profile})), ok);
}

TEST_F(SignOutTest, UserSwitchThatIsKilledAfterItsFirstWriteRevokesThePreviousUser) {
  network.run_for(30s);
  device_.write_duration = 1s;
  const Bytes record = device_.records.at(overlay::StateKey::session);
  device_.submit_command(make_sign_in("bob"));
  ASSERT_TRUE(network.run_until(
      [&] { return device_.records.at(overlay::StateKey::session) != record; }, reply_deadline));
  restart_peer(device_);
  expect_revocation(reply_deadline);
}

TEST_F(SignOutTest, UserSwitchThatAFullDiskHasRefusedIsInNoLaterWrite) {
  device_.disk_fault = DiskFault::full;
  ASSERT_EQ(get_outcome(device_.run_command(make_sign_in("bob"))), ErrorCode::storage_failure);
  // The survey of the replicas writes the record, and no retry of the sign-in gets through.
  network.filter = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::password_request);
  };
  device_.disk_fault = DiskFault::none;
  network.run_for(30s);
  network.filter = nullptr;
  restart_peer(device_);
  EXPECT_TRUE(wait_until_signed_in(device_));
  EXPECT_EQ(device_.get_status().user, "ann");
}

TEST_F(SignOutTest, RefusedUserSwitchRevokesNothing) {
  device_.write_duration = 6s;
  ASSERT_EQ(get_outcome(device_.run_command(make_sign_in("bob"))), ErrorCode::storage_failure);
  device_.run_command(make_sign_in("bob", "wrong"));
  network.run_for(revocation_timeout);
  device_.write_duration = {};
  restart_peer(device_);
  network.run_for(reply_deadline);
  EXPECT_TRUE(has_login("ann"));
}

}  // namespace
}  // namespace cedarline::test
