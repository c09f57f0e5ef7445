// A watcher must not see a presence that was published while it had no access.
#include "peer/presence/whole_peer_fixture.hpp"
#include "protocol/presence/record.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct AddedContactTest : WholePeerTest {
  void drop_packets_between_ann_and_supernodes() {
    network.filter = [this](const Packet& packet) {
      return packet.source != ann->host.address || cluster.is_replica(packet.destination.address);
    };
  }

  void cut_bob_from_directory() {
    network.filter = [this](const Packet& packet) {
      return !cluster.is_replica(packet.source) ||
             (packet.destination.address != bob->host.address &&
              wire::parse_header(packet.datagram)->family != wire::Family::tunnel);
    };
  }

  /// Ann removes a contact after each `interval`, and each removal changes her key.
  void check_bob_follows_ann_during_removals(Duration interval) {
    cut_bob_from_directory();
    const TimePoint end_time = network.now + presence_lag_max;
    for (bool is_first = true; network.now < end_time; is_first = false) {
      ASSERT_FALSE(ann->run_command({add_contact, "dan"}).error);
      ASSERT_FALSE(ann->run_command({remove_contact, "dan"}).error);
      if (is_first) {
        ASSERT_FALSE(ann->run_command({.kind = set_presence, .presence = Presence::busy}).error);
      }
      network.run_for(interval);
    }
    EXPECT_EQ(get_shown_presence(*bob), Presence::busy);
  }

  void add_dan_after_choosing(Presence presence) {
    EXPECT_FALSE(ann->run_command({.kind = set_presence, .presence = presence}).error);
    EXPECT_FALSE(ann->run_command({add_contact, "dan"}).error);
  }

  std::vector<Presence> list_presences_shown_to_dan() const {
    std::vector<Presence> presences;
    for (const Event& event : dan->events) {
      if (event.kind == EventKind::presence_changed) {
        presences.push_back(event.presence);
      }
    }
    return presences;
  }

  PeerDevice* dan = [this] {
    cluster.import_account({.name = "dan"}, password);
    PeerDevice& peer = add_peer("dan", SupernodeMode::never);
    network.run_for(10s);
    return &peer;
  }();
};

// The directory orders the additions as carl, dan. Ann gets their replies as dan, carl.
TEST_F(AddedContactTest, RetriedAdditionDoesNotHideAnotherNewContact) {
  cluster.import_account({.name = "carl"}, password);
  ASSERT_FALSE(dan->run_command({add_contact, "ann"}).error);
  network.run_for(6s);
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != ann->host.address;
  };
  ann->submit_command({add_contact, "carl"});
  network.run_for(1s);
  ASSERT_FALSE(dan->run_command({list_contacts}).error);
  network.run_for(2s);
  // The first reply is that to the addition of carl.
  ASSERT_EQ(ann->run_command({add_contact, "dan"}).error.value().code, ErrorCode::outcome_unknown);
  ann->submit_command({add_contact, "carl"});
  network.filter = nullptr;
  network.run_for(presence_lag_max);
  EXPECT_EQ(list_presences_shown_to_dan(), std::vector{Presence::online});
}

TEST_F(AddedContactTest, ListReadDoesNotShowThePresenceFromBeforeInvisible) {
  EXPECT_FALSE(dan->run_command({add_contact, "ann"}).error);
  network.run_for(5s);
  add_dan_after_choosing(Presence::invisible);
  EXPECT_EQ(dan->run_command({list_contacts}).contacts.at(0).presence, Presence::offline);
  network.run_for(presence_lag_max);
  EXPECT_TRUE(list_presences_shown_to_dan().empty());
}

TEST_F(AddedContactTest, AdditionInReturnShowsOnlyThePresenceSinceTheAccess) {
  drop_packets_between_ann_and_supernodes();
  add_dan_after_choosing(Presence::away);
  EXPECT_FALSE(dan->run_command({add_contact, "ann"}).error);
  network.run_for(2s);
  network.filter = nullptr;
  network.run_for(presence::bound::delivery);
  EXPECT_EQ(list_presences_shown_to_dan(), std::vector{Presence::away});
}

TEST_F(AddedContactTest, InvisibleUserThatLosesItsSupernodesIsNeverShown) {
  drop_packets_between_ann_and_supernodes();
  add_dan_after_choosing(Presence::invisible);
  EXPECT_FALSE(dan->run_command({add_contact, "ann"}).error);
  network.run_for(presence_lag_max);
  EXPECT_TRUE(list_presences_shown_to_dan().empty());
}

/// The parameter is the command with which Ann gives Dan access, after Dan has added her.
struct AdmittedWatcherTest : AddedContactTest, testing::WithParamInterface<CommandKind> {
  AdmittedWatcherTest() {
    EXPECT_FALSE(dan->run_command({add_contact, "ann"}).error);
    if (GetParam() == unblock_user) {
      EXPECT_FALSE(ann->run_command({block_user, "dan"}).error);
      EXPECT_FALSE(ann->run_command({add_contact, "dan"}).error);
    }
    network.run_for(presence_lag_max);
  }

  void admit_dan_after_choosing(Presence presence) {
    drop_packets_between_ann_and_supernodes();
    EXPECT_FALSE(ann->run_command({.kind = set_presence, .presence = presence}).error);
    EXPECT_FALSE(ann->run_command({GetParam(), "dan"}).error);
    EXPECT_EQ(dan->run_command({list_contacts}).contacts.at(0).presence, Presence::offline);
  }
};

TEST_P(AdmittedWatcherTest, InvisibleUserThatLosesItsSupernodesIsNeverShown) {
  admit_dan_after_choosing(Presence::invisible);
  network.run_for(presence_lag_max);
  EXPECT_TRUE(list_presences_shown_to_dan().empty());
}

TEST_P(AdmittedWatcherTest, OnlyThePresenceSinceTheAccessIsShown) {
  admit_dan_after_choosing(Presence::away);
  network.run_for(2s);
  network.filter = nullptr;
  network.run_for(presence::bound::delivery);
  EXPECT_EQ(list_presences_shown_to_dan(), std::vector{Presence::away});
}

INSTANTIATE_TEST_SUITE_P(Command, AdmittedWatcherTest, testing::Values(add_contact, unblock_user));

// Bob keeps asking ann for her key. In some rounds her reply overtakes her next record.
TEST_F(AddedContactTest, KeyFromItsOwnerDoesNotShowThePresenceFromBeforeInvisible) {
  cut_bob_from_directory();
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(ann->run_command({block_user, "bob"}).error);
    network.run_for(presence_lag_max);
    ASSERT_EQ(get_shown_presence(*bob), Presence::offline);
    const std::size_t event_count = bob->events.size();
    EXPECT_FALSE(ann->run_command({.kind = set_presence, .presence = Presence::invisible}).error);
    EXPECT_FALSE(ann->run_command({unblock_user, "bob"}).error);
    network.run_for(15s);
    EXPECT_EQ(bob->events.size(), event_count) << round;
    choose_presence(Presence::online);
    ASSERT_EQ(get_shown_presence(*bob), Presence::online) << round;
  }
}

TEST_F(AddedContactTest, ContactWithoutTheDirectoryFollowsOneKeyChangeASecond) {
  check_bob_follows_ann_during_removals(1s);
}

TEST_F(AddedContactTest, ContactWithoutTheDirectoryFollowsFasterKeyChanges) {
  check_bob_follows_ann_during_removals(100ms);
}

/// Bob still shows ann as online when a block ends, because he has not been refused her key.
struct ShortBlockTest : WholePeerTest {
  enum class Cut : std::uint8_t { none, from_directory, from_supernodes };

  ShortBlockTest() {
    network.filter = [this](const Packet& packet) {
      const bool is_direct_reply = cluster.is_replica(packet.source);
      const bool is_for_bob = packet.destination.address == bob->host.address;
      if (packet.source == ann->host.address && !is_ann_published) {
        return cluster.is_replica(packet.destination.address);
      }
      if (is_direct_reply && bob_cut == Cut::from_directory) {
        return !is_for_bob && wire::parse_header(packet.datagram)->family != wire::Family::tunnel;
      }
      return !is_for_bob || is_direct_reply || bob_cut != Cut::from_supernodes;
    };
  }

  /// Ann's last record is that of the block, until `expect_only_away` publishes the next.
  void choose_busy_during_block(Cut cut) {
    bob_cut = cut;
    EXPECT_FALSE(ann->run_command({block_user, "bob"}).error);
    EXPECT_FALSE(ann->run_command({.kind = set_presence, .presence = Presence::busy}).error);
    is_ann_published = true;
    network.run_for(3s);
    is_ann_published = false;
    EXPECT_FALSE(ann->run_command({.kind = set_presence, .presence = Presence::away}).error);
    EXPECT_FALSE(ann->run_command({unblock_user, "bob"}).error);
    bob_cut = cut == Cut::from_directory ? Cut::none : cut;
    EXPECT_FALSE(bob->run_command({list_contacts}).error);
    bob_cut = Cut::none;
  }

  void expect_only_away() {
    network.run_for(5s);
    is_ann_published = true;
    network.run_for(presence_lag_max - 5s);
    for (const Event& event : bob->events) {
      EXPECT_FALSE(event.kind == EventKind::presence_changed && event.presence == Presence::busy);
    }
    EXPECT_EQ(get_shown_presence(*bob), Presence::away);
  }

  Cut bob_cut = Cut::none;
  bool is_ann_published = true;
};

TEST_F(ShortBlockTest, HeldRecordOfTheBlockIsNotShown) {
  choose_busy_during_block(Cut::from_directory);
  expect_only_away();
}

TEST_F(ShortBlockTest, RecordOfTheBlockThatArrivesAfterTheKeyIsNotShown) {
  choose_busy_during_block(Cut::from_supernodes);
  expect_only_away();
}

TEST_F(ShortBlockTest, RecordOfASecondBlockDoesNotEndTheWait) {
  choose_busy_during_block(Cut::from_directory);
  choose_busy_during_block(Cut::from_directory);
  expect_only_away();
}

// The further changes displace the second block's tag from ann's record.
TEST_F(ShortBlockTest, RecordOfAnUntaggedSecondBlockDoesNotEndTheWait) {
  choose_busy_during_block(Cut::from_directory);
  EXPECT_FALSE(ann->run_command({block_user, "bob"}).error);
  for (std::size_t index = 0; index < sizeof(presence::ChangeTags); ++index) {
    EXPECT_FALSE(ann->run_command({index % 2 == 0 ? remove_contact : add_contact, "eve"}).error);
  }
  choose_busy_during_block(Cut::from_directory);
  expect_only_away();
}

TEST_F(AddedContactTest, LaterListChangesAndReadsDoNotProlongTheWait) {
  add_dan_after_choosing(Presence::away);
  EXPECT_FALSE(dan->run_command({add_contact, "ann"}).error);
  const TimePoint deadline = network.now + presence::bound::delivery;
  for (bool is_addition = false; network.now < deadline; is_addition = !is_addition) {
    EXPECT_FALSE(ann->run_command({is_addition ? add_contact : remove_contact, "eve"}).error);
    EXPECT_FALSE(dan->run_command({list_contacts}).error);
    network.run_for(50ms);
  }
  EXPECT_EQ(list_presences_shown_to_dan(), std::vector{Presence::away});
}

TEST_F(AddedContactTest, UserThatNeverLearnsOfItsChangeIsShownWithinTheBound) {
  network.filter = [this](const Packet& packet) {
    return !cluster.is_replica(packet.source) ||
           (packet.destination.address != ann->host.address &&
            wire::parse_header(packet.datagram)->family != wire::Family::tunnel);
  };
  EXPECT_TRUE(ann->run_command({add_contact, "dan"}).error);
  EXPECT_FALSE(dan->run_command({add_contact, "ann"}).error);
  network.run_for(presence_lag_max - reply_deadline);
  EXPECT_EQ(list_presences_shown_to_dan(), std::vector{Presence::online});
}

}  // namespace
}  // namespace cedarline::test
