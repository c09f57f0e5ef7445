#include <gmock/gmock.h>

#include "command_world.hpp"
#include "directory/core/epoch_floor.hpp"
#include "protocol/directory/envelope.hpp"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/takeover_notice.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class SessionEndTest : public testing::Test, public CommandWorld {
 protected:
  static Event find_event(const WholePeer& peer, EventKind kind) {
    const auto match = std::ranges::find(peer.events, kind, &Event::kind);
    CEDARLINE_CHECK(match != peer.events.end());
    return *match;
  }

  static void expect_own_login_to_be_reported(const WholePeer& peer) {
    EXPECT_EQ(peer.events.back().kind, EventKind::sign_in_refused);
    EXPECT_EQ(peer.events.back().error.code, ErrorCode::not_signed_in);
    EXPECT_EQ(peer.count_events(EventKind::superseded), 0);
  }
};

TEST_F(SessionEndTest, DeviceThatWasReplacedWhileOffReportsItsLastEpoch) {
  WholePeer& device = add_user("ann");
  restart_peer(device);
  ASSERT_TRUE(wait_until_signed_in(device));
  device.kill_process();
  add_user("ann");
  device.start_process();
  network.run_for(reply_deadline);
  EXPECT_EQ(find_event(device, EventKind::superseded).epoch, make_epoch(1, 1));
}

TEST_F(SessionEndTest, GrantThatArrivesDuringASuspendIsNotUsed) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  network.filter = [&](Packet& packet) {
    packet.extra_delay = packet.destination.address == device.host.address ? 10s : 0s;
    return true;
  };
  restart_peer(device);
  // After a suspend, the socket may be read before the timers run.
  struct SuspendedNode final : Node {
    void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
      peer->handle_datagram(now, source, datagram);
    }
    void handle_timeout(TimePoint /*now*/) override {}
    TimePoint poll_timeout() const override { return no_deadline; }
    WholePeer* peer = nullptr;
  } suspended;
  suspended.peer = &device;
  device.host.node = &suspended;
  network.run_for(1s);
  add_user("ann");
  EXPECT_FALSE(wait_until_signed_in(device, 15s));
  network.filter = nullptr;
  device.host.node = &device;
  network.run_for(reply_deadline);
  EXPECT_EQ(device.count_events(EventKind::superseded), 1);
}

class RepeatedSignInTest : public SessionEndTest, public testing::WithParamInterface<bool> {};

TEST_P(RepeatedSignInTest, EndsTheCallAsSupersededAndReportsNoOtherDevice) {
  add_supernode();
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  ASSERT_TRUE(bob.wait_until_attached(2s));
  const CallId call_id = ann.run_command({call, "bob"}).call_id;
  ASSERT_FALSE(bob.run_command({.kind = answer, .call_id = call_id}).error);
  network.run_for(3s);
  // The grant races with the notice, which comes through the supernode.
  network.filter = [&, is_grant_first = GetParam()](Packet& packet) {
    if (packet.destination.address == ann.host.address &&
        cluster.is_replica(packet.source) != is_grant_first) {
      packet.extra_delay = 500ms;
    }
    return true;
  };
  ASSERT_FALSE(ann.run_command(make_sign_in("ann")).error);
  network.run_for(10s);
  EXPECT_EQ(find_event(ann, EventKind::call_ended).reason, CallEndReason::superseded);
  EXPECT_EQ(find_event(bob, EventKind::call_ended).reason, CallEndReason::superseded);
  EXPECT_EQ(ann.count_events(EventKind::superseded), 0);
}

INSTANTIATE_TEST_SUITE_P(IsGrantFirst, RepeatedSignInTest, testing::Bool());

TEST_F(SessionEndTest, ConsecutiveRepeatedSignInsReportNoOtherDevice) {
  add_supernode();
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(ann.wait_until_attached(2s));
    // The ring's permit delays the grant, which the notice therefore precedes.
    ASSERT_FALSE(bob.run_command({call, "ann"}).error);
    ASSERT_FALSE(ann.run_command(make_sign_in("ann")).error);
    network.run_for(100ms);
  }
  EXPECT_EQ(ann.count_events(EventKind::superseded), 0);
}

TEST_F(SessionEndTest, RepeatedSignInOnASlowDiskReportsNoOtherDevice) {
  add_supernode();
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  for (const Duration write_duration : {4s, 8s}) {
    device.write_duration = write_duration;
    device.run_command(make_sign_in("ann"));
    network.run_for(60s);
    EXPECT_TRUE(device.get_status().is_signed_in);
    EXPECT_EQ(device.count_events(EventKind::superseded), 0);
  }
}

TEST_F(SessionEndTest, DeviceThatIsKilledBeforeItsRepeatedGrantReportsTheLostSession) {
  add_supernode();
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  network.filter = [&](Packet& packet) {
    if (packet.destination.address == device.host.address && cluster.is_replica(packet.source)) {
      packet.extra_delay = 500ms;
    }
    return true;
  };
  device.submit_command(make_sign_in("ann"));
  ASSERT_TRUE(network.run_until([&] { return !device.get_status().is_signed_in; }, reply_deadline));
  restart_peer(device);
  network.run_for(reply_deadline);
  expect_own_login_to_be_reported(device);
}

/// Repeats ann's sign-in, whose notice arrives and whose grant is lost.
class LostGrantTest : public SessionEndTest {
 protected:
  void SetUp() override {
    add_supernode();
    device_ = &add_user("ann");
    network.run_for(1s);
    network.filter = [this](const Packet& packet) {
      return packet.destination.address != device_->host.address ||
             !cluster.is_replica(packet.source) ||
             packet.datagram.size() <=
                 directory::reply_overhead + directory::challenge_reply_size_max;
    };
    device_->submit_command(make_sign_in("ann"));
    ASSERT_TRUE(
        network.run_until([&] { return !device_->get_status().is_signed_in; }, reply_deadline));
  }

  void expect_start_to_report_the_lost_session() {
    network.filter = nullptr;
    restart_peer(*device_);
    network.run_for(reply_deadline);
    expect_own_login_to_be_reported(*device_);
  }

  WholePeer* device_ = nullptr;
};

TEST_F(LostGrantTest, ReportsNoOtherDeviceHoweverLongItTakes) {
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != device_->host.address;
  };
  network.run_for(1min);
  network.filter = nullptr;
  EXPECT_TRUE(wait_until_signed_in(*device_, 1min));
  EXPECT_EQ(device_->count_events(EventKind::superseded), 0);
}

// The replica survey writes the record within 20 s of the first sign-in.
TEST_F(LostGrantTest, KillAfterAnotherWriteOfTheRecordIsNotSilent) {
  network.filter = [this, is_delivered = network.filter](Packet& packet) {
    return is_delivered(packet) && (packet.destination.address != device_->host.address ||
                                    cluster.is_replica(packet.source));
  };
  const Bytes record = device_->records.at(overlay::StateKey::session);
  ASSERT_TRUE(network.run_until(
      [&] { return device_->records.at(overlay::StateKey::session) != record; }, 30s));
  device_->events.clear();
  expect_start_to_report_the_lost_session();
}

TEST_F(LostGrantTest, ShutdownIsNotSilent) {
  device_->request_shutdown();
  expect_start_to_report_the_lost_session();
}

TEST_F(LostGrantTest, RefusalOfTheNextSignInReportsTheLostSession) {
  network.filter = [this](const Packet& packet) {
    return packet.destination.address != device_->host.address;
  };
  network.run_for(reply_deadline);
  network.filter = nullptr;
  ASSERT_EQ(get_outcome(device_->run_command(make_sign_in("bob", "wrong"))),
            ErrorCode::wrong_password);
  network.run_for(reply_deadline);
  expect_own_login_to_be_reported(*device_);
}

TEST_F(SessionEndTest, SnapshotOfTheStateIsStaleAndNotSuperseded) {
  WholePeer& device = add_user("ann");
  const auto snapshot = device.records;
  restart_peer(device);
  ASSERT_TRUE(wait_until_signed_in(device));
  device.kill_process();
  device.records = snapshot;
  device.start_process();
  ASSERT_FALSE(wait_until_signed_in(device));
  EXPECT_EQ(find_event(device, EventKind::sign_in_refused).error.code, ErrorCode::stale_state);
  EXPECT_EQ(device.count_events(EventKind::superseded), 0);
  EXPECT_EQ(device.get_status().user, "");
}

/// Only datagrams of one kind can tell ann that bob has restarted.
enum class RestartProof : std::uint8_t { notice, presence_record, validation };

class RestartedPartyTest : public SessionEndTest,
                           public testing::WithParamInterface<RestartProof> {};

TEST_P(RestartedPartyTest, IsNotReportedAsATakeover) {
  add_supernode();
  WholePeer& ann = add_user("ann");
  WholePeer& bob = add_user("bob");
  ASSERT_TRUE(bob.wait_until_attached(2s));
  const CallId call_id = ann.run_command({call, "bob"}).call_id;
  ASSERT_FALSE(bob.run_command({.kind = answer, .call_id = call_id}).error);
  network.run_for(3s);
  const TimePoint silence_end = network.now + 3500ms;
  network.filter = [&](const Packet& packet) {
    if (directory::parse_notice_datagram(packet.datagram)) {
      return GetParam() == RestartProof::notice;
    }
    if (GetParam() == RestartProof::validation && packet.destination.address == ann.host.address) {
      return network.now > silence_end;
    }
    return GetParam() == RestartProof::presence_record || packet.source != bob.host.address ||
           cluster.is_replica(packet.destination.address);
  };
  restart_peer(bob);
  network.run_for(20s);
  EXPECT_EQ(find_event(ann, EventKind::call_ended).reason, CallEndReason::remote_restarted);
}

INSTANTIATE_TEST_SUITE_P(Proofs, RestartedPartyTest,
                         testing::Values(RestartProof::notice, RestartProof::presence_record,
                                         RestartProof::validation));

// Whatever the moment of the kill: the previous user, the new one, or a refusal with its cause.
TEST_F(SessionEndTest, KillDuringASignInIsNeverSilentAndNeverUndoesItsReply) {
  for (Duration delay{}; delay < 1s; delay += 50ms) {
    WholePeer& device = add_user("ann");
    device.write_duration = 300ms;
    const CommandId id = device.submit_command(make_sign_in("bob"));
    network.run_for(delay);
    device.events.clear();
    restart_peer(device);
    const bool is_signed_in = wait_until_signed_in(device);
    EXPECT_TRUE(is_signed_in || device.count_events(EventKind::sign_in_refused) == 1);
    EXPECT_TRUE(!device.replies.contains(id) ||
                (is_signed_in && device.get_status().user == "bob"));
    device.kill_process();
  }
}

TEST_F(SessionEndTest, KillAfterASignInThatOutranItsDiskDoesNotResumeThePreviousUser) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 3s;
  ASSERT_EQ(get_outcome(device.run_command(make_sign_in("bob"))), ok);
  restart_peer(device);
  EXPECT_FALSE(wait_until_signed_in(device));
  const Event refusal = find_event(device, EventKind::sign_in_refused);
  EXPECT_EQ(refusal.user, "bob");
  EXPECT_EQ(refusal.error.code, ErrorCode::not_signed_in);
}

TEST_F(SessionEndTest, RepeatedSignInAfterARestoreReportsNoOtherDevice) {
  add_supernode();
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    directory::raise_epoch_floor(replica.store, 1000);
  }
  cluster.restart_replicas();
  network.run_for(30s);
  // The notice overtakes the grant.
  network.filter = [&](Packet& packet) {
    if (packet.destination.address == device.host.address && cluster.is_replica(packet.source)) {
      packet.extra_delay = 500ms;
    }
    return true;
  };
  ASSERT_GT(device.run_command(make_sign_in("ann")).epoch, Epoch{1000});
  network.run_for(10s);
  EXPECT_EQ(device.count_events(EventKind::superseded), 0);
}

TEST_F(SessionEndTest, TakeoverDuringARefusedSignInIsReported) {
  add_supernode();
  WholePeer& device = add_user("ann");
  ASSERT_TRUE(device.wait_until_attached(2s));
  device.hashing_duration = 20s;
  device.submit_command(make_sign_in("ann", "wrong"));
  add_user("ann");
  EXPECT_TRUE(network.run_until([&] { return device.count_events(EventKind::superseded) == 1; },
                                reply_deadline));
}

TEST_F(SessionEndTest, SignOutOnAFullDiskLasts) {
  WholePeer& device = add_user("ann");
  device.disk_fault = DiskFault::full;
  restart_peer(device);
  EXPECT_FALSE(device.run_command({sign_out}).error);
  restart_peer(device);
  EXPECT_EQ(device.get_status().user, "");
}

TEST_F(SessionEndTest, SignOutThatNeitherDiskNorDirectoryConfirmsFailsAndCanBeRepeated) {
  WholePeer& device = add_user("ann");
  device.disk_fault = DiskFault::read_only;
  cut_off_peer(device);
  EXPECT_EQ(get_outcome(device.run_command({sign_out})), ErrorCode::storage_failure);
  device.disk_fault = DiskFault::none;
  EXPECT_FALSE(device.run_command({sign_out}).error);
  restart_peer(device);
  EXPECT_EQ(device.get_status().user, "");
}

TEST_F(SessionEndTest, SignOutThatOnlyTheDirectoryConfirmsSucceeds) {
  WholePeer& device = add_user("ann");
  device.disk_fault = DiskFault::read_only;
  EXPECT_FALSE(device.run_command({sign_out}).error);
  device.disk_fault = DiskFault::none;
  restart_peer(device);
  EXPECT_FALSE(wait_until_signed_in(device));
}

TEST_F(SessionEndTest, RefusedSignInDoesNotReplaceTheStoredSession) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 6s;
  EXPECT_EQ(get_outcome(device.run_command(make_sign_in("bob"))), ErrorCode::storage_failure);
  EXPECT_EQ(get_outcome(device.run_command(make_sign_in("bob", "wrong"))),
            ErrorCode::wrong_password);
  network.run_for(20s);
  restart_peer(device);
  EXPECT_EQ(device.get_status().user, "ann");
}

TEST_F(SessionEndTest, StoredSessionIsRestoredOnceTheDiskHasSpace) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 6s;
  ASSERT_EQ(get_outcome(device.run_command(make_sign_in("bob"))), ErrorCode::storage_failure);
  device.disk_fault = DiskFault::full;
  ASSERT_TRUE(device.run_command(make_sign_in("bob", "wrong")).error);
  device.disk_fault = DiskFault::none;
  network.run_for(20s);
  restart_peer(device);
  EXPECT_EQ(device.get_status().user, "ann");
}

class CancelledSignInTest : public SessionEndTest {
 protected:
  void SetUp() override {
    network.run_for(30s);
    device_.write_duration = 6s;
    CEDARLINE_CHECK(get_outcome(device_.run_command(make_sign_in("bob"))) ==
                    ErrorCode::storage_failure);
  }

  /// Kills the device after bob's record has reached the disk, and before any later one has.
  void expect_cancellation_to_survive_a_kill() {
    device_.submit_command(make_sign_in("carl", "wrong"));
    network.run_for(3s);
    device_.disk_fault = DiskFault::none;
    device_.write_duration = {};
    network.filter = nullptr;
    restart_peer(device_);
    EXPECT_FALSE(wait_until_signed_in(device_) && device_.get_status().user == "bob");
  }

  WholePeer& device_ = add_user("ann");
};

TEST_F(CancelledSignInTest, IsNotResumedFromASlowDisk) { expect_cancellation_to_survive_a_kill(); }

TEST_F(CancelledSignInTest, IsNotResumedFromAFullDisk) {
  device_.disk_fault = DiskFault::full;
  expect_cancellation_to_survive_a_kill();
}

TEST_F(CancelledSignInTest, SignOutSurvivesAnImmediateKill) {
  ASSERT_EQ(get_outcome(device_.run_command({sign_out})), ok);
  device_.write_duration = {};
  restart_peer(device_);
  EXPECT_FALSE(wait_until_signed_in(device_));
  EXPECT_EQ(device_.get_status().user, "");
}

TEST_F(CancelledSignInTest, IsErasedFromAFullDiskAlthoughTheNetworkIsDown) {
  cut_off_peer(device_);
  network.run_for(2s);
  ASSERT_EQ(device_.get_status().user, "ann");
  device_.disk_fault = DiskFault::full;
  device_.write_duration = {};
  expect_cancellation_to_survive_a_kill();
}

TEST_F(CancelledSignInTest, IsRevokedOnceTheNetworkReturns) {
  device_.disk_fault = DiskFault::read_only;
  cut_off_peer(device_);
  device_.run_command(make_sign_in("carl", "wrong"));
  network.run_for(30s);
  network.filter = nullptr;
  network.run_for(5s);
  expect_cancellation_to_survive_a_kill();
}

TEST_F(SessionEndTest, CancelledSignInKeepsTheRecordThatAFullDiskDidNotReplace) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.disk_fault = DiskFault::full;
  ASSERT_EQ(get_outcome(device.run_command(make_sign_in("bob"))), ErrorCode::storage_failure);
  device.run_command(make_sign_in("carl", "wrong"));
  network.run_for(30s);
  device.disk_fault = DiskFault::none;
  restart_peer(device);
  ASSERT_TRUE(wait_until_signed_in(device));
  EXPECT_EQ(device.get_status().user, "ann");
}

// Neither the directory nor the disk can record the cancellation.
TEST_F(CancelledSignInTest, IsNotResumedAlthoughTheNetworkWasDownToo) {
  cut_off_peer(device_);
  expect_cancellation_to_survive_a_kill();
}

TEST_F(SessionEndTest, ShutdownKeepsTheSessionThatAnUnfinishedSignInWouldReplace) {
  WholePeer& device = add_user("ann");
  network.run_for(30s);
  device.write_duration = 6s;
  EXPECT_EQ(get_outcome(device.run_command(make_sign_in("bob"))), ErrorCode::storage_failure);
  device.request_shutdown();
  network.run_for(20s);
  restart_peer(device);
  EXPECT_EQ(device.get_status().user, "ann");
}

}  // namespace
}  // namespace cedarline::test
