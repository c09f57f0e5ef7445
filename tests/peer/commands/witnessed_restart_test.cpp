// A restarted device, and the witnesses of a pool that is large enough for a roster.
#include <ranges>

#include <gtest/gtest.h>

#include "command_world.hpp"
#include "protocol/directory/datagram_type.hpp"
#include "protocol/directory/directive.hpp"
#include "protocol/witness/witness_request.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class WitnessedRestartTest : public testing::Test, public CommandWorld {
 protected:
  WitnessedRestartTest() {
    for (int index = 0; index < 36; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    ann = &add_user("ann");
    bob = &add_user("bob");
    CEDARLINE_CHECK(!ann->run_command({add_contact, "bob"}).error);
    CEDARLINE_CHECK(!bob->run_command({add_contact, "ann"}).error);
    network.run_for(2min);
    ann->kill_process();
    ann->events.clear();
  }

  void kill_replicas() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  void replace_witnesses() {
    for (std::size_t index = 0; index < 24; ++index) {
      const std::string name = "successor" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
      peers[index].kill_process();
      network.run_for(index % 6 == 5 ? 1min : 0s);
    }
    network.run_for(1min);
  }

  Presence get_shown_presence() const {
    return std::ranges::find(bob->events.rbegin(), bob->events.rend(), EventKind::presence_changed,
                             &Event::kind)
        ->presence;
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

TEST_F(WitnessedRestartTest, SignsInAndShowsPresenceWithoutTheDirectoryAndResumesLater) {
  kill_replicas();
  network.run_for(presence_lag_max);
  ASSERT_EQ(get_shown_presence(), Presence::offline);
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann, 2s));
  ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = Presence::away})), ok);
  network.run_for(10s);
  EXPECT_EQ(get_shown_presence(), Presence::away);
  EXPECT_EQ(get_outcome(ann->run_command(make_update("Ann"))), ErrorCode::unavailable);

  cluster.restart_replicas();
  network.run_for(40s);
  EXPECT_EQ(get_account("ann").attributes.chosen_presence(), to_underlying(Presence::away));
  EXPECT_EQ(get_outcome(ann->run_command(make_update("Ann"))), ok);
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 1);
  EXPECT_EQ(ann->count_events(EventKind::sign_in_refused), 0);
}

TEST_F(WitnessedRestartTest, DeviceThatWasReplacedWhileOffIsNotConfirmed) {
  add_user("ann").kill_process();
  network.run_for(2 * presence_lag_max);
  kill_replicas();
  ann->start_process();
  EXPECT_NE(get_outcome(ann->run_command({call, "bob"})), ok);
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
  EXPECT_FALSE(wait_until_signed_in(*ann, presence_lag_max));
  EXPECT_EQ(ann->count_events(EventKind::ringing) + bob->count_events(EventKind::ringing), 0);
  EXPECT_EQ(get_shown_presence(), Presence::offline);

  EXPECT_EQ(ann->count_events(EventKind::superseded), 1);

  cluster.restart_replicas();
  network.run_for(40s);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 1);
}

TEST_F(WitnessedRestartTest, ReplacedDeviceReportsSupersededWhileItsSuccessorRuns) {
  add_user("ann");
  kill_replicas();
  ann->start_process();
  network.run_for(reply_deadline);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 1);
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 0);
}

TEST_F(WitnessedRestartTest, OriginalOfAResumedCopyIsNotSuperseded) {
  WholePeer& copy = add_peer();
  copy.records = ann->records;
  copy.identity = {1, 1};
  restart_peer(copy);
  ASSERT_TRUE(wait_until_signed_in(copy));
  kill_replicas();
  ann->start_process();
  EXPECT_FALSE(wait_until_signed_in(*ann, presence_lag_max));
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
}

// journal/decisions/witness-limits.md
TEST_F(WitnessedRestartTest, ExpectedFailureWitnessesThatJoinedLaterReportATakeover) {
  add_user("ann").kill_process();
  replace_witnesses();
  kill_replicas();
  ann->start_process();
  network.run_for(presence_lag_max);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 1);
}

TEST_F(WitnessedRestartTest, SnapshotFromBeforeTheDevicesOwnLoginIsNotSuperseded) {
  const auto snapshot = ann->records;
  ann->start_process();
  ASSERT_EQ(get_outcome(ann->run_command(make_sign_in("ann"))), ok);
  ann->kill_process();
  kill_replicas();
  ann->records = snapshot;
  ann->start_process();
  EXPECT_FALSE(wait_until_signed_in(*ann, presence_lag_max));
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
}

/// ann blocks bob and stops at once. Her state directory then returns to before the block.
class RolledBackBlockTest : public WitnessedRestartTest {
 protected:
  void block_and_roll_back() {
    ann->start_process();
    ASSERT_TRUE(wait_until_signed_in(*ann));
    network.run_for(30s);
    const auto snapshot = ann->records;
    ASSERT_EQ(get_outcome(ann->run_command({block_user, "bob"})), ok);
    ann->kill_process();
    ann->records = snapshot;
  }

  void expect_no_ring_without_the_directory() {
    kill_replicas();
    ann->start_process();
    network.run_for(20s);
    EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
    EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
  }
};

TEST_F(RolledBackBlockTest, BlockedCallerDoesNotRingIfTheDirectoryFailsRightAfterTheBlock) {
  block_and_roll_back();
  expect_no_ring_without_the_directory();
}

TEST_F(RolledBackBlockTest, BlockedCallerDoesNotRingThroughWitnessesThatJoinedLater) {
  block_and_roll_back();
  replace_witnesses();
  expect_no_ring_without_the_directory();
}

TEST_F(RolledBackBlockTest, BlockedContactSeesNoPresence) {
  block_and_roll_back();
  expect_no_ring_without_the_directory();
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 2);
  // The presence from before the block may stay shown for half of the bound.
  ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = Presence::away})), ok);
  network.run_for(presence_lag_max / 4);
  EXPECT_EQ(get_shown_presence(), Presence::offline);
  EXPECT_EQ(std::ranges::count(bob->events, Presence::away, &Event::presence), 0);

  cluster.restart_replicas();
  network.run_for(40s);
  ASSERT_EQ(get_outcome(ann->run_command({unblock_user, "bob"})), ok);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(), Presence::away);
}

TEST_F(RolledBackBlockTest, BlockedCallerDoesNotRingWhileAListChangeWaitsForTheResume) {
  block_and_roll_back();
  expect_no_ring_without_the_directory();
  ann->submit_command({add_contact, "carl"});
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

TEST_F(RolledBackBlockTest, UnsentBlockHidesNoEarlierOne) {
  block_and_roll_back();
  expect_no_ring_without_the_directory();
  ann->submit_command({block_user, "carl"});
  network.run_for(1s);
  restart_peer(*ann);
  network.run_for(20s);
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
}

// journal/decisions/rolled-back-privacy.md
TEST_F(RolledBackBlockTest, ExpectedFailureSnapshotWithAFailingBlockInFlightHidesNoLaterOne) {
  ann->start_process();
  network.run_for(30s);
  const CommandId id = ann->submit_command({block_user, "nobody"});
  network.run_for(10ms);
  const auto snapshot = ann->records;
  network.run_for(reply_deadline);
  ASSERT_EQ(get_outcome(ann->replies.at(id)), ErrorCode::unknown_user);
  ASSERT_EQ(get_outcome(ann->run_command({block_user, "bob"})), ok);
  ann->kill_process();
  ann->records = snapshot;
  expect_no_ring_without_the_directory();
}

TEST_F(WitnessedRestartTest, BlockThatWaitsForTheResumeIsSentAfterIt) {
  kill_replicas();
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  ASSERT_EQ(get_outcome(ann->run_command({block_user, "carl"})), ErrorCode::unavailable);
  cluster.restart_replicas();
  network.run_for(5s);
  EXPECT_EQ(get_outcome(ann->run_command({block_user, "dora"})), ok);
  EXPECT_EQ(ann->run_command({list_contacts}).blocked_users, std::vector<std::string>{"dora"});
}

/// ann's state directory returns to a snapshot from the process that makes a later change.
class RolledBackChoiceTest : public WitnessedRestartTest {
 protected:
  RolledBackChoiceTest() {
    ann->start_process();
    network.run_for(30s);
  }

  void choose_presence(Presence presence) {
    ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = presence})), ok);
    network.run_for(15s);
  }

  void stop_ann() {
    ann->kill_process();
    network.run_for(presence_lag_max);
    bob->events.clear();
  }

  void expect_hidden_after_rollback() {
    ann->records = snapshot;
    ann->start_process();
    ASSERT_TRUE(wait_until_signed_in(*ann));
    network.run_for(20s);
    EXPECT_EQ(bob->count_events(EventKind::presence_changed), 0);
  }

  /// Leaves the directory its validations, as a storm does. bob cannot read his access either, and
  /// so asks ann for her key.
  void drop_resumes() {
    network.filter = [this](const Packet& packet) {
      return !(packet.source == bob->host.address &&
               cluster.is_replica(packet.destination.address)) &&
             !directory::has_type(packet.datagram, directory::DatagramType::resume_request) &&
             wire::parse_header(packet.datagram)->family != wire::Family::tunnel;
    };
  }

  std::map<overlay::StateKey, Bytes> snapshot;
};

TEST_F(RolledBackChoiceTest, DeviceStaysInvisibleUntilItsUserChoosesAgain) {
  WholePeer& carl = add_user("carl");
  snapshot = ann->records;
  choose_presence(Presence::invisible);
  stop_ann();
  kill_replicas();
  expect_hidden_after_rollback();
  EXPECT_EQ(ann->get_status().presence, Presence::invisible);
  EXPECT_EQ(get_outcome(carl.run_command({call, "ann"})), ErrorCode::unreachable);
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);

  choose_presence(Presence::away);
  restart_peer(*ann);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(), Presence::away);
}

TEST_F(RolledBackChoiceTest, SnapshotFromBetweenTwoInvisibleChoicesIsOutdated) {
  choose_presence(Presence::invisible);
  choose_presence(Presence::away);
  snapshot = ann->records;
  choose_presence(Presence::invisible);
  stop_ann();
  kill_replicas();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, ChoiceThatWasMadeWithoutTheDirectoryHolds) {
  snapshot = ann->records;
  kill_replicas();
  choose_presence(Presence::invisible);
  stop_ann();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, ChoiceThatOnlyTheWitnessesHaveHoldsAfterTheOutage) {
  snapshot = ann->records;
  kill_replicas();
  choose_presence(Presence::invisible);
  stop_ann();
  cluster.restart_replicas();
  network.run_for(40s);
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, WitnessesThatJoinedLaterKnowOfTheChoice) {
  snapshot = ann->records;
  choose_presence(Presence::invisible);
  stop_ann();
  replace_witnesses();
  kill_replicas();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, GrantOverridesAnEarlierChoiceOfTheSameProcess) {
  choose_presence(Presence::away);
  snapshot = ann->records;
  choose_presence(Presence::invisible);
  stop_ann();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, ValidationKeepsTheDeviceInvisible) {
  snapshot = ann->records;
  choose_presence(Presence::invisible);
  stop_ann();
  drop_resumes();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, ValidationHidesThePresenceFromARemovedContact) {
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({remove_contact, "bob"})), ok);
  stop_ann();
  drop_resumes();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, RemovedContactSeesNoPresence) {
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({remove_contact, "bob"})), ok);
  stop_ann();
  kill_replicas();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, RemovedContactDoesNotRingAnInvisibleUser) {
  choose_presence(Presence::invisible);
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({remove_contact, "bob"})), ok);
  stop_ann();
  kill_replicas();
  expect_hidden_after_rollback();
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

TEST_F(RolledBackChoiceTest, VisibleChoiceThatTheDirectoryHasMissedOutlastsRestarts) {
  choose_presence(Presence::invisible);
  kill_replicas();
  restart_peer(*ann);
  ASSERT_TRUE(wait_until_signed_in(*ann));
  choose_presence(Presence::away);
  restart_peer(*ann);
  ASSERT_TRUE(wait_until_signed_in(*ann));
  EXPECT_EQ(ann->get_status().presence, Presence::away);
  ann->kill_process();
  cluster.restart_replicas();
  network.run_for(10s);
  ann->start_process();
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(), Presence::away);
}

TEST_F(RolledBackChoiceTest, WitnessesThatJoinedLaterKnowOfARemoval) {
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({remove_contact, "bob"})), ok);
  stop_ann();
  replace_witnesses();
  kill_replicas();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, NextDeviceStartsWithAChoiceThatOnlyTheWitnessesHad) {
  kill_replicas();
  choose_presence(Presence::invisible);
  stop_ann();
  for (WholePeer& peer : peers | std::views::take(36)) {
    restart_peer(peer);
  }
  cluster.restart_replicas();
  network.run_for(20s);
  EXPECT_EQ(add_user("ann").get_status().presence, Presence::invisible);
}

TEST_F(RolledBackChoiceTest, WitnessesDoNotUndoALaterVisibleChoice) {
  kill_replicas();
  choose_presence(Presence::invisible);
  int choice_report_count = 0;
  bool is_reporting = false;
  network.filter = [&](const Packet& packet) {
    const auto report = directory::parse_witness_report(packet.datagram);
    choice_report_count += report && report->has_unstored_choices() ? 1 : 0;
    // The witnesses do not hear of the withdrawal.
    return !witness::parse_witness_request(packet.datagram) &&
           (is_reporting || !report || report->unstored_choices().empty());
  };
  choose_presence(Presence::online);
  cluster.restart_replicas();
  network.run_for(1min);
  is_reporting = true;
  network.run_for(20s);
  EXPECT_EQ(get_account("ann").attributes.chosen_presence(), to_underlying(Presence::online));
  ASSERT_GT(std::exchange(choice_report_count, 0), 0);
  network.run_for(20s);
  EXPECT_EQ(choice_report_count, 0);
}

TEST_F(RolledBackChoiceTest, WitnessesThatJoinedLaterKnowOfTheSecondInvisibleChoice) {
  choose_presence(Presence::invisible);
  choose_presence(Presence::away);
  snapshot = ann->records;
  choose_presence(Presence::invisible);
  stop_ann();
  replace_witnesses();
  kill_replicas();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, WitnessesThatJoinedLaterKnowOfARemovalAfterARestore) {
  cluster.restore_backup(cluster.create_backup());
  network.run_for(3min);
  ASSERT_EQ(get_outcome(ann->run_command({list_contacts})), ok);
  network.run_for(1min);
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({remove_contact, "bob"})), ok);
  stop_ann();
  replace_witnesses();
  kill_replicas();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, WitnessesThatJoinedLaterAcceptADeviceThatDiedDuringAnAddition) {
  const std::size_t contact_count = get_account("ann").contacts.size();
  ann->submit_command({add_contact, "carl"});
  ASSERT_TRUE(network.run_until([&] { return get_account("ann").contacts.size() > contact_count; },
                                reply_deadline));
  stop_ann();
  replace_witnesses();
  kill_replicas();
  ann->start_process();
  network.run_for(20s);
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
}

TEST_F(RolledBackChoiceTest, AdditionWithAnUnknownOutcomeHidesNoLaterBlock) {
  kill_replicas();
  ASSERT_EQ(get_outcome(ann->run_command({add_contact, "nobody"})), ErrorCode::outcome_unknown);
  network.run_for(2s);
  snapshot = ann->records;
  cluster.restart_replicas();
  network.run_for(40s);
  ASSERT_EQ(get_outcome(ann->run_command({block_user, "bob"})), ok);
  stop_ann();
  kill_replicas();
  expect_hidden_after_rollback();
  EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
}

TEST_F(RolledBackChoiceTest, RemovalHoldsIfTheDirectoryFailsWithItsReply) {
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({remove_contact, "bob"})), ok);
  kill_replicas();
  stop_ann();
  expect_hidden_after_rollback();
}

TEST_F(RolledBackChoiceTest, ChoiceHoldsIfTheDirectoryFailsRightAfterIt) {
  snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = Presence::invisible})),
            ok);
  ASSERT_TRUE(network.run_until(
      [this] {
        return get_account("ann").attributes.chosen_presence() ==
               to_underlying(Presence::invisible);
      },
      1s));
  network.run_for(200ms);
  kill_replicas();
  stop_ann();
  expect_hidden_after_rollback();
}

// journal/decisions/rolled-back-privacy.md
TEST_F(RolledBackChoiceTest, ExpectedFailureChoiceHoldsIfTheDeviceResumesBeforeTheWitnessesReport) {
  snapshot = ann->records;
  kill_replicas();
  choose_presence(Presence::invisible);
  stop_ann();
  network.filter = [end_time = network.now + 15s, this](const Packet& packet) {
    return network.now >= end_time || !directory::parse_witness_report(packet.datagram);
  };
  cluster.restart_replicas();
  network.run_for(5s);
  expect_hidden_after_rollback();
}

class UnheardRevocationTest : public RolledBackChoiceTest {
 protected:
  void drop_directives_until(TimePoint end_time) {
    network.filter = [this, end_time](const Packet& packet) {
      return network.now >= end_time ||
             !directory::has_type(packet.datagram, directory::DatagramType::directive);
    };
  }

  void expect_no_ring_after_block_and_rollback() {
    snapshot = ann->records;
    ASSERT_EQ(get_outcome(ann->run_command({block_user, "bob"})), ok);
    kill_replicas();
    stop_ann();
    ann->records = snapshot;
    ann->start_process();
    network.run_for(20s);
    EXPECT_NE(get_outcome(bob->run_command({call, "ann"})), ok);
  }
};

TEST_F(UnheardRevocationTest, BlockIsAcknowledgedOnlyAfterALostDirectiveIsRepeated) {
  drop_directives_until(network.now + 500ms);
  expect_no_ring_after_block_and_rollback();
}

TEST_F(UnheardRevocationTest, BlockSucceedsWithoutTheWitnesses) {
  drop_directives_until(no_deadline);
  EXPECT_EQ(get_outcome(ann->run_command({block_user, "bob"})), ok);
}

// journal/decisions/rolled-back-privacy.md
TEST_F(UnheardRevocationTest, ExpectedFailureBlockThatReachesNoWitnessHolds) {
  drop_directives_until(no_deadline);
  expect_no_ring_after_block_and_rollback();
}

TEST_F(WitnessedRestartTest, DeviceWithABlockRingsForOtherCallers) {
  ann->start_process();
  ASSERT_EQ(get_outcome(ann->run_command({block_user, "carl"})), ok);
  kill_replicas();
  restart_peer(*ann);
  network.run_for(20s);
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
}

/// `user` signs in on a new device, and the directory fails at once. bob is the only mutual
/// contact.
class SignInBeforeOutageTest : public WitnessedRestartTest {
 protected:
  void import_contacts(std::size_t contact_count) {
    directory::ImportedAccount account{.name = user, .contacts = {crypto::derive_user_id("bob")}};
    while (account.contacts.size() < contact_count) {
      const std::string name = "filler" + std::to_string(account.contacts.size());
      const auto [key, value] = directory::encode_imported_account({.name = name});
      for (auto& replica : cluster.replicas) {
        replica.store.put_value(key, value);
      }
      account.contacts.push_back(crypto::derive_user_id(name));
    }
    std::ranges::sort(account.contacts);
    cluster.import_account(account, password);
    ASSERT_EQ(get_outcome(bob->run_command({add_contact, user})), ok);
    network.run_for(presence_lag_max);
  }

  WholePeer& add_device_before_outage() {
    WholePeer& device = add_user(user);
    kill_replicas();
    network.run_for(presence_lag_max);
    return device;
  }

  void block_caller() {
    WholePeer& device = add_user(user);
    ASSERT_EQ(get_outcome(device.run_command({block_user, "bob"})), ok);
    device.kill_process();
  }

  void expect_mutual_presence(const WholePeer& device) const {
    EXPECT_TRUE(std::ranges::any_of(bob->events, [this](const Event& event) {
      return event.kind == EventKind::presence_changed && event.user == user &&
             event.presence == Presence::online;
    }));
    EXPECT_EQ(device.count_events(EventKind::presence_changed), 1);
  }

  const std::string user = "erin";
};

class AwaitedListsTest : public SignInBeforeOutageTest,
                         public testing::WithParamInterface<std::size_t> {};

TEST_P(AwaitedListsTest, DeviceRingsAndSeesAndShowsPresence) {
  import_contacts(GetParam());
  expect_mutual_presence(add_device_before_outage());
  EXPECT_EQ(get_outcome(bob->run_command({call, user})), ok);
}

INSTANTIATE_TEST_SUITE_P(ContactCounts, AwaitedListsTest, testing::Values(1, 50, 2304));

TEST_F(SignInBeforeOutageTest, SignInWhoseListsDoNotArriveIsRefusedAndRetried) {
  import_contacts(50);
  WholePeer& device = add_peer();
  // Only the grant and the pages are that large.
  int large_reply_count = 0;
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != device.host.address ||
           std::ranges::count(cluster.config.network.replicas, packet.source) == 0 ||
           packet.datagram.size() < 300 || ++large_reply_count == 1;
  };
  const CommandId id = device.submit_command(make_sign_in(user));
  ASSERT_TRUE(network.run_until([&] { return large_reply_count > 1; }, reply_deadline));
  kill_replicas();
  ASSERT_TRUE(network.run_until([&] { return device.replies.contains(id); }, reply_deadline));
  EXPECT_EQ(get_outcome(device.replies.at(id)), ErrorCode::unavailable);
  EXPECT_FALSE(device.get_status().is_signed_in);

  network.filter = nullptr;
  cluster.restart_replicas();
  ASSERT_TRUE(wait_until_signed_in(device, 1min));
  EXPECT_EQ(get_login_epoch(device.get_status().epoch), 1);
  network.run_for(10s);
  expect_mutual_presence(device);
}

TEST_F(SignInBeforeOutageTest, ListsThatTakeLongerThanAnAttemptDelayOnlyTheFirst) {
  import_contacts(2000);
  WholePeer& device = add_peer();
  network.filter = [&](Packet& packet) {
    if (packet.destination.address == device.host.address && cluster.is_replica(packet.source)) {
      packet.extra_delay = 1300ms;
    }
    return true;
  };
  device.submit_command(make_sign_in(user));
  ASSERT_TRUE(wait_until_signed_in(device, 15s));
  network.run_for(presence_lag_max);
  expect_mutual_presence(device);
}

TEST_F(SignInBeforeOutageTest, BlockedContactNeitherRingsNorSeesPresence) {
  import_contacts(1);
  block_caller();
  network.run_for(presence_lag_max);
  bob->events.clear();
  const WholePeer& device = add_device_before_outage();
  EXPECT_EQ(bob->count_events(EventKind::presence_changed), 0);
  EXPECT_NE(get_outcome(bob->run_command({call, user})), ok);
  EXPECT_EQ(device.count_events(EventKind::ringing), 0);
}

TEST_F(SignInBeforeOutageTest, InvisibleUserStaysHidden) {
  import_contacts(1);
  WholePeer& previous = add_user(user);
  ASSERT_EQ(
      get_outcome(previous.run_command({.kind = set_presence, .presence = Presence::invisible})),
      ok);
  network.run_for(presence_lag_max);
  previous.kill_process();
  bob->events.clear();
  add_device_before_outage();
  EXPECT_EQ(bob->count_events(EventKind::presence_changed), 0);
}

TEST_F(SignInBeforeOutageTest, DeviceWithoutItsLongListsRingsIfItsUserHasBlockedNobody) {
  import_contacts(contacts_max);
  EXPECT_TRUE(add_device_before_outage().records[overlay::StateKey::contacts].empty());
  EXPECT_EQ(get_outcome(bob->run_command({call, user})), ok);
}

TEST_F(SignInBeforeOutageTest, DeviceWithoutItsLongListsDoesNotRingForABlockedCaller) {
  import_contacts(contacts_max);
  block_caller();
  const WholePeer& device = add_device_before_outage();
  EXPECT_TRUE(device.records.at(overlay::StateKey::contacts).empty());
  EXPECT_NE(get_outcome(bob->run_command({call, user})), ok);
  EXPECT_EQ(device.count_events(EventKind::ringing), 0);
}

// journal/bugs/session-without-lists.md
TEST_F(SignInBeforeOutageTest, DeviceWithoutItsLongListsShowsItsPresence) {
  import_contacts(contacts_max);
  add_device_before_outage();
  const std::vector<Contact> contacts = bob->run_command({list_contacts}).contacts;
  EXPECT_EQ(std::ranges::find(contacts, user, &Contact::user)->presence, Presence::online);
}

TEST_F(SignInBeforeOutageTest, ReadOfTheListsThatHadLittleTimeIsRepeated) {
  import_contacts(50);
  WholePeer& device = add_peer();
  // The password's hash leaves time for the grant, but not for the second page.
  device.hashing_duration = command_timeout - 80ms;
  ASSERT_EQ(get_outcome(device.run_command(make_sign_in(user))), ErrorCode::unavailable);
  ASSERT_TRUE(wait_until_signed_in(device));
  kill_replicas();
  network.run_for(presence_lag_max);
  expect_mutual_presence(device);
}

TEST_F(SignInBeforeOutageTest, ExpectedFailureDeviceWithoutItsLongListsSeesAndShowsPresence) {
  import_contacts(contacts_max);
  expect_mutual_presence(add_device_before_outage());
}

TEST_F(WitnessedRestartTest, FormerContactDoesNotRingAnInvisibleUser) {
  ann->start_process();
  ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = Presence::invisible})),
            ok);
  network.run_for(30s);
  const Reply dial = bob->run_command({call, "ann"});
  ASSERT_EQ(get_outcome(dial), ok);
  bob->run_command({.kind = hang_up, .call_id = dial.call_id});
  ASSERT_EQ(get_outcome(bob->run_command({remove_contact, "ann"})), ok);
  kill_replicas();
  network.run_for(20s);
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ErrorCode::unreachable);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 1);
}

/// The parameter is the time from the start of the process to the `sign_in`.
class UnansweredSignInTest : public WitnessedRestartTest,
                             public testing::WithParamInterface<Duration> {};

TEST_P(UnansweredSignInTest, DeviceDialsAndRingsWhileItsSignInIsRetried) {
  kill_replicas();
  ann->start_process();
  network.run_for(GetParam());
  ASSERT_EQ(get_outcome(ann->run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  for (int round = 0; round < 10; ++round) {
    network.run_for(3s);
    WholePeer& caller = round % 2 == 0 ? *ann : *bob;
    const Reply dial = caller.run_command({call, round % 2 == 0 ? "bob" : "ann"});
    ASSERT_EQ(get_outcome(dial), ok) << "round " << round;
    caller.run_command({.kind = hang_up, .call_id = dial.call_id});
  }
  ASSERT_EQ(get_outcome(ann->run_command({.kind = set_presence, .presence = Presence::away})), ok);
  network.run_for(10s);
  EXPECT_EQ(get_shown_presence(), Presence::away);

  cluster.restart_replicas();
  EXPECT_TRUE(
      network.run_until([&] { return get_login_epoch(ann->get_status().epoch) == 2; }, 2min));
  EXPECT_EQ(ann->get_status().presence, Presence::away);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
}

INSTANTIATE_TEST_SUITE_P(Delays, UnansweredSignInTest, testing::Values(0s, 10s));

TEST_F(WitnessedRestartTest, RestoredSessionTakesThePresenceOfAnUnansweredSignIn) {
  kill_replicas();
  network.run_for(presence_lag_max);
  ann->start_process();
  Command command = make_sign_in("ann");
  command.initial_presence = Presence::invisible;
  ASSERT_EQ(get_outcome(ann->run_command(command)), ErrorCode::unavailable);
  ASSERT_TRUE(wait_until_signed_in(*ann));
  network.run_for(10s);
  EXPECT_EQ(ann->get_status().presence, Presence::invisible);
  EXPECT_EQ(get_shown_presence(), Presence::offline);
}

TEST_F(WitnessedRestartTest, CallAfterAnUnansweredSignInOfAnotherUserIsNotDialledForThePrevious) {
  kill_replicas();
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  ASSERT_EQ(get_outcome(ann->run_command(make_sign_in("carl"))), ErrorCode::unavailable);
  EXPECT_NE(get_outcome(ann->run_command({call, "bob"})), ok);
  EXPECT_EQ(bob->count_events(EventKind::ringing), 0);
}

TEST_F(WitnessedRestartTest, DeviceRingsWhileTheReplacementOfItsCertificateIsUnanswered) {
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  network.run_for(10s);
  ASSERT_EQ(get_outcome(ann->run_command(make_password_change(password, "new password"))), ok);
  kill_replicas();
  for (int round = 0; round < 10; ++round) {
    const Reply dial = bob->run_command({call, "ann"});
    ASSERT_EQ(get_outcome(dial), ok) << "round " << round;
    bob->run_command({.kind = hang_up, .call_id = dial.call_id});
    network.run_for(1s);
  }
}

TEST_F(WitnessedRestartTest, RolledBackDeviceIsNotConfirmed) {
  kill_replicas();
  const auto snapshot = ann->records;
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  ann->kill_process();
  network.run_for(2 * presence_lag_max);
  ann->records = snapshot;
  ann->start_process();
  EXPECT_FALSE(wait_until_signed_in(*ann, 20s));

  cluster.restart_replicas();
  EXPECT_TRUE(
      network.run_until([&] { return get_login_epoch(ann->get_status().epoch) == 2; }, 2min));
}

}  // namespace
}  // namespace cedarline::test
