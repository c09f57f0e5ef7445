// Peers that keep running while the directory is restored from a backup.
#include <gtest/gtest.h>

#include "command_world.hpp"
#include "directory/core/store_format.hpp"
#include "directory/core/supernode_pool.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

/// Ann and Bob are mutual contacts.
class RunningPeerRestoreTest : public testing::Test, public CommandWorld {
 protected:
  RunningPeerRestoreTest() {
    add_supernode();
    ann = &add_user("ann");
    bob = &add_user("bob");
    change_list(*ann, add_contact, "bob");
    change_list(*bob, add_contact, "ann");
  }

  void change_list(WholePeer& peer, CommandKind kind, const std::string& user) {
    EXPECT_FALSE(peer.run_command({kind, user}).error);
    network.run_for(15s);
  }

  static Presence get_shown_presence(const WholePeer& watcher) {
    const auto event = std::ranges::find(watcher.events.rbegin(), watcher.events.rend(),
                                         EventKind::presence_changed, &Event::kind);
    return event != watcher.events.rend() ? event->presence : Presence::offline;
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

TEST_F(RunningPeerRestoreTest, IdlePeersNoticeAContactThatWasLost) {
  change_list(*ann, remove_contact, "bob");
  const auto backup = cluster.create_backup();
  change_list(*ann, add_contact, "bob");
  ASSERT_EQ(get_shown_presence(*bob), Presence::online);
  cluster.restore_backup(backup);
  network.run_for(presence_lag_max);
  EXPECT_EQ(get_shown_presence(*ann), Presence::offline);
  EXPECT_EQ(get_shown_presence(*bob), Presence::offline);
}

TEST_F(RunningPeerRestoreTest, IdlePeersFollowABlockThroughSeveralRestores) {
  const auto unblocked_backup = cluster.create_backup();
  change_list(*ann, block_user, "bob");
  const auto blocked_backup = cluster.create_backup();
  for (std::uint32_t index = 1; index <= 6; ++index) {
    const bool is_blocked = index % 2 == 0;
    cluster.restore_backup(is_blocked ? blocked_backup : unblocked_backup, 1000 * index);
    network.run_for(presence_lag_max);
    EXPECT_EQ(get_shown_presence(*bob), is_blocked ? Presence::offline : Presence::online) << index;
  }
}

TEST_F(RunningPeerRestoreTest, UnchangedContactsStayShownAndReadsAreSpread) {
  std::vector<std::string> names;
  for (int index = 0; index < 20; ++index) {
    cluster.import_account({.name = names.emplace_back("user" + std::to_string(index))}, password);
    add_user(names.back());
  }
  network.run_for(30s);
  cluster.restore_backup(cluster.create_backup());
  const auto count_readers = [&] {
    return std::ranges::count_if(
        names, [&](const std::string& name) { return get_account(name).version_offset != 0; });
  };
  for (int second = 0; second < 30; ++second) {
    const auto previous_count = count_readers();
    network.run_for(1s);
    EXPECT_LT(count_readers() - previous_count, 10) << second;
  }
  EXPECT_EQ(count_readers(), names.size());
  network.run_for(presence_lag_max);
  EXPECT_EQ(ann->count_events(EventKind::presence_changed), 1);
  EXPECT_EQ(bob->count_events(EventKind::presence_changed), 1);
}

/// Clients have been told of 40,000 supernodes, so those that lost nothing read within 800 s.
class LargePoolRestoreTest : public RunningPeerRestoreTest {
 protected:
  void create_backup() {
    // The lists are then of an earlier position than the backup.
    network.run_for(revisions_per_position * 1s);
    backup_ = cluster.create_backup();
    marker_revision_ = cluster.replicas[0].store.get_revision();
  }

  void restore_backup() {
    // A restarted directory states the pool's size of its snapshot, from which clients size the
    // wait.
    directory::proto::PoolSnapshot snapshot;
    snapshot.set_supernode_count(40'000);
    Bytes value{directory::format_version};
    directory::append_elements(value, wire::serialize_message(snapshot));
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.store.put_value(directory::encode_store_key(directory::KeyPrefix::pool_snapshot, 0),
                              value);
    }
    cluster.restart_replicas();
    restart_peer(*ann);
    restart_peer(*bob);
    network.run_for(30s);
    // The sessions are kept, so only the claim of the loss can cause a read.
    auto& store = cluster.replicas[0].store;
    for (const auto& [key, account] : backup_) {
      if (key.front() == static_cast<char>(directory::KeyPrefix::account)) {
        store.values[key] = account;
      }
    }
    directory::record_loss_cut(store, marker_revision_);
    cluster.restore_backup(cluster.create_backup());
    network.run_for(presence_lag_max);
  }

 private:
  DirectoryCluster::Backup backup_;
  directory::Revision marker_revision_{};
};

TEST_F(LargePoolRestoreTest, LostUnblockingHidesThePresenceWithinTheBound) {
  change_list(*ann, block_user, "bob");
  create_backup();
  change_list(*ann, unblock_user, "bob");
  ASSERT_EQ(get_shown_presence(*bob), Presence::online);
  restore_backup();
  EXPECT_EQ(get_shown_presence(*bob), Presence::offline);
}

TEST_F(LargePoolRestoreTest, LostRemovalShowsBothPresencesWithinTheBound) {
  create_backup();
  change_list(*ann, remove_contact, "bob");
  ASSERT_EQ(get_shown_presence(*bob), Presence::offline);
  restore_backup();
  EXPECT_EQ(get_shown_presence(*ann), Presence::online);
  EXPECT_EQ(get_shown_presence(*bob), Presence::online);
}

TEST_F(LargePoolRestoreTest, PeersThatLostNothingSpreadTheirReadsAndStayShown) {
  create_backup();
  restore_backup();
  EXPECT_EQ(get_account("ann").version_offset + get_account("bob").version_offset, 0);
  EXPECT_EQ(get_shown_presence(*ann), Presence::online);
  EXPECT_EQ(get_shown_presence(*bob), Presence::online);
}

TEST_F(RunningPeerRestoreTest, PeerWithoutASupernodeLearnsOfItFromASessionCheck) {
  peers.front().kill_process();
  cluster.restore_backup(cluster.create_backup());
  EXPECT_TRUE(network.run_until([&] { return get_account("ann").version_offset != 0; }, 61min));
}

/// Ann's session is newer than the backup. No other device exists.
class LostSessionTest : public RunningPeerRestoreTest {
 protected:
  LostSessionTest() {
    restart_peer(*ann);
    network.run_for(30s);
  }

  void TearDown() override {
    network.filter = nullptr;
    network.run_for(presence_lag_max);
    EXPECT_TRUE(ann->get_status().is_signed_in);
    for (const WholePeer* peer : {ann, bob}) {
      EXPECT_EQ(peer->count_events(EventKind::superseded), 0);
      EXPECT_EQ(std::ranges::count(peer->events, CallEndReason::superseded, &Event::reason), 0);
    }
  }

  /// Neither the supernode nor Ann's own polls tell her of the loss.
  void restore_unnoticed() {
    cut_off_from_directory({peers.front().host.address, ann->host.address});
    cluster.restore_backup(backup);
    network.run_for(5s);
    cut_off_from_directory({peers.front().host.address});
  }

  void cut_off_from_directory(std::vector<Address> sources) {
    network.filter = [this, sources = std::move(sources)](const Packet& packet) {
      return std::ranges::count(sources, packet.source) == 0 ||
             !cluster.is_replica(packet.destination.address);
    };
  }

  DirectoryCluster::Backup backup = cluster.create_backup();
};

TEST_F(LostSessionTest, FirstCallRingsOnTheCertificateThatTheBackupHas) {
  restore_unnoticed();
  EXPECT_EQ(get_outcome(ann->run_command({call, "bob"})), ok);
}

TEST_F(LostSessionTest, ConnectedCallEndsAsSignedOut) {
  const CallId call_id = ann->run_command({call, "bob"}).call_id;
  ASSERT_FALSE(bob->run_command({.kind = answer, .call_id = call_id}).error);
  network.run_for(3s);
  cluster.restore_backup(backup);
  network.run_for(presence_lag_max);
  EXPECT_EQ(std::ranges::count(ann->events, CallEndReason::signed_out, &Event::reason), 1);
  EXPECT_EQ(bob->count_events(EventKind::call_ended), 1);
}

TEST_F(LostSessionTest, RequestThatTheResumeOvertakesFailsAsNotSignedIn) {
  restore_unnoticed();
  const auto previous_filter = std::exchange(network.filter, [](const Packet&) { return false; });
  const CommandId id = ann->submit_command({get_profile});
  network.filter = previous_filter;
  ann->submit_command({call, "carl"});
  network.run_for(reply_deadline);
  EXPECT_EQ(get_outcome(ann->replies.at(id)), ErrorCode::not_signed_in);
}

// A notice or a ticket tells it of the resume.
TEST_F(RunningPeerRestoreTest, RunningLostLoginIsNotSupersededByItsPredecessor) {
  const auto backup = cluster.create_backup();
  ann->kill_process();
  const WholePeer& newer = add_user("ann");
  network.run_for(15s);
  cluster.restore_backup(backup);
  restart_peer(*ann);
  network.run_for(presence_lag_max);
  CEDARLINE_CHECK(ann->get_status().is_signed_in);
  EXPECT_EQ(newer.count_events(EventKind::superseded), 0);
  EXPECT_EQ(newer.count_events(EventKind::sign_in_refused), 1);
}

TEST_F(RunningPeerRestoreTest, RefusalBeforeTheOwnGrantReportsNoOtherDevice) {
  cluster.restore_backup(cluster.create_backup());
  network.run_for(30s);
  // The grant waits for the disk, no notice arrives, and Ann asks for other supernodes meanwhile.
  peers.front().kill_process();
  ann->write_duration = 60s;
  ann->submit_command(make_sign_in("ann"));
  ASSERT_TRUE(network.run_until([&] { return !ann->get_status().is_signed_in; }, 50s));
  ASSERT_TRUE(wait_until_signed_in(*ann, 5min));
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
}

}  // namespace
}  // namespace cedarline::test
