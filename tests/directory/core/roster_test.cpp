#include <ranges>

#include <gtest/gtest.h>

#include "directory/core/member_selection.hpp"
#include "directory/core/uptime_table.hpp"
#include "roster_world.hpp"
#include "support/admin_device.hpp"

namespace cedarline::test {
namespace {

using directory::MemberOption;
using directory::Membership;

/// Fetches a replica's rosters as a supernode does.
class RosterClient final : public Node {
 public:
  explicit RosterClient(DirectoryCluster& cluster)
      : cluster_(cluster), host_(cluster.network.add_host({0x0e000001, 1})) {
    host_.node = this;
  }

  witness::RosterMap fetch_rosters() {
    map_ = {};
    send_query(UserId{});
    cluster_.network.run_for(1s);
    return map_;
  }

 private:
  void send_query(UserId first_user) {
    host_.send({cluster_.replicas[0].host.address}, map_.encode_query(1, first_user).get_view());
  }
  void handle_datagram(TimePoint /*now*/, const Endpoint& /*source*/, ByteView datagram) override {
    const witness::RosterReply reply = witness::parse_roster_reply(datagram).value();
    if (reply.roster &&
        verify_roster(cluster_.suite, cluster_.config.network.ticket_keys, *reply.roster)) {
      map_.add_roster(*reply.roster);
    }
    if (reply.next_user) {
      send_query(*reply.next_user);
    }
  }
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }

  DirectoryCluster& cluster_;
  TestNetwork::Host& host_;
  witness::RosterMap map_;
};

class RosterTest : public testing::Test, public RosterWorld {
 protected:
  RosterTest() : RosterWorld(0) {}

  void add_roster(std::size_t witness_count = witness::roster_size) {
    add_witnesses(witness_count);
    ASSERT_TRUE(wait_for_coverage());
  }

  bool has_one_roster_of_running_members() {
    return load_table().get_rosters().size() == 1 &&
           std::ranges::all_of(list_latest_members(), &ScriptedWitness::is_running);
  }

  RosterClient client{cluster};
};

TEST_F(RosterTest, RosterNeedsAFullSetOfDistinctKeys) {
  add_witnesses(witness::roster_size);
  witnesses.back().keys = witnesses.front().keys;
  network.run_for(1min);
  EXPECT_EQ(load_table().get_last_roster_position(), 0U);
  EXPECT_EQ(client.fetch_rosters().get_digest(), 0U);
  add_roster(1);
  EXPECT_EQ(client.fetch_rosters().list_rosters().size(), 1U);
}

TEST_F(RosterTest, MembersLoadEveryRowDespiteLossAndHaveNoLeaseBefore) {
  const std::vector<UserId> users = add_rows(2000);
  network.filter = [this](const Packet&) { return !cluster.random.draw_bernoulli(0.05); };
  add_witnesses(witness::roster_size);
  const auto is_loaded = [](ScriptedWitness& witness) {
    return witness.tables[0].position.has_value();
  };
  ASSERT_TRUE(wait_until(
      [&] {
        for (ScriptedWitness& witness : witnesses) {
          EXPECT_TRUE(is_loaded(witness) || witness.memberships.empty() ||
                      witness.memberships.begin()->second.lease_expiry == TimePoint::min());
        }
        return std::ranges::all_of(witnesses, is_loaded);
      },
      2min));
  for (ScriptedWitness& witness : witnesses) {
    EXPECT_EQ(witness.tables[0].floors.size(), users.size() + witnesses.size());
  }
}

TEST_F(RosterTest, LeasesAreRenewedWhileAnyQuorumOfReplicasRuns) {
  add_roster();
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
    network.run_for(4 * witness::lease_renewal_interval);
    EXPECT_GT(std::chrono::seconds(get_status((index + 1) % 3).lease_remaining_s),
              witness::lease_lifetime - 2 * witness::lease_renewal_interval);
    cluster.restart_replica(index);
  }
  EXPECT_EQ(load_table().get_last_roster_position(), 1U);
}

TEST_F(RosterTest, ReplicaWithoutTheLogRenewsNoLeaseAndReportsWhatIsLeft) {
  add_roster();
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    replica.is_isolated = true;
  }
  network.run_for(1h);
  EXPECT_EQ(get_status().get_coverage(), 1);
  EXPECT_NEAR(get_status().lease_remaining_s, (witness::lease_lifetime - 1h) / 1s, 60);
}

TEST_F(RosterTest, ExpiryThatARenewalHasOvertakenChangesNothing) {
  add_roster();
  const directory::proto::LiveRoster roster = load_table().get_rosters().begin()->second;
  directory::proto::RosterCommand command;
  command.set_position(roster.position());
  command.set_expire_roster(roster.renewal_count() - 1);
  append_commands(directory::encode_roster_command(command));
  network.run_for(1s);
  EXPECT_TRUE(load_table().get_rosters().contains(roster.position()));
}

TEST_F(RosterTest, MemberIsReplacedAfterTenMinutesAndOnlyTheNewOneLoadsATable) {
  add_roster(witness::roster_size + 1);
  const std::vector<ScriptedWitness*> members = list_latest_members();
  members.front()->set_running(false);
  members.back()->page_count = 0;
  network.run_for(9min);
  EXPECT_EQ(load_table().get_last_roster_position(), 1U);
  EXPECT_TRUE(wait_until(
      [&] {
        EXPECT_EQ(get_status().get_coverage(), 1);
        return has_one_roster_of_running_members();
      },
      2min));
  EXPECT_EQ(members.back()->page_count, 0U);
  EXPECT_EQ(client.fetch_rosters().find_roster(UserId{})->id.position,
            load_table().get_last_roster_position());
}

TEST_F(RosterTest, ManyAbsentMembersAreReplacedBeforeTheyBlockTheRetirement) {
  add_roster(2 * witness::roster_size);
  stop_members(witness::roster_size - witness::fence_quorum);
  EXPECT_TRUE(wait_until([&] { return has_one_roster_of_running_members(); }, 90s));
}

TEST_F(RosterTest, OldMembersThatBeginToServeAreReplacedBeforeAPoolLossCouldBlockFences) {
  add_roster();
  network.run_for(4h);
  add_witnesses(witness::roster_size);
  network.run_for(20min);
  for (ScriptedWitness& witness : witnesses | std::views::take(12)) {
    witness.role = Role::supernode;
  }
  network.run_for(1min);
  EXPECT_LE(std::ranges::count(list_latest_members(), Role::supernode, &ScriptedWitness::role), 5);
}

TEST_F(RosterTest, BannedMemberIsReplaced) {
  add_roster(witness::roster_size + 1);
  ScriptedWitness* banned = list_latest_members().front();
  AdminDevice::Operation operation;
  *operation.mutable_ban_supernode() =
      directory::parse_ban("20." + std::to_string(banned->host.address.ip >> 16 & 0xff) + ".0.0/16")
          .value();
  ASSERT_TRUE(AdminDevice(cluster).run_operation(operation));
  network.run_for(1min);
  EXPECT_EQ(std::ranges::count(list_latest_members(), banned), 0);
}

TEST_F(RosterTest, MembersThatLeaveForGoodWithinAMinuteBlockNoTakeover) {
  add_signed_in_device("ann");
  add_roster(3 * witness::roster_size);
  for (ScriptedWitness* member : list_latest_members() | std::views::take(14)) {
    member->set_running(false);
    network.run_for(4s);
  }
  SessionDevice& device = add_device();
  device.start_command(make_sign_in("ann"));
  EXPECT_TRUE(device.wait_until_signed_in(1min));
}

TEST_F(RosterTest, MembersWithNewKeysReplaceTheirOldOnesAtOnce) {
  add_roster(witness::roster_size + 5);
  network.run_for(30s);
  const std::vector<ScriptedWitness*> members = list_latest_members();
  stop_members(9);
  // The first successor takes the five spare peers, and keeps four of the absent members.
  ASSERT_TRUE(wait_until([&] { return load_table().get_last_roster_position() > 1; }, 20s));
  for (ScriptedWitness* member : members | std::views::take(9)) {
    member->keys = cluster.suite.derive_signing_keys(cluster.random.draw_bytes<32>());
    member->tables.clear();
    member->set_running(true);
  }
  EXPECT_TRUE(wait_until(
      [&] {
        return std::ranges::all_of(list_latest_members(), [](ScriptedWitness* member) {
          return member->tables[0].position.has_value();
        });
      },
      30s));
}

// As when their machines are installed again, and get new machine ids.
TEST_F(RosterTest, UsersSignInWithinTenMinutesAfterElevenMembersVanish) {
  add_signed_in_device("ann");
  add_roster(3 * witness::roster_size);
  stop_members(witness::roster_size - witness::fence_quorum + 1);
  SessionDevice& device = add_device();
  device.start_command(make_sign_in("ann"));
  EXPECT_TRUE(device.wait_until_signed_in(10min));
}

TEST_F(RosterTest, ExpectedFailureUsersSignInWithinTenMinutesAfterSeventeenMembersVanish) {
  add_signed_in_device("ann");
  add_roster(3 * witness::roster_size);
  stop_members(witness::roster_size - witness::late_retirement_quorum + 1);
  SessionDevice& device = add_device();
  device.start_command(make_sign_in("ann"));
  EXPECT_TRUE(device.wait_until_signed_in(10min));
}

TEST_F(RosterTest, PoolThatShrinksRetiresItsRoster) {
  add_signed_in_device("ann");
  add_roster();
  stop_members(7);
  EXPECT_TRUE(wait_until([&] { return load_table().get_rosters().empty(); }, 11min));
  for (ScriptedWitness& witness : witnesses) {
    witness.set_running(false);
  }
  add_signed_in_device("ann");
}

TEST_F(RosterTest, RosterWhoseMembersNeverAnswerBlocksNoTakeover) {
  add_signed_in_device("ann");
  network.filter = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::directive);
  };
  add_witnesses(witness::roster_size);
  ASSERT_TRUE(wait_until([&] { return !load_table().get_rosters().empty(); }, 5s));
  add_signed_in_device("ann");
}

TEST_F(RosterTest, RostersThatGetNoLeaseAreCreatedLessAndLessOften) {
  network.filter = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::directive);
  };
  add_witnesses(30 * witness::roster_size);
  network.run_for(2min);
  EXPECT_LE(load_table().get_last_roster_position(), 5U);
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_coverage(2min));
}

TEST_F(RosterTest, ShardSplitsWithoutAGapInCoverage) {
  add_roster(3 * witness::roster_size);
  primary_client_count = 8000;
  for (ScriptedWitness& witness : witnesses) {
    witness.role = Role::supernode;
  }
  // Claims of clients count only as far as accounts have signed in.
  network.run_for(1min);
  ASSERT_EQ(load_table().get_last_roster_position(), 1U);
  for (int batch = 0; batch < 26; ++batch) {
    add_rows(4000);
  }
  ASSERT_TRUE(wait_until(
      [&] {
        EXPECT_EQ(get_status().get_coverage(), 1);
        return !load_table().get_rosters().contains(1);
      },
      5min));
  const directory::RosterTable table = load_table();
  ASSERT_EQ(table.get_rosters().size(), 2U);
  std::set<ScriptedWitness*> members;
  for (const auto& roster : table.get_rosters() | std::views::values) {
    EXPECT_EQ(directory::get_share(directory::get_range(roster)), 0.5);
    std::ranges::copy(list_members(roster), std::inserter(members, members.end()));
  }
  EXPECT_EQ(members.size(), 2 * witness::roster_size);
  EXPECT_EQ(client.fetch_rosters().list_rosters().size(), 2U);
}

TEST_F(RosterTest, NewKeySignsRostersAndDirectivesAgain) {
  add_roster();
  const std::uint64_t digest = client.fetch_rosters().get_digest();
  cluster.keys.generations = {directory::derive_key_generation(cluster.suite, crypto::Key{2})};
  ++cluster.keys.network_serial;
  cluster.config.network.ticket_keys = {cluster.keys.generations[0].ticket_keys.public_key};
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    replica.directory->set_keys(cluster.keys);
  }
  network.run_for(20s);
  const witness::RosterMap rosters = client.fetch_rosters();
  ASSERT_EQ(rosters.list_rosters().size(), 1U);
  EXPECT_NE(rosters.get_digest(), digest);
  EXPECT_EQ(rosters.find_roster(UserId{})->id.position, 1U);
  EXPECT_EQ(get_status().get_coverage(), 1);
}

TEST_F(RosterTest, ReplicasStoreTheSameStateDespiteRestartsAndAFaultyLog) {
  add_signed_in_device("ann");
  add_roster(2 * witness::roster_size);
  cluster.log_faults = {.loss_probability = 0.2, .duplicate_probability = 0.3, .delay_max = 200ms};
  for (std::uint32_t round = 0; round < 6; ++round) {
    stop_members(7);
    add_device().start_command(make_sign_in("ann"));
    network.run_for(20s);
    cluster.restart_replica(round % 3);
    network.run_for(2min);
    for (ScriptedWitness& witness : witnesses) {
      witness.set_running(true);
    }
  }
  EXPECT_GT(load_table().get_last_roster_position(), 6U);
  EXPECT_TRUE(devices.back().is_signed_in());
  const auto list_replicated = [&](std::size_t index) {
    auto values = cluster.replicas[index].store.values;
    std::erase_if(values, [](const auto& entry) {
      return std::string_view("fnr").find(entry.first.front()) == std::string_view::npos;
    });
    return values;
  };
  EXPECT_EQ(list_replicated(0), list_replicated(1));
  EXPECT_EQ(list_replicated(0), list_replicated(2));
}

TEST(FloorJournalTest, UpdatesChainUntilTheirStartIsErased) {
  MemoryKeyValueStore store;
  directory::FloorJournal journal(store, 200);
  for (std::uint32_t index = 1; index <= 300; ++index) {
    journal.add_floor({UserId{index % 2}, index});
  }
  const directory::FloorJournal loaded(store, 200);
  const witness::UserRange range{UserId{1}, UserId{1}};
  EXPECT_FALSE(loaded.build_update(range, 99));
  EXPECT_FALSE(loaded.build_update(range, 301));
  std::uint32_t expected_epoch = 101;
  for (std::uint64_t position = 100; position < loaded.get_position();) {
    const auto update = loaded.build_update(range, position).value();
    for (const std::uint32_t login_epoch : update.floors().login_epochs()) {
      EXPECT_EQ(login_epoch, std::exchange(expected_epoch, expected_epoch + 2));
    }
    position = update.position();
  }
  EXPECT_EQ(expected_epoch, 301U);
}

TEST(UptimeTableTest, UptimeSurvivesARestartAndExpires) {
  MemoryKeyValueStore store;
  directory::UptimeTable table(&store);
  for (Duration time{}; time <= 150min; time += 1min) {
    table.add_report(time, UserId{1});
  }
  directory::UptimeTable loaded(&store);
  EXPECT_EQ(loaded.add_report(1s, UserId{1}), 2h);
  loaded.erase_expired_entries(25h);
  EXPECT_TRUE(store.values.empty());
}

class MemberSelectionTest : public testing::Test {
 protected:
  /// By default, each is in its own network.
  MemberOption& add_option(Duration uptime, Membership membership = Membership::none) {
    const auto index = static_cast<std::uint8_t>(options.size());
    return options.emplace_back(MemberOption{{.user = UserId{index},
                                              .key = {index},
                                              .address = {std::uint32_t{index} << 16, 1},
                                              .role = Role::candidate,
                                              .uplink_kbps = 5000,
                                              .uptime = uptime},
                                             membership});
  }

  std::set<std::uint64_t> select_users(std::size_t count) const {
    std::set<std::uint64_t> users;
    for (const MemberOption& member : directory::select_members(options, count)) {
      users.insert(to_underlying(member.candidate.user));
    }
    return users;
  }

  std::vector<MemberOption> options;
};

TEST_F(MemberSelectionTest, PrefersLongUptimesFastUplinksAndPeersThatDoNotServe) {
  add_option(5min);
  add_option(10h).candidate.role = Role::supernode;
  add_option(10h).candidate.uplink_kbps = 500;
  add_option(10h);
  EXPECT_EQ(select_users(1), std::set<std::uint64_t>({3}));
  EXPECT_EQ(select_users(2), std::set<std::uint64_t>({2, 3}));
  EXPECT_EQ(select_users(3), std::set<std::uint64_t>({1, 2, 3}));
}

TEST_F(MemberSelectionTest, OneNetworkOfOldPeersGetsFewMembers) {
  for (int index = 0; index < 100; ++index) {
    add_option(100h).candidate.address.ip = 1;
  }
  for (int index = 0; index < 100; ++index) {
    add_option(10h);
  }
  EXPECT_LE(std::ranges::count_if(select_users(witness::roster_size),
                                  [](std::uint64_t user) { return user < 100; }),
            witness::faulty_members_max);
}

TEST_F(MemberSelectionTest, OnlyAClearlyBetterPeerReplacesAMember) {
  add_option(100h, Membership::failed);
  add_option(1h, Membership::incumbent);
  add_option(4h);
  EXPECT_EQ(select_users(1), std::set<std::uint64_t>({1}));
  add_option(40h);
  EXPECT_EQ(select_users(1), std::set<std::uint64_t>({3}));
  EXPECT_EQ(select_users(3), std::set<std::uint64_t>({1, 2, 3}));
}

}  // namespace
}  // namespace cedarline::test
