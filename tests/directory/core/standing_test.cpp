// The directory's evidence about supernodes: audits, complaints, advertised addresses and uptime.
#include <gmock/gmock.h>

#include "directory/core/supernode_pool.hpp"
#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

using directory::AuditOutcome;
using directory::Listing;
using testing::Contains;
using testing::Not;

struct StandingTest : testing::Test, DirectoryWorld {
  struct Reporter {
    SessionDevice& device;
    overlay::RoleReport report{.role = Role::supernode, .free_slot_count = 100};
    overlay::PoolSample sample;
    bool is_running = true;

    const Address& get_address() const { return device.host.address; }
  };

  StandingTest() : DirectoryWorld(3, harness::get_model_suite()) { network.one_way_delay = 1ms; }

  SessionDevice& add_user_at(const Address& address) {
    const std::string name = "user" + std::to_string(devices.size());
    cluster.import_account({.name = name}, password);
    SessionDevice& device = devices.emplace_back(cluster, address);
    CEDARLINE_CHECK(!device.run_command(make_sign_in(name)).error);
    return device;
  }
  Address make_address(bool is_new_subnet = true) {
    subnet_count += is_new_subnet ? 1 : 0;
    return {0x0c000001 + (subnet_count << 16), ++port};
  }
  void add_supernodes(int count, bool are_subnets_distinct = true) {
    for (int index = 0; index < count; ++index) {
      supernodes.push_back({add_user_at(make_address(are_subnets_distinct || index == 0))});
    }
  }

  void set_client_counts(std::uint32_t client_count) {
    for (Reporter& reporter : supernodes) {
      reporter.report.client_count = client_count;
    }
  }

  static void send_report(Reporter& reporter) {
    reporter.sample =
        reporter.device
            .run_request<overlay::PoolSample>(&peer::Session::report_role, reporter.report)
            .value();
  }
  /// Every supernode reports each 4 s, with the outcome of the audit that it was last given.
  void run_reports(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end;) {
      const TimePoint start = network.now;
      for (Reporter& reporter : supernodes) {
        reporter.report.audit_result.reset();
        if (const auto& order = reporter.sample.audit_order) {
          reporter.report.audit_result = {*order, get_outcome(reporter, order->target)};
        }
        if (reporter.is_running) {
          send_report(reporter);
        }
      }
      network.run_for(start + 4s - network.now);
    }
  }
  static std::vector<Address> fetch_while_detached(SessionDevice& client) {
    return client
        .run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes, overlay::AddressList{},
                                          false)
        .value()
        .supernodes;
  }
  directory::ReplicaStatus get_status() const {
    return cluster.replicas[2].directory->get_status(network.now);
  }
  void fail_first_supernode(AuditOutcome outcome) {
    get_outcome = [this, outcome](const Reporter&, const Address& target) {
      return target == supernodes[0].get_address() ? outcome : AuditOutcome::forwards;
    };
  }

  std::function<AuditOutcome(const Reporter& auditor, const Address& target)> get_outcome =
      [](const Reporter&, const Address&) { return AuditOutcome::forwards; };
  std::deque<Reporter> supernodes;
  std::uint32_t subnet_count = 0;
  std::uint16_t port = 5000;
};

TEST_F(StandingTest, SupernodeThatForwardsNothingIsEvictedAlthoughItKeepsReporting) {
  add_supernodes(8);
  fail_first_supernode(AuditOutcome::drops);
  supernodes[1].report.listing_queries = {supernodes[0].get_address(), supernodes[2].get_address(),
                                          Address{1, 1}};
  run_reports(40s);
  EXPECT_TRUE(supernodes[0].sample.is_evicted);
  EXPECT_EQ(get_status().supernode_count, 7);
  EXPECT_EQ(get_status().evicted_supernode_count, 1);
  EXPECT_THAT(add_signed_in_device("ann").granted_supernodes,
              Not(Contains(supernodes[0].get_address())));
  EXPECT_THAT(supernodes[1].sample.listings,
              testing::ElementsAre(Listing::evicted, Listing::listed, Listing::unknown));

  fail_first_supernode(AuditOutcome::forwards);
  run_reports(directory::eviction_duration);
  EXPECT_EQ(get_status().supernode_count, 8);
}

TEST_F(StandingTest, SupernodeThatStopsForwardingLaterIsEvicted) {
  add_supernodes(8);
  run_reports(1min);
  fail_first_supernode(AuditOutcome::drops);
  run_reports(150s);
  EXPECT_TRUE(supernodes[0].sample.is_evicted);
}

TEST_F(StandingTest, SilenceEvictsOnlyASupernodeWithoutClients) {
  add_supernodes(8);
  set_client_counts(20);
  fail_first_supernode(AuditOutcome::silent);
  supernodes[0].report.client_count = 8;
  run_reports(5min);
  EXPECT_FALSE(supernodes[0].sample.is_evicted);
  supernodes[0].report.client_count = 0;
  run_reports(150s);
  EXPECT_TRUE(supernodes[0].sample.is_evicted);
}

TEST_F(StandingTest, AuditorsWithoutClientsCannotEvictOnSilence) {
  add_supernodes(3);
  get_outcome = [](const Reporter&, const Address&) { return AuditOutcome::silent; };
  run_reports(3min);
  EXPECT_EQ(get_status().evicted_supernode_count, 0);
}

TEST_F(StandingTest, MutualSilenceNeverEvictsTheSupernodeThatClientsReach) {
  add_supernodes(3);
  supernodes[0].report.client_count = 2;
  get_outcome = [this](const Reporter& auditor, const Address& target) {
    const bool is_cut = &auditor == &supernodes[0] || target == supernodes[0].get_address();
    return is_cut ? AuditOutcome::silent : AuditOutcome::forwards;
  };
  run_reports(3min);
  EXPECT_FALSE(supernodes[0].sample.is_evicted);
}

TEST_F(StandingTest, PartitionBetweenSupernodesWithTheSameClientCountEvictsNobody) {
  add_supernodes(4);
  set_client_counts(4);
  get_outcome = [](const Reporter&, const Address&) { return AuditOutcome::silent; };
  run_reports(3min);
  EXPECT_EQ(get_status().supernode_count, 4);
}

TEST_F(StandingTest, PartitionEvictsNoSupernodeThatHasClients) {
  add_supernodes(4);
  set_client_counts(7);
  supernodes[0].report.client_count = 4;
  get_outcome = [](const Reporter&, const Address&) { return AuditOutcome::silent; };
  run_reports(3min);
  EXPECT_EQ(get_status().evicted_supernode_count, 0);
}

TEST_F(StandingTest, SilenceOfAStoppedSupernodeDoesNotEvictItsNextRun) {
  add_supernodes(4);
  set_client_counts(20);
  supernodes[0].report.client_count = 0;
  fail_first_supernode(AuditOutcome::silent);
  run_reports(4s);
  supernodes[0].is_running = false;
  run_reports(12s);
  fail_first_supernode(AuditOutcome::forwards);
  supernodes[0].is_running = true;
  run_reports(1min);
  EXPECT_EQ(get_status().evicted_supernode_count, 0);
}

TEST_F(StandingTest, AccountsOfOneSubnetEvictNobodyEvenAsTheOnlyAuditors) {
  add_supernodes(1);
  add_supernodes(12, false);
  fail_first_supernode(AuditOutcome::drops);
  run_reports(10min);
  EXPECT_EQ(get_status().supernode_count, 13);
}

TEST_F(StandingTest, AdvertisedAddressesGiveOneHostNoMoreVotes) {
  add_supernodes(1);
  for (std::uint16_t index = 1; index <= 6; ++index) {
    supernodes.push_back({add_user_at({0xc0a80001, index})});
    supernodes.back().report.advertised_address = make_address();
  }
  fail_first_supernode(AuditOutcome::drops);
  run_reports(5min);
  EXPECT_EQ(get_status().supernode_count, 7);
}

TEST_F(StandingTest, NewAccountsInManySubnetsCannotEvictAnEstablishedSupernode) {
  add_supernodes(1);
  run_reports(directory::established_uptime + 8s);
  add_supernodes(10);
  fail_first_supernode(AuditOutcome::drops);
  run_reports(10min);
  EXPECT_EQ(get_status().supernode_count, 11);
}

TEST_F(StandingTest, RestartedReplicasCallNoSupernodeUnknown) {
  add_supernodes(2);
  supernodes[0].report.listing_queries = {Address{1, 1}};
  run_reports(20s);
  ASSERT_THAT(supernodes[0].sample.listings, testing::ElementsAre(Listing::unknown));
  cluster.restart_replicas();
  network.run_for(2s);
  send_report(supernodes[0]);
  EXPECT_THAT(supernodes[0].sample.listings, testing::IsEmpty());
}

TEST_F(StandingTest, VotesWithoutAnOrderCountForNothing) {
  add_supernodes(5);
  for (int round = 0; round < 20; ++round) {
    for (Reporter& reporter : supernodes) {
      const std::uint64_t token =
          reporter.sample.audit_order.value_or(directory::AuditOrder{}).token;
      reporter.report.audit_result = {{supernodes[0].get_address(), token + 1},
                                      AuditOutcome::drops};
      send_report(reporter);
    }
    network.run_for(3s);
  }
  EXPECT_EQ(get_status().supernode_count, 5);
}

TEST_F(StandingTest, EvictionIsSuspendedWhileNoOtherSupernodeServes) {
  add_supernodes(4);
  fail_first_supernode(AuditOutcome::drops);
  run_reports(40s);
  ASSERT_TRUE(supernodes[0].sample.is_evicted);
  for (std::size_t index = 1; index < supernodes.size(); ++index) {
    supernodes[index].is_running = false;
  }
  run_reports(24s);
  EXPECT_FALSE(supernodes[0].sample.is_evicted);
  EXPECT_EQ(get_status().supernode_count, 1);
}

TEST_F(StandingTest, SupernodeThatTwoClientsCannotReachDoesNotCountUntilItHasClients) {
  add_supernodes(1);
  run_reports(12s);
  SessionDevice& ann = add_user_at(make_address());
  fetch_while_detached(ann);
  fetch_while_detached(ann);
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 1);
  fetch_while_detached(add_user_at(make_address()));
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 0);
  EXPECT_EQ(get_status().unreachable_supernode_count, 1);
  EXPECT_THAT(fetch_while_detached(ann), testing::ElementsAre(supernodes[0].get_address()));
  supernodes[0].report.client_count = 2;
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 1);
}

TEST_F(StandingTest, NoFreeSlotsExcuseComplaintsOnlyForASupernodeWithClients) {
  add_supernodes(2);
  run_reports(12s);
  for (int index = 0; index < 3; ++index) {
    fetch_while_detached(add_user_at(make_address()));
  }
  for (Reporter& reporter : supernodes) {
    reporter.report.free_slot_count = 0;
  }
  supernodes[0].report.client_count = 1;
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 1);
  EXPECT_EQ(get_status().unreachable_supernode_count, 1);
}

TEST_F(StandingTest, SupernodeWithClientsCountsAlthoughMoreClientsAreFirewalled) {
  add_supernodes(1);
  supernodes[0].report.client_count = 2;
  supernodes[0].report.client_distance = directory::ClientDistance::private_network;
  run_reports(12s);
  for (int index = 0; index < 3; ++index) {
    fetch_while_detached(add_user_at(make_address()));
  }
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 0);
  supernodes[0].report.client_distance = directory::ClientDistance::internet;
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 1);
}

TEST_F(StandingTest, UnreachableSupernodeWithASuspendedEvictionDoesNotCount) {
  add_supernodes(4);
  fail_first_supernode(AuditOutcome::drops);
  run_reports(40s);
  for (std::size_t index = 1; index < supernodes.size(); ++index) {
    supernodes[index].is_running = false;
  }
  run_reports(36s);
  for (int index = 0; index < 3; ++index) {
    fetch_while_detached(add_user_at(make_address()));
  }
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 0);
  EXPECT_EQ(get_status().evicted_supernode_count, 0);
}

TEST_F(StandingTest, ComplaintsFromOneHostDoNotOutweighOneClient) {
  add_supernodes(1);
  supernodes[0].report.client_count = 1;
  run_reports(12s);
  for (int index = 0; index < 10; ++index) {
    fetch_while_detached(add_user_at(make_address(index == 0)));
  }
  run_reports(4s);
  EXPECT_EQ(get_status().supernode_count, 1);
}

TEST_F(StandingTest, AdvertisedAddressIsListedOnlyWithTheTokenThatWasSentThere) {
  add_supernodes(1);
  Reporter& reporter = supernodes[0];
  const Address advertised{0x0d000001, 443};
  std::uint64_t token = 0;
  network.filter = [&](const Packet& packet) {
    if (cluster.is_replica(packet.source) && packet.destination.address == advertised) {
      token = directory::parse_reachability_datagram(packet.datagram).value().token;
    }
    return true;
  };
  reporter.report.advertised_address = advertised;
  send_report(reporter);
  EXPECT_EQ(reporter.sample.observed_address, reporter.get_address());
  reporter.report.address_token = token;
  send_report(reporter);
  EXPECT_EQ(reporter.sample.observed_address, advertised);
  EXPECT_THAT(add_signed_in_device("ann").granted_supernodes, testing::ElementsAre(advertised));
  ++reporter.report.advertised_address.port;
  send_report(reporter);
  EXPECT_EQ(reporter.sample.observed_address, reporter.get_address());
}

TEST_F(StandingTest, DialBacksGoOnlyToTheListedAddressAndAreRateLimited) {
  Reporter reporter{add_user_at(make_address())};
  reporter.report.dial_back_nonce = 7;
  reporter.report.advertised_address = {0x0d000001, 443};
  int dial_back_count = 0;
  network.filter = [&](const Packet& packet) {
    if (packet.destination.protocol != Protocol::tcp) {
      return true;
    }
    ++dial_back_count;
    EXPECT_EQ(packet.destination.address, reporter.get_address());
    EXPECT_EQ(directory::parse_reachability_datagram(packet.datagram).value().token, 7);
    return false;
  };
  const TimePoint start_time = network.now;
  for (int index = 0; index < 200; ++index) {
    send_report(reporter);
  }
  EXPECT_GE(dial_back_count, 20);
  EXPECT_LE(dial_back_count, 21 + 2 * to_seconds(network.now - start_time));
}

TEST_F(StandingTest, PeerInTheOperatorsPrivateNetworkAdvertisesWithoutAToken) {
  Reporter reporter{add_user_at({0x7f000101, 5000})};
  reporter.report.advertised_address = {0x0d000001, 443};
  send_report(reporter);
  EXPECT_EQ(reporter.sample.observed_address, reporter.report.advertised_address);
}

TEST_F(StandingTest, NewAccountsGetAtMostOneAttachmentWhileEstablishedSupernodesHaveRoom) {
  add_supernodes(3);
  run_reports(directory::established_uptime + 8s);
  add_supernodes(40);
  run_reports(8s);
  for (int index = 0; index < 10; ++index) {
    const std::vector<Address> sample = add_user_at(make_address()).granted_supernodes;
    EXPECT_LE(std::max(sample.at(0), sample.at(1)), supernodes[2].get_address());
  }
}

TEST_F(StandingTest, NewAccountsServeWhileEstablishedSupernodesAreFull) {
  add_supernodes(3);
  run_reports(directory::established_uptime + 8s);
  for (Reporter& reporter : supernodes) {
    reporter.report.free_slot_count = 0;
  }
  add_supernodes(3);
  run_reports(4s);
  const std::vector<Address> sample = add_signed_in_device("ann").granted_supernodes;
  EXPECT_GT(std::min({sample.at(0), sample.at(1), sample.at(2)}), supernodes[2].get_address());
}

TEST(UptimeTableTest, CountsOnlyTheTimeBetweenTimelyReports) {
  directory::UptimeTable table;
  const UserId user{1};
  EXPECT_EQ(table.add_report(10h, user), 0s);
  EXPECT_EQ(table.add_report(10h + 75s, user), 75s);
  EXPECT_EQ(table.add_report(11h, user), 75s);
  EXPECT_EQ(table.add_report(11h + 4s, user), 79s);
  table.erase_expired_entries(35h);
  EXPECT_EQ(table.get_uptime(user), 79s);
  table.erase_expired_entries(36h);
  EXPECT_EQ(table.get_uptime(user), 0s);
}

}  // namespace
}  // namespace cedarline::test
