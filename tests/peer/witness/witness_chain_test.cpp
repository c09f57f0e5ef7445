// Whole peers and the real directory core, from the first roster to calls without the directory.
#include <ranges>

#include <gtest/gtest.h>

#include "protocol/network/signed_network.hpp"
#include "protocol/witness/witness_request.hpp"
#include "witness_chain.hpp"

namespace cedarline::test {
namespace {

using witness::fence_quorum;
using witness::roster_size;

TEST_F(WitnessChainTest, NoWitnessIsAskedWhileTheDirectoryAnswers) {
  int request_count = 0;
  network.filter = [&](const Packet& packet) {
    const auto request = witness::parse_witness_request(packet.datagram);
    request_count += request && !request->inquiry.proof ? 1 : 0;
    return true;
  };
  EXPECT_TRUE(try_ring(*bob, *ann, "ann"));
  EXPECT_EQ(request_count, 0);
  network.filter = nullptr;
}

TEST_F(WitnessChainTest, CallRingsAfterMostMembersAndTheCalleeHaveRestarted) {
  kill_directory();
  for (WholePeer* member : members | std::views::drop(witness::voucher_quorum)) {
    restart_peer(*member);
  }
  restart_peer(*ann);
  ASSERT_TRUE(wait_for_event(*ann, EventKind::signed_in, 1min));
  network.run_for(1min);
  EXPECT_TRUE(try_ring(*bob, *ann, "ann"));
  EXPECT_TRUE(try_ring(*ann, *bob, "bob"));

  restart_peer(*members[0]);
  network.run_for(1min);
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
}

TEST_F(WitnessChainTest, DeviceThatWasReplacedWhileOffNeitherRingsNorDials) {
  ann->kill_process();
  WholePeer& new_ann = add_signed_in_peer("ann");
  network.run_for(10s);
  kill_directory();
  EXPECT_TRUE(try_ring(*bob, new_ann, "ann"));
  // Nothing but the witnesses' tables remembers the takeover.
  new_ann.kill_process();
  for (WholePeer* member : members | std::views::drop(witness::voucher_quorum)) {
    restart_peer(*member);
  }
  restart_peer(*bob);
  network.run_for(5min);
  ann->events.clear();
  ann->start_process();
  EXPECT_FALSE(try_ring(*ann, *bob, "bob"));
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 0);
}

/// The island has both parties and the ten members that a fence may miss. Those that the parameter
/// counts acknowledge the fence, and then return to the island with their earlier disks.
struct IslandTest : WitnessChainTest, testing::WithParamInterface<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(RolledBackCount, IslandTest, testing::Values(0, 2, 3));

TEST_P(IslandTest, ReplacedDeviceRingsOnlyWithAThirdFaultyMember) {
  std::vector<WholePeer*> island{ann, bob};
  std::ranges::copy(members | std::views::drop(fence_quorum), std::back_inserter(island));
  split_network(island);
  network.run_for(5s);
  std::vector<decltype(WholePeer::records)> backups;
  for (const WholePeer* member : members | std::views::take(GetParam())) {
    backups.push_back(member->records);
  }
  add_signed_in_peer("ann");
  for (std::size_t index = 0; index < backups.size(); ++index) {
    members[index]->kill_process();
    members[index]->records = backups[index];
    members[index]->start_process();
    island.push_back(members[index]);
  }
  split_network(island);
  network.run_for(3min);
  ASSERT_TRUE(ann->get_status().is_callable && bob->get_status().is_callable);
  // The third is a stated limit. It shows that nothing but the witnesses prevents the ring.
  EXPECT_EQ(try_ring(*bob, *ann, "ann"), GetParam() > witness::faulty_members_max);
}

/// Ann blocks Bob, and then rings without the directory for Eve, but never for him.
struct StoredBlockTest : WitnessChainTest {
  void SetUp() override {
    WitnessChainTest::SetUp();
    eve = &add_signed_in_peer("eve");
    network.run_for(10s);
  }

  void restart_ann_without_directory() {
    ann->kill_process();
    kill_directory();
    ann->start_process();
    network.run_for(1min);
  }

  WholePeer* eve = nullptr;
};

TEST_F(StoredBlockTest, BlockHoldsAfterARestart) {
  ASSERT_FALSE(ann->run_command({CommandKind::block_user, "bob"}).error);
  restart_ann_without_directory();
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
  EXPECT_TRUE(try_ring(*eve, *ann, "ann"));
}

TEST_F(StoredBlockTest, BlockHoldsIfTheProcessDiesAsItIsSent) {
  ann->write_duration = 300ms;
  bool is_sent = false;
  network.filter = [&](const Packet& packet) {
    is_sent |= packet.source == ann->host.address && cluster.is_replica(packet.destination.address);
    return true;
  };
  ann->submit_command({CommandKind::block_user, "bob"});
  ASSERT_TRUE(network.run_until([&] { return is_sent; }, 1s));
  network.filter = nullptr;
  ann->kill_process();
  network.run_for(1s);
  ASSERT_EQ(bob->run_command({CommandKind::call, "ann"}).error.value().code, ErrorCode::blocked);
  restart_ann_without_directory();
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
  EXPECT_TRUE(try_ring(*eve, *ann, "ann"));
}

TEST_F(StoredBlockTest, RolledBackListRingsForNobody) {
  const Bytes old_list = ann->records.at(overlay::StateKey::contacts);
  ASSERT_FALSE(ann->run_command({CommandKind::block_user, "bob"}).error);
  network.run_for(10s);
  ann->records[overlay::StateKey::contacts] = old_list;
  restart_ann_without_directory();
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
}

TEST_F(StoredBlockTest, FailedChangesDuringTheOutageKeepOtherCallersRinging) {
  kill_directory();
  ASSERT_TRUE(ann->run_command({CommandKind::block_user, "bob"}).error);
  ASSERT_TRUE(ann->run_command({CommandKind::add_contact, "eve"}).error);
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
  EXPECT_TRUE(try_ring(*eve, *ann, "ann"));
}

TEST_F(WitnessChainTest, TakeoverWaitsUntilAWitnessPermitHasEnded) {
  network.filter = [this](const Packet& packet) {
    // Every session request fails, so the callee has no permit from the directory.
    return !directory::has_type(packet.datagram, directory::DatagramType::session_request) &&
           !(cluster.is_replica(packet.destination.address) &&
             wire::parse_header(packet.datagram)->family == wire::Family::tunnel);
  };
  network.run_for(100ms);
  bob->submit_command({CommandKind::call, "ann"});
  ASSERT_TRUE(wait_for_event(*ann, EventKind::ringing, 10s));
  split_network({ann, bob});
  add_signed_in_peer("ann");
  EXPECT_EQ(ann->count_events(EventKind::call_ended), 1);
}

TEST_F(WitnessChainTest, MemberWithAFullDiskIsReplacedAndItsSuccessorCarriesCalls) {
  add_supernodes(10);
  for (WholePeer* member : members | std::views::take(10)) {
    member->disk_fault = DiskFault::read_only;
  }
  ann->kill_process();
  WholePeer& new_ann = add_signed_in_peer("ann");
  network.run_for(3min);
  kill_directory();
  // Of the first roster, only nine are left.
  for (WholePeer* member : members | std::views::take(22)) {
    member->kill_process();
  }
  network.run_for(2min);
  EXPECT_TRUE(try_ring(*bob, new_ann, "ann"));
}

TEST_F(WitnessChainTest, RosterOfARestoredDirectoryRefusesTheLostLogin) {
  cluster.import_account({.name = "dan"}, password);
  WholePeer& dan = add_signed_in_peer("dan");
  const auto backup = cluster.create_backup();
  ann->kill_process();
  WholePeer& lost_ann = add_signed_in_peer("ann");
  network.run_for(10s);
  lost_ann.kill_process();
  cluster.restore_backup(backup);
  ASSERT_TRUE(wait_for_coverage(2min));
  ASSERT_EQ(load_table().get_rosters().rbegin()->second.history_number(), 1000U);
  kill_directory();
  EXPECT_TRUE(try_ring(dan, *bob, "bob"));
  lost_ann.start_process();
  EXPECT_FALSE(try_ring(lost_ann, *bob, "bob"));
}

TEST_F(WitnessChainTest, CallRingsAfterAKeyRotationAndARestartOfSupernodes) {
  auto& generations = cluster.keys.generations;
  overlay::NetworkConfig published = cluster.config.network;
  const auto publish_keys = [&] {
    published.directory_key = generations[0].exchange_keys.public_key;
    published.ticket_keys.clear();
    for (const directory::KeyGeneration& generation : generations) {
      published.ticket_keys.push_back(generation.ticket_keys.public_key);
    }
    cluster.keys.network_serial = ++published.serial;
    network::sign_config(cluster.suite, signing_keys, signing_keys, published);
    cluster.keys.signed_network = published.signed_form;
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.directory->set_keys(cluster.keys);
    }
    network.run_for(1min);
  };
  generations.push_back(directory::derive_key_generation(cluster.suite, crypto::Key{2}));
  publish_keys();
  std::swap(generations[0], generations[1]);
  publish_keys();
  generations.pop_back();
  publish_keys();
  kill_directory();
  for (WholePeer* member : members | std::views::drop(witness::voucher_quorum)) {
    restart_peer(*member);
  }
  restart_peer(*ann);
  ASSERT_TRUE(wait_for_event(*ann, EventKind::signed_in, 1min));
  network.run_for(1min);
  EXPECT_TRUE(try_ring(*bob, *ann, "ann"));
}

TEST_F(WitnessChainTest, CallNeedsBothHalvesOfASplitShard) {
  constexpr std::size_t scripted_count = 11;
  add_supernodes(2 * roster_size - scripted_count);
  // These claim the clients of a full shard. They are far from a quorum, and sign no permit.
  add_witnesses(scripted_count);
  primary_client_count = 8000;
  for (ScriptedWitness& witness : witnesses) {
    witness.role = Role::supernode;
  }
  for (int batch = 0; batch < 21; ++batch) {
    add_rows(4000);
  }
  const auto is_in_lower_half = [](const std::string& user) {
    return to_underlying(crypto::derive_user_id(user)) <= UINT64_MAX / 2;
  };
  std::string user = "dan";
  while (is_in_lower_half(user) == is_in_lower_half("bob")) {
    user += "n";
  }
  cluster.import_account({.name = user}, password);
  WholePeer& caller = add_signed_in_peer(user);
  ASSERT_TRUE(wait_until(
      [&] {
        const directory::RosterTable table = load_table();
        return std::ranges::all_of(
            table.get_rosters() | std::views::values, [](const auto& roster) {
              return directory::get_share(directory::get_range(roster)) == 0.5;
            });
      },
      5min));
  kill_directory();
  EXPECT_TRUE(try_ring(caller, *bob, "bob"));
  for (const directory::RosterTable table = load_table();
       const auto& roster : table.get_rosters() | std::views::values) {
    network.filter = [position = roster.position()](const Packet& packet) {
      const auto request = witness::parse_witness_request(packet.datagram);
      return !request || request->roster.position != position;
    };
    EXPECT_FALSE(try_ring(caller, *bob, "bob"));
  }
}

}  // namespace
}  // namespace cedarline::test
