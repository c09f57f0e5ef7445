// A PresenceDevice ignores every proof of a takeover, as a modified client would.
#include <gtest/gtest.h>

#include "protocol/directory/takeover_notice.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

/// The parameter is the number of supernodes.
struct RevocationTest : testing::TestWithParam<std::size_t>, PresenceNetwork {
  RevocationTest() {
    add_supernodes(GetParam());
    network.run_for(30s);
    link_accounts("ann", "bob");
    ann = &add_device("ann", {0});
    bob = &add_device("bob", {1});
    CEDARLINE_CHECK(bob->wait_until_shown("ann", Presence::online, presence_lag_max));
  }

  /// Gives the last supernode the notice of a login of ann whose device publishes nothing.
  void announce_login(const crypto::Key& signing_seed = {1}) {
    const UserId user = ann->ticket.claims.user;
    const Bytes notice = directory::sign_notice(*suite, suite->derive_signing_keys(signing_seed),
                                                {user, {{user, Epoch{2}}}});
    overlay::SeenSession session{user, Epoch{2}};
    session.signed_notice = notice;
    supernodes.back().index.handle_session_seen(network.now, session);
    network.run_for(2s);
  }

  /// Returns whether bob is shown the presence that ann publishes through another supernode.
  bool try_publish(std::size_t supernode_index, Presence presence) {
    ann->attachments.clear();
    ann->attach_to(supernodes[supernode_index].host.address);
    ann->run_command({.kind = CommandKind::set_presence, .presence = presence});
    return bob->wait_until_shown("ann", presence, presence_lag_max);
  }

  PresenceDevice* ann = nullptr;
  PresenceDevice* bob = nullptr;
};

INSTANTIATE_TEST_SUITE_P(PoolSizes, RevocationTest, testing::Values(6, 40));

TEST_P(RevocationTest, ReplacedSessionPublishesThroughNoSupernode) {
  announce_login();
  for (std::size_t index = 0; index < 5; ++index) {
    EXPECT_FALSE(try_publish(index, Presence::busy)) << index;
  }
  EXPECT_EQ(bob->shown_presence["ann"], Presence::offline);
}

TEST_P(RevocationTest, OldRecordStandsForAHandoverAndThenLapses) {
  announce_login();
  EXPECT_FALSE(bob->wait_until_shown("ann", Presence::offline, presence::handover_duration));
  EXPECT_TRUE(bob->wait_until_shown("ann", Presence::offline, 30s));
}

TEST_P(RevocationTest, NewSessionPublishes) {
  announce_login();
  add_device("ann", {2})
      .run_command({.kind = CommandKind::set_presence, .presence = Presence::away});
  EXPECT_TRUE(bob->wait_until_shown("ann", Presence::away, presence_lag_max));
  EXPECT_FALSE(bob->wait_until_shown("ann", Presence::offline, 2min));
}

TEST_P(RevocationTest, NoticeWithAnotherKeyRevokesNothing) {
  announce_login({2});
  EXPECT_TRUE(try_publish(2, Presence::busy));
}

TEST_P(RevocationTest, LoginThatARestoreMayHaveLostRevokesNothing) {
  announce_login();
  for (PresenceSupernode& supernode : supernodes) {
    supernode.config.network.history.number = 1000;
  }
  EXPECT_TRUE(try_publish(2, Presence::busy));
}

}  // namespace
}  // namespace cedarline::test
