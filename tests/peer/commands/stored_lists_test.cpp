// A state directory holds a user's lists only while it can resume that user's session.
#include <gtest/gtest.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class StoredListsTest : public testing::Test, public CommandWorld {
 protected:
  StoredListsTest() {
    add_supernode();
    device = &add_user("ann");
    CEDARLINE_CHECK(!device->run_command({add_contact, "bob"}).error);
    CEDARLINE_CHECK(!device->run_command({list_contacts}).error);
    network.run_for(10s);
    CEDARLINE_CHECK(has_lists());
  }

  bool has_lists() const {
    return std::ranges::any_of(device->records, [](const auto& record) {
      return (record.first == overlay::StateKey::contacts ||
              record.first == overlay::StateKey::display_names) &&
             !record.second.empty();
    });
  }

  void delete_account_elsewhere() {
    ASSERT_EQ(get_outcome(add_user("ann").run_command({delete_account, "", password})), ok);
    network.run_for(10s);
  }

  WholePeer* device = nullptr;
};

TEST_F(StoredListsTest, RunningDeviceKeepsNoneOfADeletedAccount) {
  delete_account_elsewhere();
  EXPECT_FALSE(has_lists());
}

TEST_F(StoredListsTest, DeviceThatWasOffErasesThemAtItsNextStart) {
  device->kill_process();
  delete_account_elsewhere();
  device->start_process();
  network.run_for(10s);
  EXPECT_FALSE(has_lists());
}

TEST_F(StoredListsTest, SignOutErasesThemAndTheNextSignInReadsThem) {
  ASSERT_EQ(get_outcome(device->run_command({sign_out})), ok);
  network.run_for(10s);
  EXPECT_FALSE(has_lists());

  ASSERT_EQ(get_outcome(device->run_command(make_sign_in("ann"))), ok);
  cut_off_peer(*device);
  EXPECT_EQ(device->run_command({list_contacts}).contacts.size(), 1);
}

TEST_F(StoredListsTest, SignInOfAnotherUserErasesTheDisplayNames) {
  const auto has_display_names = [&] {
    return !device->records[overlay::StateKey::display_names].empty();
  };
  ASSERT_EQ(get_outcome(device->run_command(make_sign_in("ann"))), ok);
  ASSERT_TRUE(has_display_names());
  ASSERT_EQ(get_outcome(device->run_command(make_sign_in("carl"))), ok);
  EXPECT_FALSE(has_display_names());
}

TEST_F(StoredListsTest, StartWithoutASessionErasesThem) {
  device->kill_process();
  device->records.erase(overlay::StateKey::session);
  device->start_process();
  EXPECT_FALSE(has_lists());
}

TEST_F(StoredListsTest, RestartAndPasswordChangeKeepThem) {
  restart_peer(*device);
  EXPECT_TRUE(has_lists());
  ASSERT_EQ(get_outcome(device->run_command(make_password_change(password, "new password"))), ok);
  EXPECT_FALSE(network.run_until([&] { return !has_lists(); }, 10s));
}

}  // namespace
}  // namespace cedarline::test
