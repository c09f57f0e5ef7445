// Presence between whole peers while the directory has no quorum.
#include "peer/presence/whole_peer_fixture.hpp"
#include "protocol/presence/record.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using enum Presence;

using DirectoryOutageTest = WholePeerTest;

struct RevocationBeforeOutageTest : DirectoryOutageTest,
                                    testing::WithParamInterface<CommandKind> {};

TEST_P(RevocationBeforeOutageTest, OnlyTheRemainingContactSeesEachChange) {
  const std::size_t old_event_count = eve->events.size();
  EXPECT_FALSE(ann->run_command({GetParam(), "eve"}).error);
  start_outage();
  for (const Presence presence : {away, invisible, busy}) {
    choose_presence(presence);
    EXPECT_EQ(get_shown_presence(*bob), presence == invisible ? offline : presence);
  }
  network.run_for(presence_lag_max - 3 * presence::bound::delivery);
  EXPECT_EQ(get_shown_presence(*bob), busy);
  EXPECT_EQ(get_shown_presence(*eve), offline);
  EXPECT_EQ(eve->events.size(), old_event_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Kinds, RevocationBeforeOutageTest,
                         testing::Values(remove_contact, block_user));

TEST_F(DirectoryOutageTest, ContactThatWasAddedJustBeforeSeesThePresence) {
  EXPECT_FALSE(ann->run_command({remove_contact, "eve"}).error);
  network.run_for(15s);
  ASSERT_EQ(get_shown_presence(*eve), offline);
  EXPECT_FALSE(ann->run_command({add_contact, "eve"}).error);
  start_outage();
  choose_presence(away);
  EXPECT_EQ(get_shown_presence(*eve), away);
}

// The record's change tags no longer show whom the owner has added.
TEST_F(DirectoryOutageTest, ContactThatMissedSeveralListChangesSeesThePresence) {
  EXPECT_FALSE(ann->run_command({remove_contact, "eve"}).error);
  network.run_for(15s);
  ASSERT_EQ(get_shown_presence(*eve), offline);
  eve->host.node = nullptr;
  EXPECT_FALSE(ann->run_command({add_contact, "eve"}).error);
  for (std::size_t index = 0; index < sizeof(presence::ChangeTags); ++index) {
    EXPECT_FALSE(ann->run_command({add_contact, "supernode" + std::to_string(index)}).error);
  }
  network.run_for(30s);
  start_outage();
  eve->host.node = eve;
  EXPECT_TRUE(
      network.run_until([&] { return get_shown_presence(*eve) == online; }, presence_lag_max));
}

TEST_F(DirectoryOutageTest, KeyThatOneUserRequestedDoesNotReachTheNextUserOfTheDevice) {
  cluster.import_account({.name = "dan"}, password);
  ASSERT_FALSE(add_peer("dan", SupernodeMode::never).run_command({add_contact, "ann"}).error);
  ASSERT_FALSE(ann->run_command({remove_contact, "eve"}).error);
  bool is_key_requested = false;
  network.filter = [&](Packet& packet) {
    // The request has a ticket, and uses a link if bob has one to that supernode.
    is_key_requested |= packet.source == bob->host.address &&
                        !cluster.is_replica(packet.destination.address) &&
                        packet.datagram.size() > 400;
    packet.extra_delay = is_key_requested && packet.source == ann->host.address ? 2s : 0s;
    return is_key_requested || !cluster.is_replica(packet.destination.address);
  };
  ASSERT_TRUE(network.run_until([&] { return is_key_requested; }, presence_lag_max));
  ASSERT_FALSE(bob->run_command(make_sign_in("dan")).error);
  network.run_for(3s);
  network.filter = nullptr;
  network.run_for(3s);
  choose_presence(busy);
  EXPECT_NE(get_shown_presence(*bob), busy);
}

}  // namespace
}  // namespace cedarline::test
