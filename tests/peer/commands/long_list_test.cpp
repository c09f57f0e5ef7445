#include <gmock/gmock.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class LongListTest : public testing::Test, public CommandWorld {
 protected:
  /// Ann has the longest list, and bob is her only mutual contact.
  LongListTest() : CommandWorld(1, 1) {
    directory::ImportedAccount account{.name = "ann", .contacts = {crypto::derive_user_id("bob")}};
    while (account.contacts.size() < contacts_max) {
      const std::string name = "filler" + std::to_string(account.contacts.size());
      const auto [key, value] = directory::encode_imported_account({.name = name});
      cluster.replicas[0].store.put_value(key, value);
      account.contacts.push_back(crypto::derive_user_id(name));
    }
    cluster.import_account(account, password);
    cluster.import_account({.name = "bob", .contacts = {crypto::derive_user_id("ann")}}, password);
    cluster.restart_replicas();
    network.run_for(permit_wait);
  }
};

TEST_F(LongListTest, LoadsThroughATunnelWithoutBlockingCommands) {
  add_supernode();
  const WholePeer& bob = add_user("bob");
  WholePeer& device = add_user("carl");
  ASSERT_TRUE(device.wait_until_attached(2s));
  network.filter = [&](const Packet& packet) {
    return packet.source != device.host.address || !cluster.is_replica(packet.destination.address);
  };
  ASSERT_FALSE(device.run_command(make_sign_in("ann")).error);
  const TimePoint deadline = network.now + presence_lag_max;
  network.run_for(10s);
  EXPECT_FALSE(device.run_command(make_update("Ann")).error);
  EXPECT_TRUE(network.run_until([&] { return bob.count_events(EventKind::presence_changed) > 0; },
                                deadline - network.now));
}

TEST_F(LongListTest, ExpectedFailureLoadsThroughATunnelWhileItsUserChangesIt) {
  add_supernode();
  add_user("bob");
  WholePeer& device = add_user("carl");
  CEDARLINE_CHECK(device.wait_until_attached(2s));
  network.filter = [&](const Packet& packet) {
    return packet.source != device.host.address || !cluster.is_replica(packet.destination.address);
  };
  CEDARLINE_CHECK(!device.run_command(make_sign_in("ann")).error);
  for (int change_count = 0; change_count < 6; ++change_count) {
    network.run_for(20s);
    CEDARLINE_CHECK(
        !device.run_command({change_count % 2 == 0 ? block_user : unblock_user, "dora"}).error);
  }
  EXPECT_GT(device.count_events(EventKind::presence_changed), 0);
}

TEST_F(LongListTest, ReadsThatWaitForASignInAreLimitedToo) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  cut_off_peer(device);
  for (int round = 0; round < 2; ++round) {
    device.replies.clear();
    device.submit_command(make_sign_in("ann"));
    for (int read_count = 0; read_count < 100; ++read_count) {
      device.submit_command({list_contacts});
      network.run_for(1ms);
    }
    network.run_for(reply_deadline);
    EXPECT_EQ(device.replies.size(), 101);
    EXPECT_THAT(std::ranges::count_if(device.replies,
                                      [](const auto& entry) { return entry.second.is_cached; }),
                testing::AnyOf(16, 17));
  }
}

TEST_F(LongListTest, ReadsContinueAtTheRateLimit) {
  network.one_way_delay = 1ms;
  WholePeer& device = add_user("ann");
  for (int read_count = 0; read_count < 30; ++read_count) {
    const Reply reply = device.run_command({list_contacts});
    ASSERT_EQ(get_outcome(reply), ok) << "read " << read_count;
    ASSERT_FALSE(reply.is_cached);
    ASSERT_EQ(reply.contacts.size(), contacts_max);
  }
}

}  // namespace
}  // namespace cedarline::test
