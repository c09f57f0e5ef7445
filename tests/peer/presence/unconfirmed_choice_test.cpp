// A choice or a list change that the directory has not confirmed reveals no presence.
#include "crypto/key_chain.hpp"
#include "directory/core/account.hpp"
#include "peer/presence/whole_peer_fixture.hpp"
#include "protocol/directory/datagram_type.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using enum Presence;

struct UnconfirmedChoiceTest : WholePeerTest {
  void cut_ann_off() {
    network.filter = [this](const Packet& packet) { return packet.source != ann->host.address; };
  }

  /// The directory applies the change, and from then on answers nobody.
  void change_list_without_reply(CommandKind kind, const std::string& user) {
    network.filter = [this](const Packet& packet) { return !cluster.is_replica(packet.source); };
    ASSERT_EQ(ann->run_command({kind, user}).error.value().code, ErrorCode::outcome_unknown);
  }

  static bool has_shown(const PeerDevice& watcher, Presence presence) {
    return std::ranges::any_of(watcher.events, [&](const Event& event) {
      return event.kind == EventKind::presence_changed && event.presence == presence;
    });
  }
};

TEST_F(UnconfirmedChoiceTest, ExitWaitsUntilTheAccountIsInvisible) {
  for (const Presence presence : {away, invisible}) {
    ASSERT_FALSE(ann->run_command({.kind = set_presence, .presence = presence}).error);
  }
  EXPECT_TRUE(ann->stop_gracefully(1s));
  EXPECT_EQ(add_peer("ann", SupernodeMode::never).get_status().presence, invisible);
}

TEST_F(UnconfirmedChoiceTest, ExitDoesNotWaitForTheBackoffAfterAnOutage) {
  cut_ann_off();
  choose_presence(invisible);
  network.run_for(5min);
  network.filter = nullptr;
  EXPECT_TRUE(ann->stop_gracefully(reply_deadline));
  EXPECT_EQ(add_peer("ann", SupernodeMode::never).get_status().presence, invisible);
}

TEST_F(UnconfirmedChoiceTest, ExitWaitsForInvisibleWithoutAGrant) {
  ASSERT_TRUE(ann->stop_gracefully(1s));
  const auto drop_resumes = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::resume_request) &&
           wire::parse_header(packet.datagram)->family != wire::Family::tunnel &&
           packet.destination.protocol == Protocol::udp;
  };
  network.filter = drop_resumes;
  PeerDevice restarted(cluster, Address{0x0c000001, 5000}, SupernodeMode::never, ann->records);
  ASSERT_TRUE(network.run_until([&] { return restarted.get_status().is_signed_in; }, 1min));
  // The first transmission of the choice is lost.
  network.filter = [&](const Packet& packet) { return packet.source != restarted.host.address; };
  ASSERT_FALSE(restarted.run_command({.kind = set_presence, .presence = invisible}).error);
  network.run_for(100ms);
  network.filter = drop_resumes;
  EXPECT_TRUE(restarted.stop_gracefully(reply_deadline));
  EXPECT_EQ(add_peer("ann", SupernodeMode::never).get_status().presence, invisible);
}

TEST_F(UnconfirmedChoiceTest, ExitWithoutALinkWaitsForOneRequestOnly) {
  cut_ann_off();
  choose_presence(invisible);
  EXPECT_TRUE(ann->stop_gracefully(reply_deadline));
}

TEST_F(UnconfirmedChoiceTest, SignOutWithoutALinkStoresInvisibleOnceTheLinkReturns) {
  cut_ann_off();
  choose_presence(invisible);
  ASSERT_FALSE(ann->run_command({sign_out}).error);
  network.run_for(5min);
  network.filter = nullptr;
  network.run_for(reply_deadline);
  EXPECT_EQ(add_peer("ann", SupernodeMode::never).get_status().presence, invisible);
}

TEST_F(UnconfirmedChoiceTest, RepeatedSignOutEndsNoLaterSessionOfTheDevice) {
  cut_ann_off();
  choose_presence(invisible);
  ASSERT_FALSE(ann->run_command({sign_out}).error);
  network.filter = nullptr;
  ASSERT_FALSE(ann->run_command(make_sign_in("ann")).error);
  const Epoch epoch = ann->get_status().epoch;
  choose_presence(busy);
  network.run_for(1min);
  EXPECT_FALSE(ann->run_command({list_contacts}).error);
  EXPECT_EQ(ann->get_status().epoch, epoch);
  EXPECT_EQ(get_shown_presence(*bob), busy);
}

TEST_F(UnconfirmedChoiceTest, ContactSeesPresenceAgainIfTheBlockWasNotApplied) {
  start_outage();
  ASSERT_EQ(ann->run_command({block_user, "eve"}).error.value().code, ErrorCode::outcome_unknown);
  choose_presence(busy);
  network.run_for(presence_lag_max);
  network.filter = nullptr;
  network.run_for(presence_lag_max);
  choose_presence(away);
  EXPECT_EQ(get_shown_presence(*eve), away);
  EXPECT_EQ(get_shown_presence(*bob), away);
}

TEST_F(UnconfirmedChoiceTest, NewContactSeesPresenceAlthoughItsGrantExhaustedTheKeyChain) {
  cluster.import_account({.name = "dan"}, password);
  PeerDevice& dan = add_peer("dan", SupernodeMode::never);
  const directory::AccountStore accounts(cluster.replicas[0].store);
  while (accounts.find_account("ann").value().attributes.grant_key_step() <
         crypto::key_chain_steps_max) {
    const std::string name = "user" + std::to_string(network.now.time_since_epoch().count());
    cluster.import_account({.name = name}, password);
    ASSERT_FALSE(ann->run_command({add_contact, name}).error);
    network.run_for(1s);
  }
  const auto is_for_ann = [this](const Packet& packet) {
    return packet.destination.address == ann->host.address ||
           wire::parse_header(packet.datagram)->family == wire::Family::tunnel;
  };
  network.filter = [&](const Packet& packet) {
    return !cluster.is_replica(packet.source) || !is_for_ann(packet);
  };
  ASSERT_EQ(ann->run_command({add_contact, "dan"}).error.value().code, ErrorCode::outcome_unknown);
  ASSERT_FALSE(dan.run_command({add_contact, "ann"}).error);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(dan), online);
  choose_presence(busy);
  EXPECT_EQ(get_shown_presence(dan), busy);
  EXPECT_EQ(get_shown_presence(*bob), busy);
}

/// The parameter is the command with which Ann revokes the access of Eve.
struct UnconfirmedRevocationTest : UnconfirmedChoiceTest, testing::WithParamInterface<CommandKind> {
  void expect_that_only_bob_sees(Presence presence) {
    choose_presence(presence);
    network.run_for(presence_lag_max);
    EXPECT_EQ(get_shown_presence(*bob), presence);
    EXPECT_FALSE(has_shown(*eve, presence));
    EXPECT_EQ(get_shown_presence(*eve), offline);
  }
};

TEST_P(UnconfirmedRevocationTest, OnlyTheOtherContactsSeeLaterPresence) {
  change_list_without_reply(GetParam(), "eve");
  expect_that_only_bob_sees(busy);
  network.filter = nullptr;
  network.run_for(presence_lag_max);
  expect_that_only_bob_sees(away);
}

// The restarted device is granted the list version of its cache, because the change was lost.
TEST_P(UnconfirmedRevocationTest, RestartedDeviceReadsTheOutcome) {
  start_outage();
  ASSERT_EQ(ann->run_command({GetParam(), "eve"}).error.value().code, ErrorCode::outcome_unknown);
  ann->host.node = nullptr;
  network.filter = nullptr;
  ann = &peers.emplace_back(cluster, Address{ann->host.address.ip, 5001}, SupernodeMode::never,
                            ann->records);
  network.run_for(presence_lag_max);
  choose_presence(busy);
  EXPECT_EQ(get_shown_presence(*eve), busy);
}

// A kill at any time after the request has left must find the revocation in the state directory.
TEST_P(UnconfirmedRevocationTest, IsStoredBeforeItIsSent) {
  const auto previous_record = ann->records[overlay::StateKey::contacts];
  start_outage();
  ann->submit_command({GetParam(), "eve"});
  network.run_for(1ms);
  const auto record = ann->records[overlay::StateKey::contacts];
  EXPECT_NE(record, previous_record);
  // The outcome is unknown by then, and that is stored in the same way.
  network.run_for(reply_deadline);
  EXPECT_EQ(ann->records[overlay::StateKey::contacts], record);
}

INSTANTIATE_TEST_SUITE_P(Command, UnconfirmedRevocationTest,
                         testing::Values(block_user, remove_contact));

}  // namespace
}  // namespace cedarline::test
