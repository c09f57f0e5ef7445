#include <gmock/gmock.h>

#include "directory/core/supernode_pool.hpp"
#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

class SupernodePoolTest : public testing::Test, public DirectoryWorld {
 protected:
  SupernodePoolTest() : DirectoryWorld(3, harness::get_model_suite()) {}

  void add_supernodes(std::size_t count) {
    add_users(count);
    for (SessionDevice& device : devices) {
      ASSERT_TRUE(report_role(device, Role::supernode));
    }
  }

  std::uint32_t get_pool_size() const {
    return cluster.replicas[2].directory->get_status(network.now).supernode_count;
  }
};

TEST_F(SupernodePoolTest, SignInSampleSpansFailureDomainsAndIsTheLocationHint) {
  add_supernodes(12);
  // The reply then comes from a replica that applied the sign-in as a duplicate.
  bool has_dropped_grant = false;
  network.filter = [&](const Packet& packet) {
    const bool is_grant = cluster.is_replica(packet.source) && packet.datagram.size() > 250;
    return !is_grant || std::exchange(has_dropped_grant, true);
  };
  const std::vector<Address> supernodes = add_signed_in_device("ann").granted_supernodes;
  EXPECT_TRUE(has_dropped_grant);
  EXPECT_EQ(get_pool_size(), 12);
  ASSERT_EQ(supernodes.size(), directory::sample_size_max);
  const std::set domains{supernodes[0].ip >> 16, supernodes[1].ip >> 16, supernodes[2].ip >> 16};
  EXPECT_EQ(domains.size(), attachments_max);
  EXPECT_THAT(fetch_location(devices[0], "ann").value().supernodes,
              ElementsAreArray(supernodes.data(), attachments_max));
}

TEST(SupernodeSampleTest, NamesTheFirstSupernodeOfANewPoolAmongTheDeadOnes) {
  directory::SupernodePool pool;
  const auto add_supernode = [&](std::uint32_t index) {
    directory::proto::PoolMember member;
    member.set_address(Address{index << 16, 1}.to_integer());
    member.mutable_report()->set_role(to_underlying(Role::supernode));
    member.mutable_report()->set_free_slot_count(100);
    pool.add_report(UserId{index}, member);
  };
  for (std::uint32_t index = 1; index <= 200; ++index) {
    add_supernode(index);
  }
  pool.advance_time(2s);
  add_supernode(201);
  SeededRandom random(1);
  int first_count = 0;
  for (int index = 0; index < 100; ++index) {
    const auto sample = pool.sample_supernodes(random);
    EXPECT_THAT(sample, testing::Contains(Address{201 << 16, 1}));
    first_count += sample.front() == Address{201 << 16, 1} ? 1 : 0;
  }
  EXPECT_LT(first_count, 5);
}

TEST_F(SupernodePoolTest, PasswordSignInOpensLinksToItsHintBeforeTheGrant) {
  add_supernodes(12);
  std::vector<Address> hello_destinations;
  network.filter = [&](const Packet& packet) {
    if (packet.source == devices.back().host.address &&
        wire::parse_header(packet.datagram).value().family == wire::Family::link) {
      hello_destinations.push_back(packet.destination.address);
      EXPECT_FALSE(devices.back().is_signed_in());
    }
    return true;
  };
  add_signed_in_device("ann");
  ASSERT_EQ(hello_destinations.size(), attachments_max);
  EXPECT_THAT(fetch_location(devices[0], "ann").value().supernodes,
              ElementsAreArray(hello_destinations));
}

TEST_F(SupernodePoolTest, ProposalOfAResumeLeadsTheHintOnlyIfThatSupernodeServes) {
  add_supernodes(12);
  SessionDevice& ann = add_signed_in_device("ann");
  const auto resume_with_proposal = [&](const Address& supernode) {
    wire::Writer record;
    ann.supernode_cache_record = to_bytes(record.write(std::uint8_t{1}, supernode).get_view());
    ann.restart_process();
    EXPECT_TRUE(ann.get_context().links.has_link_to(supernode));
    EXPECT_TRUE(ann.wait_until_signed_in(1s));
    return fetch_location(devices[0], "ann").value().supernodes.at(0);
  };
  const Address supernode = devices[5].host.address;
  EXPECT_EQ(resume_with_proposal(supernode), supernode);
  EXPECT_EQ(resume_with_proposal(devices[6].host.address), devices[6].host.address);
  ASSERT_TRUE(report_role(devices[5], Role::draining));
  EXPECT_NE(resume_with_proposal(supernode), supernode);
}

TEST_F(SupernodePoolTest, FetchingSupernodesReplacesTheHint) {
  add_supernodes(12);
  SessionDevice& ann = add_signed_in_device("ann");
  std::vector<Packet> earlier_fetch;
  record_packets(ann, earlier_fetch, true);
  ASSERT_TRUE(ann.run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes,
                                                   overlay::AddressList{}, false));
  network.filter = nullptr;
  const Address attachment = devices[5].host.address;
  const auto sample = ann.run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes,
                                                           overlay::AddressList{attachment}, false)
                          .value();
  replay_packets(earlier_fetch);
  EXPECT_THAT(fetch_location(devices[0], "ann").value().supernodes,
              ElementsAre(attachment, sample.supernodes.at(0), sample.supernodes.at(1)));
}

TEST_F(SupernodePoolTest, FetchAfterManyFailedOnesReplacesTheHint) {
  add_supernodes(1);
  SessionDevice& ann = add_signed_in_device("ann");
  for (const std::uint16_t failure_count : {200, 255, 450}) {
    network.filter = [&](const Packet& packet) { return packet.source != ann.host.address; };
    const overlay::AddressList attachments{Address{0x0e000001, failure_count}};
    for (int count = 0; count < failure_count; ++count) {
      ASSERT_FALSE(ann.run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes,
                                                        attachments, false));
    }
    network.filter = nullptr;
    ASSERT_TRUE(
        ann.run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes, attachments, false));
    EXPECT_THAT(fetch_location(devices[0], "ann").value().supernodes,
                ElementsAreArray(attachments));
  }
}

TEST_F(SupernodePoolTest, LocationHintsDistinguishUnknownUsersAndAreRateLimited) {
  SessionDevice& ann = add_signed_in_device("ann");
  EXPECT_EQ(get_error_code(fetch_location(ann, "nobody")), ErrorCode::unknown_user);
  EXPECT_TRUE(fetch_location(ann, "bob").value().supernodes.empty());
  network.one_way_delay = 1ms;
  std::size_t refusal_count = 0;
  for (int index = 0; index < 100; ++index) {
    refusal_count += get_error_code(fetch_location(ann, "bob")) == ErrorCode::rate_limited ? 1 : 0;
  }
  EXPECT_NEAR(refusal_count, 45, 5);
}

TEST_F(SupernodePoolTest, ReportReturnsObservedAddressAndCandidatesBeforeClients) {
  add_users(5);
  ASSERT_TRUE(report_role(devices[0], Role::client));
  ASSERT_TRUE(report_role(devices[1], Role::candidate));
  ASSERT_TRUE(report_role(devices[2], Role::supernode, 0));
  ASSERT_TRUE(report_role(devices[3], Role::supernode));
  const overlay::PoolSample sample = report_role(devices[4], Role::client).value();
  EXPECT_EQ(sample.observed_address, devices[4].host.address);
  EXPECT_EQ(sample.candidate_count, 1);
  EXPECT_THAT(sample.partners, ElementsAre(devices[1].host.address, devices[0].host.address));
  EXPECT_THAT(sample.supernodes, ElementsAre(devices[3].host.address, devices[2].host.address));
}

TEST_F(SupernodePoolTest, EmptyPoolStatesABackOffForTheNumberOfSessions) {
  add_users(5);
  EXPECT_EQ(report_role(devices[0], Role::client).value().fetch_delay_max, 50ms);
  ASSERT_TRUE(report_role(devices[1], Role::supernode));
  EXPECT_EQ(report_role(devices[2], Role::client).value().fetch_delay_max, std::nullopt);
}

TEST_F(SupernodePoolTest, FetchReturnsPartnersOnlyOnRequestAndKeepsThemOutOfTheHint) {
  add_users(2);
  ASSERT_TRUE(report_role(devices[0], Role::client));
  ASSERT_TRUE(report_role(devices[1], Role::supernode));
  SessionDevice& ann = add_signed_in_device("ann");
  const auto fetch_partners = [&](bool needs_partners) {
    return ann
        .run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes, overlay::AddressList{},
                                          needs_partners)
        .value()
        .partners;
  };
  EXPECT_TRUE(fetch_partners(false).empty());
  EXPECT_THAT(fetch_partners(true), ElementsAre(devices[0].host.address));
  EXPECT_THAT(fetch_location(devices[0], "ann").value().supernodes,
              ElementsAre(devices[1].host.address));
}

TEST_F(SupernodePoolTest, OneAccountAddsAtMostTheDefaultCapacityToTheFreeSlots) {
  ASSERT_TRUE(report_role(add_signed_in_device("ann"), Role::supernode, 1'000'000));
  EXPECT_EQ(cluster.replicas[2].directory->get_status(network.now).free_slot_count,
            SupernodeConfig{}.capacity);
}

TEST_F(SupernodePoolTest, DrainingAndSilentSupernodesLeaveThePool) {
  add_supernodes(2);
  ASSERT_TRUE(report_role(devices[0], Role::draining));
  EXPECT_EQ(get_pool_size(), 1);
  network.run_for(18s);
  EXPECT_EQ(get_pool_size(), 0);
}

TEST_F(SupernodePoolTest, PoolSurvivesOutageAndRestartOfEveryReplica) {
  add_supernodes(4);
  network.run_for(2s);
  cluster.log_faults.loss_probability = 1;
  network.run_for(60s);
  cluster.log_faults = {};
  network.run_for(2s);
  cluster.restart_replicas();
  network.run_for(2s);
  EXPECT_EQ(get_pool_size(), 4);
}

TEST_F(SupernodePoolTest, ReportFromUnvalidatedAddressIsIgnored) {
  SessionDevice& ann = add_signed_in_device("ann");
  ASSERT_TRUE(report_role(ann, Role::client));
  std::vector<Packet> packets;
  record_packets(ann, packets, false);
  ASSERT_FALSE(report_role(ann, Role::supernode));
  for (Packet& packet : packets) {
    ++packet.source.port;
  }
  replay_packets(packets);
  EXPECT_EQ(get_pool_size(), 0);
}

}  // namespace
}  // namespace cedarline::test
