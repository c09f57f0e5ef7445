// The operator's minimum version neither refuses a revocation nor hides one.
#include "revocation_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class MinimumVersionTest : public RevocationWorld {};

TEST_F(MinimumVersionTest, PasswordChangeOfARunningSessionReplacesItsCertificate) {
  WholePeer& device = add_user("ann");
  set_minimum_version();
  ASSERT_EQ(get_outcome(device.run_command(make_password_change(password, "new"))), ok);
  network.run_for(reply_deadline);
  EXPECT_EQ(get_login_epoch(device.get_status().epoch), 2);
  restart_peer(device);
  EXPECT_FALSE(wait_until_signed_in(device));
  EXPECT_EQ(get_last_refusal(device), ErrorCode::upgrade_required);
}

TEST_F(MinimumVersionTest, DeviceOfADeletedAccountErasesItsLists) {
  WholePeer& device = add_user("ann");
  ASSERT_EQ(get_outcome(device.run_command({add_contact, "bob"})), ok);
  network.run_for(reply_deadline);
  device.kill_process();
  set_minimum_version();
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, "ann"));
  device.start_process();
  network.run_for(reply_deadline);
  EXPECT_EQ(get_last_refusal(device), ErrorCode::superseded);
  EXPECT_EQ(device.records.at(overlay::StateKey::contacts), Bytes());
}

}  // namespace
}  // namespace cedarline::test
