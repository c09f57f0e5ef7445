// A password change revokes the earlier certificate also if its device never replaces it.
#include "directory/core/session_table.hpp"
#include "protocol/directory/replacement.hpp"
#include "revocation_world.hpp"
#include "wire/datagram.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using directory::replacement_timeout;

class PasswordChangeTest : public RevocationWorld {
 protected:
  PasswordChangeTest() {
    add_supernode();
    ann_ = &add_user("ann");
    bob_ = &add_user("bob");
    network.run_for(30s);
  }

  void change_password_during_call() {
    call_id_ = ann_->run_command({call, "bob"}).call_id;
    ASSERT_EQ(get_outcome(bob_->run_command({.kind = answer, .call_id = call_id_})), ok);
    network.run_for(1s);
    ASSERT_EQ(get_outcome(ann_->run_command(make_password_change(password, "new"))), ok);
  }

  /// A rise revokes every earlier certificate, at the directory and at the witnesses.
  std::uint32_t get_stored_login_epoch() {
    return directory::SessionTable(cluster.replicas.back().store)
        .find_row(crypto::derive_user_id("ann"))
        ->epoch;
  }

  void cut_ann_off_from_directory() {
    network.filter = [this](const Packet& packet) {
      const auto header = wire::parse_header(packet.datagram);
      return !cluster.is_replica(packet.destination.address) ||
             (packet.source != ann_->host.address && header->family != wire::Family::tunnel);
    };
  }

  void expect_call_to_last_and_replacement_to_follow() {
    EXPECT_EQ(ann_->count_events(EventKind::call_ended) + bob_->count_events(EventKind::call_ended),
              0);
    ASSERT_EQ(get_outcome(ann_->run_command({.kind = hang_up, .call_id = call_id_})), ok);
    network.run_for(reply_deadline);
    expect_ann_to_ring();
  }

  void expect_ann_to_ring() {
    EXPECT_GT(get_login_epoch(ann_->get_status().epoch), 1);
    EXPECT_EQ(ann_->count_events(EventKind::superseded), 0);
    EXPECT_EQ(get_outcome(add_user("carl").run_command({call, "ann"})), ok);
  }

  WholePeer* ann_ = nullptr;
  WholePeer* bob_ = nullptr;
  CallId call_id_{};
};

TEST_F(PasswordChangeTest, CertificateOfAKilledDeviceExpires) {
  change_password_during_call();
  network.run_for(5s);
  ann_->kill_process();
  network.run_for(replacement_timeout + 2s);
  EXPECT_EQ(get_stored_login_epoch(), 2);
  ann_->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann_));
  network.run_for(reply_deadline);
  expect_ann_to_ring();
}

TEST_F(PasswordChangeTest, ExpiryOutlastsARestartOfEveryReplica) {
  change_password_during_call();
  ann_->kill_process();
  cluster.restart_replicas();
  network.run_for(replacement_timeout + 5s);
  EXPECT_EQ(get_stored_login_epoch(), 2);
}

TEST_F(PasswordChangeTest, RunningDeviceKeepsItsCertificateDuringItsCallAndAnOutage) {
  change_password_during_call();
  network.run_for(1min);
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  network.run_for(1min);
  cluster.restart_replicas();
  network.run_for(1min);
  EXPECT_EQ(get_stored_login_epoch(), 1);
  expect_call_to_last_and_replacement_to_follow();
}

TEST_F(PasswordChangeTest, ExpiryEndsNoCallOfADeviceThatIsCutOffFromTheDirectory) {
  change_password_during_call();
  cut_ann_off_from_directory();
  network.run_for(1min);
  EXPECT_EQ(get_stored_login_epoch(), 2);
  network.filter = nullptr;
  network.run_for(3min);
  expect_call_to_last_and_replacement_to_follow();
}

TEST_F(PasswordChangeTest, SessionOfAnExpiredCertificateKeepsItsAccountCommands) {
  change_password_during_call();
  cut_ann_off_from_directory();
  network.run_for(replacement_timeout + 2s);
  ASSERT_EQ(get_stored_login_epoch(), 2);
  network.filter = nullptr;
  cluster.restart_replicas();
  network.run_for(reply_deadline);
  EXPECT_EQ(get_outcome(ann_->run_command({block_user, "dora"})), ok);
  EXPECT_EQ(get_outcome(ann_->run_command(make_password_change("new", "third"))), ok);
  network.run_for(1min);
  EXPECT_EQ(get_outcome(ann_->run_command({.kind = set_presence, .presence = Presence::away})), ok);
  EXPECT_EQ(get_outcome(ann_->run_command(make_update("Ann"))), ok);
  expect_call_to_last_and_replacement_to_follow();
}

TEST_F(PasswordChangeTest, InvisibilityEndsNoCallOfAnExpiredCertificate) {
  change_password_during_call();
  cut_ann_off_from_directory();
  network.run_for(replacement_timeout + 2s);
  ASSERT_EQ(get_stored_login_epoch(), 2);
  network.filter = nullptr;
  ASSERT_EQ(get_outcome(ann_->run_command({.kind = set_presence, .presence = Presence::invisible})),
            ok);
  network.run_for(3min);
  EXPECT_EQ(ann_->count_events(EventKind::call_ended) + bob_->count_events(EventKind::call_ended),
            0);
}

TEST_F(PasswordChangeTest, OperatorsSignOutEndsTheSessionOfAnExpiredCertificate) {
  change_password_during_call();
  cut_ann_off_from_directory();
  network.run_for(replacement_timeout + 2s);
  cut_off_peer(*ann_);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  network.filter = nullptr;
  EXPECT_NE(get_outcome(ann_->run_command(make_update("Ann"))), ok);
  EXPECT_EQ(get_account("ann").display_name, "");
}

TEST_F(PasswordChangeTest, SessionOfAnExpiredCertificateHearsOfItsPartysTakeover) {
  change_password_during_call();
  ASSERT_EQ(get_outcome(bob_->run_command({.kind = set_presence, .presence = Presence::invisible})),
            ok);
  cut_ann_off_from_directory();
  network.run_for(replacement_timeout + 2s);
  ASSERT_EQ(get_stored_login_epoch(), 2);
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != bob_->host.address || packet.source == ann_->host.address;
  };
  add_user("bob");
  network.run_for(2s);
  EXPECT_EQ(ann_->count_events(EventKind::call_ended), 1);
}

TEST_F(PasswordChangeTest, TakeoverEndsTheCallOfAnExpiredCertificate) {
  change_password_during_call();
  cut_ann_off_from_directory();
  network.run_for(replacement_timeout + 2s);
  ASSERT_EQ(get_outcome(add_peer().run_command(make_sign_in("ann", "new"))), ok);
  network.run_for(2s);
  EXPECT_EQ(ann_->count_events(EventKind::superseded), 1);
  EXPECT_EQ(bob_->count_events(EventKind::call_ended), 1);
}

TEST_F(PasswordChangeTest, ChangeWithAnUnknownOutcomeReplacesTheCertificate) {
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != ann_->host.address;
  };
  ASSERT_EQ(get_outcome(ann_->run_command(make_password_change(password, "new"))),
            ErrorCode::outcome_unknown);
  network.filter = nullptr;
  network.run_for(30s);
  expect_ann_to_ring();
}

TEST_F(PasswordChangeTest, ExpectedFailureEarlierCertificateIsRevokedDuringTheCall) {
  change_password_during_call();
  network.run_for(1min);
  EXPECT_EQ(ann_->count_events(EventKind::call_ended), 0);
  EXPECT_GT(get_stored_login_epoch(), 1);
}

TEST_F(PasswordChangeTest, RefusedChangeKeepsTheCertificate) {
  ASSERT_EQ(get_outcome(ann_->run_command(make_password_change("wrong", "new"))),
            ErrorCode::wrong_password);
  network.run_for(1min);
  EXPECT_EQ(get_stored_login_epoch(), 1);
}

}  // namespace
}  // namespace cedarline::test
