// `superseded` reports another device's login or an operator's command, and nothing else.
#include "protocol/directory/envelope.hpp"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/token.hpp"
#include "revocation_world.hpp"
#include "wire/datagram.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class SessionEndCauseTest : public RevocationWorld {
 protected:
  SessionEndCauseTest() {
    add_supernode();
    device_ = &add_user("ann");
    network.run_for(30s);
  }

  void expect_start_to_report_superseded() {
    device_->start_process();
    network.run_for(reply_deadline);
    EXPECT_EQ(get_last_refusal(*device_), ErrorCode::superseded);
    EXPECT_EQ(device_->count_events(EventKind::superseded), 1);
  }

  void expect_resumed_copy_to_cause_stale_state() {
    ASSERT_TRUE(wait_until_signed_in(start_copy(device_->records)));
    network.run_for(reply_deadline);
    EXPECT_FALSE(device_->get_status().is_signed_in);
    EXPECT_EQ(get_last_refusal(*device_), ErrorCode::stale_state);
    EXPECT_EQ(device_->count_events(EventKind::superseded), 0);
  }

  WholePeer* device_ = nullptr;
};

TEST_F(SessionEndCauseTest, StoppedDeviceReportsAnOperatorsSignOut) {
  device_->kill_process();
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  expect_start_to_report_superseded();
}

TEST_F(SessionEndCauseTest, StoppedDeviceReportsASuspensionThatWasLifted) {
  device_->kill_process();
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_reinstate_account, "ann"));
  expect_start_to_report_superseded();
}

TEST_F(SessionEndCauseTest, StoppedDeviceReportsAPasswordReset) {
  device_->kill_process();
  const std::string token = directory::generate_token(cluster.random);
  Operation operation;
  operation.set_user_name("ann");
  *operation.mutable_issue_token()->mutable_token_hash() =
      as_string_view(directory::hash_token(cluster.suite, token));
  operation.mutable_issue_token()->set_lifetime_seconds(3600);
  ASSERT_TRUE(admin.run_operation(operation));
  ASSERT_FALSE(
      add_peer()
          .run_command(
              {.kind = reset_password, .user = "ann", .new_password = "new", .token = token})
          .error);
  expect_start_to_report_superseded();
}

TEST_F(SessionEndCauseTest, RetriedSignInDoesNotUndoALaterSignOutByTheOperator) {
  WholePeer& other_device = add_peer();
  cut_off_peer(other_device);
  ASSERT_EQ(get_outcome(other_device.run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  network.filter = nullptr;
  EXPECT_FALSE(wait_until_signed_in(other_device, 1min));
  EXPECT_EQ(get_last_refusal(other_device), ErrorCode::superseded);
  EXPECT_EQ(get_outcome(other_device.run_command(make_sign_in("ann"))), ok);
}

TEST_F(SessionEndCauseTest, SignInFromBeforeASuspensionIsRefusedAfterItsEnd) {
  WholePeer& other_device = add_peer();
  cut_off_peer(other_device);
  ASSERT_EQ(get_outcome(other_device.run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_reinstate_account, "ann"));
  network.filter = nullptr;
  EXPECT_FALSE(wait_until_signed_in(other_device, 1min));
  EXPECT_EQ(get_last_refusal(other_device), ErrorCode::superseded);
  EXPECT_EQ(get_outcome(other_device.run_command(make_sign_in("ann"))), ok);
}

TEST_F(SessionEndCauseTest, SignInFromJustAfterALongSuspensionBeganSucceedsAtItsEnd) {
  network.run_for(1min);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  WholePeer& other_device = add_peer();
  cut_off_peer(other_device);
  other_device.submit_command(make_sign_in("ann"));
  network.run_for(5min);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_reinstate_account, "ann"));
  network.filter = nullptr;
  EXPECT_TRUE(wait_until_signed_in(other_device, 1min));
}

TEST_F(SessionEndCauseTest, SignInThatDirectlyFollowsAnOperatorsSignOutSucceeds) {
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "ann"));
  EXPECT_EQ(get_outcome(add_peer().run_command(make_sign_in("ann"))), ok);
}

TEST_F(SessionEndCauseTest, OwnCancelledSignInIsNoTakeover) {
  // The challenge arrives, but neither the grant nor the notice.
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != device_->host.address ||
           (cluster.is_replica(packet.source) &&
            packet.datagram.size() <=
                directory::reply_overhead + directory::challenge_reply_size_max);
  };
  ASSERT_EQ(get_outcome(device_->run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  device_->submit_command(make_sign_in("bob", "wrong"));
  network.filter = nullptr;
  network.run_for(30s);
  EXPECT_FALSE(device_->get_status().is_signed_in);
  EXPECT_EQ(get_last_refusal(*device_), ErrorCode::not_signed_in);
  EXPECT_EQ(device_->count_events(EventKind::superseded), 0);
}

TEST_F(SessionEndCauseTest, ResumedCopyIsNoTakeover) { expect_resumed_copy_to_cause_stale_state(); }

TEST_F(SessionEndCauseTest, ResumedCopyIsNoTakeoverAfterAPasswordChangeAndARestart) {
  ASSERT_EQ(get_outcome(device_->run_command(make_password_change(password, "new"))), ok);
  network.run_for(reply_deadline);
  restart_peer(*device_);
  network.run_for(30s);
  expect_resumed_copy_to_cause_stale_state();
}

// journal/bugs/copy-supersedes-running-original.md
TEST_F(SessionEndCauseTest, ExpectedFailureCopyThatHasChangedThePasswordIsNoTakeover) {
  cut_off_peer(*device_);
  WholePeer& copy = start_copy(device_->records);
  CEDARLINE_CHECK(wait_until_signed_in(copy));
  CEDARLINE_CHECK(!copy.run_command(make_password_change(password, "new")).error);
  network.run_for(2min);
  network.filter = nullptr;
  device_->run_command({get_profile});
  network.run_for(reply_deadline);
  EXPECT_EQ(device_->count_events(EventKind::superseded), 0);
}

TEST_F(SessionEndCauseTest, SignOutOfACopyIsNoTakeover) {
  network.filter = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::resume_request) &&
           wire::parse_header(packet.datagram)->family != wire::Family::tunnel;
  };
  ASSERT_EQ(get_outcome(start_copy(device_->records).run_command({sign_out})), ok);
  network.filter = nullptr;
  EXPECT_EQ(get_outcome(device_->run_command({get_profile})), ErrorCode::not_signed_in);
  network.run_for(reply_deadline);
  EXPECT_EQ(get_last_refusal(*device_), ErrorCode::not_signed_in);
  EXPECT_EQ(device_->count_events(EventKind::superseded), 0);
}

TEST_F(SessionEndCauseTest, ResumeOfAnotherDevicesLoginIsATakeover) {
  cut_off_peer(*device_);
  WholePeer& other_device = add_user("ann");
  restart_peer(other_device);
  ASSERT_TRUE(wait_until_signed_in(other_device));
  network.filter = nullptr;
  EXPECT_EQ(get_outcome(device_->run_command({get_profile})), ErrorCode::superseded);
  EXPECT_EQ(device_->count_events(EventKind::superseded), 1);
}

}  // namespace
}  // namespace cedarline::test
