#include <gtest/gtest.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using enum Presence;

/// Users sign in one after another on one state directory.
struct ChosenPresenceTest : testing::Test, PresenceNetwork {
  Presence load_presence(const std::string& user) {
    const Presence presence = add_device(user, {}, state).client.get_presence();
    devices.back().host.node = nullptr;
    return presence;
  }

  void choose_presence(const std::string& user, Presence presence) {
    PresenceDevice& device = add_device(user, {}, state);
    EXPECT_FALSE(
        device.run_command({.kind = CommandKind::set_presence, .presence = presence}).error);
    network.run_for(2s);
    device.host.node = nullptr;
    state = device.state;
  }

  std::map<overlay::StateKey, Bytes> state;
};

TEST_F(ChosenPresenceTest, EachUserKeepsItsOwn) {
  choose_presence("ann", invisible);
  choose_presence("bob", away);
  choose_presence("eve", online);
  EXPECT_EQ(load_presence("ann"), invisible);
  EXPECT_EQ(load_presence("bob"), away);
  EXPECT_EQ(load_presence("dan"), online);
  choose_presence("ann", online);
  choose_presence("bob", busy);
  EXPECT_EQ(load_presence("ann"), online);
}

TEST_F(ChosenPresenceTest, ChoiceThatCommitFf51f76StoredOutlastsAnotherUsers) {
  state[overlay::StateKey::presence] = {0x08, 0x01, 0x11, 0x87, 0x68, 0x3d, 0xa8,
                                        0x37, 0x13, 0x76, 0x91, 0x18, 0x02};
  choose_presence("ann", busy);
  EXPECT_EQ(load_presence("bob"), away);
}

TEST_F(ChosenPresenceTest, DamagedRecordKeepsTheOthersInvisibleAfterOneHasChosen) {
  state[overlay::StateKey::presence] = {0};
  choose_presence("bob", online);
  choose_presence("eve", away);
  EXPECT_EQ(load_presence("ann"), invisible);
  EXPECT_EQ(load_presence("bob"), online);
}

TEST_F(ChosenPresenceTest, MissingRecordIsInvisibleIfTheContactCacheShowsThatThereWasOne) {
  choose_presence("ann", invisible);
  state.erase(overlay::StateKey::presence);
  EXPECT_EQ(load_presence("ann"), invisible);
}

TEST_F(ChosenPresenceTest, InvisibleUserOutlastsTheLimitOfUsers) {
  choose_presence("ann", invisible);
  for (const Presence presence : {away, invisible}) {
    for (int index = 0; index < 150; ++index) {
      choose_presence("user" + std::to_string(index), presence);
    }
    EXPECT_EQ(load_presence("ann"), invisible);
    EXPECT_EQ(load_presence("bob"), presence == away ? online : invisible);
  }
  EXPECT_LT(state[overlay::StateKey::presence].size(), 2000);
}

TEST_F(ChosenPresenceTest, ChoiceThatCannotBeStoredIsRefused) {
  choose_presence("ann", invisible);
  PresenceDevice& device = add_device("ann", {}, state);
  device.is_disk_full = true;
  EXPECT_TRUE(device.run_command({.kind = CommandKind::set_presence, .presence = online}).error);
  EXPECT_EQ(device.client.get_presence(), invisible);
}

}  // namespace
}  // namespace cedarline::test
