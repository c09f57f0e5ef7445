#include <gmock/gmock.h>

#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class TakeoverTest : public testing::Test, public DirectoryWorld {};

TEST_F(TakeoverTest, SignInThroughAnotherReplicaLetsOnlyTheNewDeviceRing) {
  use_only_replica(0);
  SessionDevice& old_device = add_signed_in_device("ann");
  const auto permit = request_permit(old_device, old_device.get_session_id());
  use_only_replica(1);
  SessionDevice& new_device = add_signed_in_device("ann");
  EXPECT_GT(network.now, permit.value().expiry);

  EXPECT_FALSE(can_ring(old_device));
  EXPECT_EQ(old_device.count_events(EventKind::superseded), 1);
  EXPECT_EQ(old_device.changes.back(), overlay::Change::superseded);
  EXPECT_TRUE(can_ring(new_device));
}

TEST_F(TakeoverTest, RestartedReplicasWaitOutPermitsThatTheyForgot) {
  SessionDevice& old_device = add_signed_in_device("ann");
  const auto permit = request_permit(old_device, old_device.get_session_id());
  cluster.restart_replicas();
  add_signed_in_device("ann");
  EXPECT_GT(network.now, permit.value().expiry);
}

TEST_F(TakeoverTest, SignInWithoutOutstandingPermitDoesNotWait) {
  add_signed_in_device("ann");
  const TimePoint start = network.now;
  add_signed_in_device("ann");
  EXPECT_LT(network.now - start, 5 * network.one_way_delay);
}

TEST_F(TakeoverTest, StaleReplicaGrantsNoPermitAndAnswersNoRead) {
  SessionDevice& old_device = add_signed_in_device("ann");
  cluster.replicas[0].is_isolated = true;
  add_signed_in_device("ann");
  use_only_replica(0);
  EXPECT_FALSE(can_ring(old_device));
  EXPECT_EQ(get_error_code(fetch_list(old_device)), ErrorCode::unavailable);
  EXPECT_FALSE(cluster.replicas[0].directory->get_status(network.now).is_serving);
}

// A tunnel's supernode is on the path of the requests and of the replies.
TEST_F(TakeoverTest, WithheldOrReplayedPermitDoesNotRingTheOldSession) {
  SessionDevice& old_device = add_signed_in_device("ann");
  std::vector<Packet> replies;
  network.filter = [&](const Packet& packet) {
    if (packet.destination.address == old_device.host.address) {
      replies.push_back(packet);
    }
    return packet.destination.address != old_device.host.address;
  };
  std::vector<Result<overlay::RingPermit>> permits;
  const auto start_request = [&] {
    old_device.get_session().request_permit(
        network.now, old_device.get_session_id(),
        [&](TimePoint, const auto& permit) { permits.push_back(permit); });
  };
  start_request();
  add_signed_in_device("ann");
  old_device.handle_datagram(network.now, {}, replies.at(0).datagram);
  EXPECT_LT(permits.at(0).value().expiry, network.now);

  std::vector<Packet> requests;
  record_packets(old_device, requests, false);
  start_request();
  old_device.handle_datagram(network.now, {}, replies[0].datagram);
  // Both datagrams have the request's nonce after the header.
  std::copy_n(requests.at(0).datagram.begin() + wire::header_size, sizeof(std::uint64_t),
              replies[0].datagram.begin() + wire::header_size);
  old_device.handle_datagram(network.now, {}, replies[0].datagram);
  network.run_for(reply_deadline);
  EXPECT_EQ(old_device.drops.unauthenticated, 1);
  EXPECT_EQ(get_error_code(permits.at(1)), ErrorCode::unavailable);
}

TEST_F(TakeoverTest, ReplacedOrBlockedCallerGetsNoPermit) {
  SessionDevice& callee = add_signed_in_device("ann");
  const link::SessionId old_caller = add_signed_in_device("bob").get_session_id();
  const link::SessionId new_caller = add_signed_in_device("bob").get_session_id();
  EXPECT_EQ(get_error_code(request_permit(callee, old_caller)), ErrorCode::superseded);
  EXPECT_TRUE(request_permit(callee, new_caller));
  ASSERT_TRUE(change_list(callee, CommandKind::block_user, "bob"));
  EXPECT_EQ(get_error_code(request_permit(callee, new_caller)), ErrorCode::blocked);
}

TEST_F(TakeoverTest, ImportedBlockListAppliesUntilTheCallerIsUnblocked) {
  cluster.import_account({.name = "eve", .blocked = {crypto::derive_user_id("bob")}}, password);
  const link::SessionId caller = add_signed_in_device("bob").get_session_id();
  SessionDevice& first_device = add_signed_in_device("eve");
  EXPECT_EQ(get_error_code(request_permit(first_device, caller)), ErrorCode::blocked);
  SessionDevice& second_device = add_signed_in_device("eve");
  EXPECT_EQ(get_error_code(request_permit(second_device, caller)), ErrorCode::blocked);
  ASSERT_TRUE(change_list(second_device, CommandKind::unblock_user, "bob"));
  EXPECT_TRUE(request_permit(second_device, caller));
}

TEST_F(TakeoverTest, ImportedBlockListAppliesBeforeTheFirstSignIn) {
  cluster.import_account({.name = "eve", .blocked = {crypto::derive_user_id("bob")}}, password);
  EXPECT_EQ(get_error_code(fetch_location(add_signed_in_device("bob"), "eve")), ErrorCode::blocked);
  EXPECT_TRUE(fetch_location(add_signed_in_device("ann"), "eve"));
}

TEST_F(TakeoverTest, LateSignOutOfReplacedSessionChangesNothing) {
  SessionDevice& old_device = add_signed_in_device("ann");
  std::vector<Packet> sign_out_packets;
  record_packets(old_device, sign_out_packets, false);
  old_device.run_command({CommandKind::sign_out});
  SessionDevice& new_device = add_signed_in_device("ann");
  replay_packets(sign_out_packets);
  EXPECT_TRUE(can_ring(new_device));
  new_device.restart_process();
  EXPECT_TRUE(new_device.wait_until_signed_in(reply_deadline));
}

TEST_F(TakeoverTest, ReplayedSignInsChangeNothing) {
  SessionDevice& device = add_device();
  std::vector<Packet> packets;
  record_packets(device, packets, true);
  device.run_command(make_sign_in("ann"));
  for (int index = 0; index < 2; ++index) {
    device.restart_process();
    ASSERT_TRUE(device.wait_until_signed_in(1s));
  }
  replay_packets(packets);
  EXPECT_TRUE(can_ring(device));

  SessionDevice& new_device = add_signed_in_device("ann");
  replay_packets(packets);
  EXPECT_TRUE(can_ring(new_device));
  EXPECT_EQ(fetch_location(new_device, "ann").value().epoch, make_epoch(2));
}

TEST_F(TakeoverTest, ReplacedDeviceCannotResumeOrWrite) {
  SessionDevice& stopped = add_signed_in_device("ann");
  SessionDevice& running = add_signed_in_device("ann");
  SessionDevice& newest = add_signed_in_device("ann");
  stopped.restart_process();
  EXPECT_FALSE(stopped.wait_until_signed_in(60s));
  EXPECT_EQ(stopped.count_events(EventKind::superseded), 1);
  EXPECT_EQ(stopped.get_session().get_user_name(), "");
  EXPECT_EQ(get_error_code(change_list(running, CommandKind::add_contact, "bob")),
            ErrorCode::superseded);
  EXPECT_TRUE(fetch_list(newest).value().contacts.empty());
}

TEST_F(TakeoverTest, AppliedWriteOfReplacedSessionIsNotReportedAsRefused) {
  SessionDevice& old_device = add_signed_in_device("ann");
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != old_device.host.address;
  };
  const CommandId update =
      old_device.start_command({.kind = CommandKind::update_profile, .display_name = "Ann"});
  SessionDevice& new_device = add_signed_in_device("ann");
  network.filter = nullptr;
  network.run_for(1s);
  EXPECT_EQ(new_device.run_command({CommandKind::get_profile}).display_name, "Ann");
  EXPECT_EQ(get_error_code(old_device.replies.at(update)), ErrorCode::outcome_unknown);
}

TEST_F(TakeoverTest, RetryAfterChallengeDoesNotDisplaceNewerLogin) {
  SessionDevice& older = add_device();
  older.start_command(make_sign_in("ann"));
  std::vector<Packet> delayed;
  record_packets(older, delayed, false);
  network.run_for(reply_deadline);
  SessionDevice& newer = add_signed_in_device("ann");
  cluster.restart_replicas();
  replay_packets(delayed);
  EXPECT_FALSE(older.wait_until_signed_in(60s));
  EXPECT_EQ(older.events.back().error.code, ErrorCode::superseded);
  EXPECT_TRUE(can_ring(newer));
}

TEST_F(TakeoverTest, RetryBeforeChallengeDisplacesOnlyOlderLogins) {
  add_signed_in_device("bob");
  SessionDevice& ann = add_device();
  SessionDevice& bob = add_device();
  network.filter = [&](const Packet& packet) {
    return packet.source != ann.host.address && packet.source != bob.host.address;
  };
  bob.run_command(make_sign_in("bob"));
  ann.run_command(make_sign_in("ann"));
  SessionDevice& newer_ann = add_signed_in_device("ann");
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  network.run_for(10s);
  cluster.restart_replicas();
  network.filter = nullptr;
  network.run_for(60s);
  EXPECT_EQ(ann.events.back().error.code, ErrorCode::superseded);
  EXPECT_TRUE(can_ring(newer_ann));
  EXPECT_TRUE(can_ring(bob));
}

TEST_F(TakeoverTest, SignInDuringTotalOutageDisplacesLoginJustBeforeIt) {
  add_signed_in_device("ann");
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  SessionDevice& newer = add_device();
  EXPECT_EQ(get_error_code(newer.run_command(make_sign_in("ann"))), ErrorCode::unavailable);
  network.run_for(20s);
  cluster.restart_replicas();
  EXPECT_TRUE(newer.wait_until_signed_in(40s));
}

TEST_F(TakeoverTest, LateRetransmissionOfRetryDoesNotDisplaceNewerLogin) {
  SessionDevice& older = add_device();
  std::vector<Packet> lost;
  record_packets(older, lost, false);
  older.start_command(make_sign_in("ann"));
  network.run_for(1s);
  SessionDevice& newer = add_signed_in_device("ann");
  ASSERT_TRUE(network.run_until([&] { return older.attempt_count == 2; }, 60s));
  network.run_for(1200ms);
  network.filter = nullptr;
  EXPECT_FALSE(older.wait_until_signed_in(60s));
  EXPECT_TRUE(can_ring(newer));
}

TEST_F(TakeoverTest, NewerLoginWinsWhenOlderOneCommitsAfterItsChallenge) {
  SessionDevice& older = add_device();
  older.start_command(make_sign_in("ann"));
  std::vector<Packet> delayed;
  record_packets(older, delayed, false);
  network.run_for(reply_deadline);
  older.restart_process();

  SessionDevice& newer = add_device();
  newer.hashing_duration = 2s;
  const CommandId sign_in = newer.start_command(make_sign_in("ann"));
  network.run_for(1s);
  replay_packets(delayed);
  EXPECT_EQ(newer.replies.at(sign_in).epoch, make_epoch(2));
  EXPECT_TRUE(can_ring(newer));
}

TEST_F(TakeoverTest, DelayedCommitDoesNotMakeOlderLoginLookNewer) {
  SessionDevice& older = add_device();
  older.start_command(make_sign_in("ann"));
  std::vector<Packet> delayed;
  record_packets(older, delayed, false);
  network.run_for(reply_deadline);
  older.restart_process();

  SessionDevice& newer = add_device();
  std::vector<Packet> lost;
  record_packets(newer, lost, false);
  ASSERT_TRUE(newer.run_command(make_sign_in("ann")).error);
  replay_packets(delayed);
  ASSERT_TRUE(newer.wait_until_signed_in(60s));
  EXPECT_EQ(newer.get_session_id().epoch, make_epoch(2));
}

TEST_F(TakeoverTest, RepeatedCommandCountsAsNewerThanTheLoginThatItDuplicates) {
  SessionDevice& repeater = add_device();
  SessionDevice& other = add_device();
  repeater.hashing_duration = 1s;
  repeater.start_command(make_sign_in("ann"));
  network.run_for(900ms);
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != repeater.host.address &&
           packet.source != other.host.address;
  };
  network.run_for(reply_deadline);
  ASSERT_TRUE(other.run_command(make_sign_in("ann")).error);

  std::vector<Packet> lost;
  record_packets(other, lost, false);
  ASSERT_EQ(repeater.run_command(make_sign_in("ann")).epoch, make_epoch(1));
  network.filter = nullptr;
  EXPECT_FALSE(other.wait_until_signed_in(60s));
  EXPECT_TRUE(can_ring(repeater));
}

TEST_F(TakeoverTest, RepeatedCommandVoidsTheChallengeOfOlderLogin) {
  SessionDevice& repeater = add_device();
  repeater.hashing_duration = 1s;
  repeater.start_command(make_sign_in("ann"));
  network.run_for(900ms);
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != repeater.host.address;
  };
  network.run_for(1s);
  SessionDevice& other = add_device();
  other.hashing_duration = 20s;
  ASSERT_TRUE(other.run_command(make_sign_in("ann")).error);

  network.filter = nullptr;
  ASSERT_EQ(repeater.run_command(make_sign_in("ann")).epoch, make_epoch(1));
  EXPECT_FALSE(other.wait_until_signed_in(60s));
  EXPECT_TRUE(can_ring(repeater));
}

TEST_F(TakeoverTest, ClonedStateDirectoryLeavesOneLiveSession) {
  SessionDevice& original = add_signed_in_device("ann");
  SessionDevice& clone = add_device();
  clone.session_record = original.session_record;
  clone.restart_process();
  ASSERT_TRUE(clone.wait_until_signed_in(reply_deadline));
  EXPECT_FALSE(can_ring(original));

  original.session_record = clone.session_record;
  original.restart_process();
  clone.restart_process();
  network.run_for(60s);
  EXPECT_EQ(count_signed_in(), 1);
  EXPECT_NE(can_ring(original), can_ring(clone));
}

}  // namespace
}  // namespace cedarline::test
