#include <ranges>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/directory/takeover_notice.hpp"
#include "roster_world.hpp"
#include "support/admin_device.hpp"

namespace cedarline::test {
namespace {

constexpr std::size_t absent_count_max = witness::roster_size - witness::fence_quorum;

class FenceTest : public testing::Test, public RosterWorld {
 protected:
  void SetUp() override {
    old_device = &add_signed_in_device("ann");
    ASSERT_TRUE(wait_for_coverage());
  }

  /// Returns the device, which retries after a refusal.
  SessionDevice& start_takeover() {
    SessionDevice& device = add_device();
    device.start_command(make_sign_in("ann"));
    return device;
  }

  Duration measure_sign_in(const std::string& user) {
    const TimePoint start_time = network.now;
    add_signed_in_device(user);
    return network.now - start_time;
  }

  SessionDevice* old_device = nullptr;
};

TEST_F(FenceTest, TakeoverTakesOneRoundTripMoreThanAFirstLogin) {
  const Duration first_login_time = measure_sign_in("bob");
  EXPECT_EQ(get_status().fence_count, 0U);
  const Duration takeover_time = measure_sign_in("ann");
  EXPECT_GE(count_floors("ann", 2), witness::fence_quorum);
  EXPECT_LE(takeover_time, first_login_time + 2 * network.one_way_delay + 25ms);
  network.run_for(1s);
  EXPECT_TRUE(load_table().get_fences().empty());
}

TEST_F(FenceTest, OneReplicaRunsTheFenceOfADistantRoster) {
  SessionDevice& device = add_device();
  std::set<Address> granting_replicas;
  network.filter = [&](Packet& packet) {
    if (directory::has_type(packet.datagram, directory::DatagramType::witness_report)) {
      packet.extra_delay = 200ms;
    } else if (packet.destination.address == device.host.address &&
               directory::has_type(packet.datagram, directory::DatagramType::reply)) {
      granting_replicas.insert(packet.source);
    }
    return true;
  };
  device.start_command(make_sign_in("ann"));
  // The challenge, which any replica may give, has arrived by then.
  network.run_for(4 * network.one_way_delay);
  granting_replicas.clear();
  ASSERT_TRUE(device.wait_until_signed_in(reply_deadline));
  network.run_for(1s);
  EXPECT_EQ(granting_replicas.size(), 1U);
}

TEST_F(FenceTest, QuorumSufficesAndTheOthersGetTheFloorLater) {
  stop_members(absent_count_max);
  add_signed_in_device("ann");
  EXPECT_EQ(count_floors("ann", 2), witness::fence_quorum);
  for (ScriptedWitness& witness : witnesses) {
    witness.set_running(true);
  }
  network.run_for(15s);
  EXPECT_EQ(count_floors("ann", 2), witness::roster_size);
}

TEST_F(FenceTest, NoReplicaGrantsWithoutAQuorum) {
  stop_members(absent_count_max + 1);
  SessionDevice& device = start_takeover();
  EXPECT_FALSE(device.wait_until_signed_in(2min));
  const Reply& reply = device.replies.begin()->second;
  ASSERT_EQ(get_error_code(reply), ErrorCode::unavailable);
  EXPECT_GT(reply.error->retry_after, 0ms);
  EXPECT_EQ(get_status().fence_count, 1U);
  EXPECT_EQ(get_status().blocked_ppm, directory::WitnessStatus::whole_ppm);

  list_latest_members().front()->set_running(true);
  EXPECT_TRUE(device.wait_until_signed_in(30s));
}

TEST_F(FenceTest, KnownAbsenceSparesTheOldSession) {
  stop_members(absent_count_max + 1);
  network.run_for(10s);
  EXPECT_FALSE(start_takeover().wait_until_signed_in(30s));
  EXPECT_TRUE(can_ring(*old_device));
  EXPECT_EQ(get_status().fence_count, 0U);
  add_signed_in_device("bob");
}

TEST_F(FenceTest, RestartedReplicasSpareTheOldSessionOfABlockedTakeover) {
  stop_members(absent_count_max + 1);
  network.run_for(10s);
  cluster.restart_replicas();
  EXPECT_FALSE(start_takeover().wait_until_signed_in(30s));
  EXPECT_TRUE(can_ring(*old_device));
}

TEST_F(FenceTest, RefusalNamesTheWitnessesOnlyIfTheDirectoryAnswers) {
  stop_members(absent_count_max + 1);
  network.run_for(10s);
  SessionDevice& device = start_takeover();
  ASSERT_FALSE(device.wait_until_signed_in(30s));
  EXPECT_THAT(device.events.back().error.message, testing::HasSubstr("witnesses"));

  network.filter = [](const Packet& /*packet*/) { return false; };
  network.run_for(30s);
  EXPECT_THAT(device.events.back().error.message, testing::HasSubstr("did not answer"));
}

TEST_F(FenceTest, GrantWaitsUntilTheWitnessesPermitsHaveExpired) {
  const TimePoint ready_time = network.now + witness::witness_wait;
  for (ScriptedWitness* member :
       list_latest_members() | std::views::drop(witness::fence_quorum - 1)) {
    member->ready_time = ready_time;
  }
  SessionDevice& device = start_takeover();
  ASSERT_TRUE(device.wait_until_signed_in(30s));
  EXPECT_GT(network.now, ready_time);
  EXPECT_LT(network.now, ready_time + 1s);
  EXPECT_EQ(device.count_events(EventKind::sign_in_refused), 1);
}

TEST_F(FenceTest, NearMembersThatMustWaitDoNotDelayAQuorumOfFarOnes) {
  const std::vector<ScriptedWitness*> members = list_latest_members();
  for (ScriptedWitness* member : members | std::views::take(absent_count_max)) {
    member->ready_time = network.now + witness::witness_wait;
  }
  network.filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == members.back()->host.address ? 400ms : 0ms;
    return true;
  };
  EXPECT_LT(measure_sign_in("ann"), 1s);
}

TEST_F(FenceTest, ForgedAndRepeatedReportsDoNotCount) {
  stop_members(absent_count_max + 1);
  const std::vector<ScriptedWitness*> members = list_latest_members();
  network.filter = [&, is_copy = false](const Packet& packet) mutable {
    auto report = directory::parse_witness_report(packet.datagram);
    if (report && !std::exchange(is_copy, true)) {
      network.send_packet(packet);
      const crypto::SigningKeyPair& keys = members[report->member_index()]->keys;
      report->set_member_index(0);
      network.send_packet(
          {members[0]->host.address, packet.destination,
           to_bytes(directory::encode_witness_report(cluster.suite, keys, *report).get_view())});
      is_copy = false;
    }
    return true;
  };
  EXPECT_FALSE(start_takeover().wait_until_signed_in(1min));
}

TEST_F(FenceTest, RestartedReplicasContinueAFence) {
  for (ScriptedWitness& witness : witnesses) {
    witness.ignores_fences = true;
  }
  SessionDevice& device = start_takeover();
  network.run_for(1s);
  device.host.node = nullptr;
  ASSERT_EQ(load_table(2).get_fences().size(), 1U);
  cluster.restart_replicas();
  cluster.kill_replica(0);
  network.run_for(10s);
  ASSERT_EQ(load_table(2).get_fences().size(), 1U);
  for (ScriptedWitness& witness : witnesses) {
    witness.ignores_fences = false;
  }
  network.run_for(5s);
  EXPECT_TRUE(load_table(2).get_fences().empty());
}

TEST_F(FenceTest, EndOfAnEarlierFenceDoesNotEndALaterOne) {
  stop_members(absent_count_max + 1);
  start_takeover();
  network.run_for(500ms);
  directory::proto::RosterCommand command;
  command.set_position(load_table().get_fences().begin()->second.position);
  command.mutable_end_fence()->set_user(to_underlying(crypto::derive_user_id("ann")));
  SessionDevice& device = start_takeover();
  network.run_for(500ms);
  ASSERT_GT(load_table().get_fences().begin()->second.position, command.position());
  append_commands(directory::encode_roster_command(command));
  EXPECT_FALSE(device.wait_until_signed_in(30s));
}

TEST_F(FenceTest, FenceCoversThePredecessorUntilItHasRetired) {
  const std::vector<ScriptedWitness*> old_members = list_latest_members();
  for (ScriptedWitness* member : old_members) {
    member->role = Role::supernode;
  }
  add_witnesses(witness::roster_size);
  ASSERT_TRUE(wait_until([&] { return load_table().get_rosters().size() == 2; }, 2min));
  for (ScriptedWitness* member : old_members) {
    member->ready_time = network.now + 12s;
  }
  SessionDevice& device = start_takeover();
  EXPECT_FALSE(device.wait_until_signed_in(12s));
  EXPECT_TRUE(device.wait_until_signed_in(2s));
}

TEST_F(FenceTest, PartiesThatWitnessesNameGetANotice) {
  add_signed_in_device("bob");
  witnesses.front().role = Role::supernode;
  network.run_for(6s);
  for (ScriptedWitness& witness : witnesses) {
    witness.parties = {crypto::derive_user_id("bob"), UserId{7}};
  }
  std::set<UserId> recipients;
  network.filter = [&](const Packet& packet) {
    if (const auto datagram = directory::parse_notice_datagram(packet.datagram)) {
      const auto notice = directory::verify_notice(
          cluster.suite, cluster.config.network.ticket_keys, datagram->signed_notice);
      recipients.insert(notice->recipient.value_or(UserId{}));
    }
    return true;
  };
  add_signed_in_device("ann");
  EXPECT_EQ(recipients, std::set({crypto::derive_user_id("ann"), crypto::derive_user_id("bob")}));
}

TEST_F(FenceTest, LostRosterBlocksTakeoversForOneLeaseWaitAcrossRestarts) {
  stop_members(witness::roster_size);
  TimePoint lease_expiry = TimePoint::min();
  for (const ScriptedWitness& witness : witnesses) {
    lease_expiry = std::max(lease_expiry, witness.memberships.begin()->second.lease_expiry);
  }
  network.run_for(2h);
  cluster.restart_replicas();
  network.run_for(lease_expiry - network.now);
  SessionDevice& device = start_takeover();
  EXPECT_FALSE(
      device.wait_until_signed_in(witness::permit_lifetime + witness::lease_lifetime / 50));
  EXPECT_TRUE(device.wait_until_signed_in(3min));
  EXPECT_TRUE(load_table().get_rosters().empty());
}

TEST_F(FenceTest, OperatorEndsTheWaitOnceTheReachableMembersHaveRetired) {
  AdminDevice admin(cluster);
  const auto list_waits = [&] {
    return admin.run_operation(&AdminDevice::Operation::mutable_list_lease_waits)->lease_waits();
  };
  EXPECT_EQ(list_waits().roster_positions_size(), 0);
  stop_members(absent_count_max + 1);
  SessionDevice& device = start_takeover();
  EXPECT_FALSE(device.wait_until_signed_in(1min));
  for (ScriptedWitness& witness : witnesses) {
    witness.ready_time = network.now + witness::witness_wait;
  }
  AdminDevice::Operation operation;
  *operation.mutable_end_lease_waits() = list_waits();
  ASSERT_TRUE(admin.run_operation(operation));
  EXPECT_EQ(list_waits().roster_positions_size(), 0);
  EXPECT_FALSE(device.wait_until_signed_in(witnesses.front().ready_time - network.now));
  EXPECT_TRUE(device.wait_until_signed_in(15s));
}

TEST_F(FenceTest, AdministratorsSignOutIsCompleteOnlyOnceItIsFenced) {
  AdminDevice admin(cluster);
  for (ScriptedWitness& witness : witnesses) {
    witness.ready_time = network.now + witness::witness_wait;
  }
  ASSERT_TRUE(admin.run_operation(&AdminDevice::Operation::mutable_sign_out, "ann"));
  EXPECT_GT(network.now, witnesses.front().ready_time);
  EXPECT_GE(count_floors("ann", 2), witness::fence_quorum);
}

TEST_F(FenceTest, MembersThatAcknowledgeNoFloorLoseTheirLease) {
  for (ScriptedWitness& witness : witnesses) {
    witness.ignores_fences = true;
  }
  start_takeover();
  network.run_for(30min);
  EXPECT_LT(std::chrono::seconds(get_status().lease_remaining_s), witness::lease_lifetime - 29min);
}

}  // namespace
}  // namespace cedarline::test
