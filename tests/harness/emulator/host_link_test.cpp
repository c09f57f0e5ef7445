#include "harness/emulator/host_link.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

constexpr Endpoint first_server{{10, 1}};
constexpr Endpoint second_server{{11, 1}};
constexpr Endpoint tcp_server{first_server.address, Protocol::tcp};
constexpr Endpoint replica{{12, 1}};
constexpr TimePoint start_time{100s};

struct HostLinkTest : testing::Test, Fabric {
  struct SentPacket {
    MappingId mapping;
    Duration delay;
  };

  void send_packet(MappingId mapping, const Endpoint& /*destination*/, Duration delay,
                   ByteView /*datagram*/) override {
    packets.push_back({mapping, delay});
  }
  void close_mapping(MappingId mapping) override { closed_mappings.push_back(mapping); }

  HostLink create_link(NatClass nat_class, std::uint32_t uplink_kbps = 1'000'000) {
    return {environment, *this, 0, 1, nat_class, {.uplink_kbps = uplink_kbps}};
  }

  LinkEnvironment environment{.parameters = {.rtt_min = 100ms, .rtt_max = 100ms},
                              .replicas = {replica.address}};
  /// 1,000 bits with the UDP and IP headers.
  Bytes datagram = Bytes(97);
  std::vector<SentPacket> packets;
  std::vector<MappingId> closed_mappings;
};

TEST_F(HostLinkTest, ConeNatKeepsOneMappingAndFiltersByPort) {
  HostLink link = create_link(NatClass::cone);
  link.send_datagram(start_time, first_server, datagram);
  link.send_datagram(start_time, second_server, datagram);
  ASSERT_EQ(packets.at(0).mapping, packets.at(1).mapping);
  EXPECT_TRUE(link.admit_packet(start_time, packets[0].mapping, first_server));
  EXPECT_FALSE(link.admit_packet(start_time, packets[0].mapping, {{first_server.address.ip, 2}}));
  EXPECT_FALSE(link.admit_packet(start_time, listening_mapping, first_server));
}

TEST_F(HostLinkTest, SymmetricNatMapsEachDestinationSeparately) {
  HostLink link = create_link(NatClass::symmetric);
  link.send_datagram(start_time, first_server, datagram);
  link.send_datagram(start_time, second_server, datagram);
  EXPECT_TRUE(link.admit_packet(start_time, packets.at(1).mapping, second_server));
  EXPECT_FALSE(link.admit_packet(start_time, packets.at(0).mapping, second_server));
}

TEST_F(HostLinkTest, MappingExpiresWithoutOutboundTraffic) {
  HostLink link = create_link(NatClass::cone);
  link.send_datagram(start_time, first_server, datagram);
  EXPECT_TRUE(link.admit_packet(start_time + 29s, packets.at(0).mapping, first_server));
  EXPECT_FALSE(link.admit_packet(start_time + 30s, packets[0].mapping, first_server));
  link.send_datagram(start_time + 30s, first_server, datagram);
  EXPECT_NE(packets.at(1).mapping, packets[0].mapping);
  EXPECT_EQ(closed_mappings, std::vector{packets[0].mapping});
}

TEST_F(HostLinkTest, EachHostDrawsItsMappingTimeoutFromTheRange) {
  environment.parameters.mapping_timeout_spread = 40s;
  int open_count = 0;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    HostLink link(environment, *this, index, 1, NatClass::cone, {.uplink_kbps = 1000});
    link.send_datagram(start_time, first_server, datagram);
    open_count += link.admit_packet(start_time + 40s, packets.back().mapping, first_server) ? 1 : 0;
  }
  EXPECT_NEAR(open_count, 750, 50);
}

TEST_F(HostLinkTest, EachPairDrawsItsLossFromTheRange) {
  environment.parameters.loss = 0.2;
  environment.parameters.loss_spread = 0.6;
  std::vector<double> delivered_counts;
  for (std::uint32_t remote_ip = 100; remote_ip < 200; ++remote_ip) {
    HostLink link = create_link(NatClass::public_address);
    packets.clear();
    for (int index = 0; index < 1000; ++index) {
      link.send_datagram(start_time, {{remote_ip, 1}}, datagram);
    }
    delivered_counts.push_back(static_cast<double>(packets.size()));
  }
  EXPECT_NEAR(std::ranges::min(delivered_counts), 200, 60);
  EXPECT_NEAR(std::ranges::max(delivered_counts), 800, 60);
}

TEST_F(HostLinkTest, BlockedHostSendsOnlyOverTcpAfterAHandshake) {
  HostLink link = create_link(NatClass::udp_blocked);
  link.send_datagram(start_time, first_server, datagram);
  EXPECT_TRUE(packets.empty());
  link.send_datagram(start_time, tcp_server, datagram);
  EXPECT_EQ(packets.at(0).delay, 150ms);
}

TEST_F(HostLinkTest, TcpTurnsLossIntoDelayAndKeepsOrder) {
  environment.parameters.loss = 0.2;
  HostLink link = create_link(NatClass::cone);
  TimePoint previous_arrival;
  Duration longest_delay{};
  for (int index = 0; index < 100; ++index) {
    const TimePoint now = start_time + index * 20ms;
    link.send_datagram(now, tcp_server, datagram);
    ASSERT_GE(now + packets.at(index).delay, previous_arrival);
    previous_arrival = now + packets.back().delay;
    longest_delay = std::max(longest_delay, packets.back().delay);
  }
  EXPECT_GE(longest_delay, 350ms);
}

TEST_F(HostLinkTest, UplinkQueueDelaysAndThenDrops) {
  HostLink link = create_link(NatClass::public_address, 100);
  for (int index = 0; index < 200; ++index) {
    link.send_datagram(start_time, first_server, datagram);
  }
  EXPECT_EQ(packets.size(), 101U);
  EXPECT_EQ(packets.at(9).delay, 150ms);
  EXPECT_EQ(link.get_sent_traffic().uplink_drop_count, 99U);
}

TEST_F(HostLinkTest, BurstLossHasTheStatedRateAndMeanLength) {
  environment.parameters.loss = 0.1;
  environment.parameters.loss_burst_mean = 4;
  HostLink link = create_link(NatClass::public_address);
  constexpr int packet_count = 200'000;
  double lost_count = 0;
  double burst_count = 0;
  bool was_lost = false;
  for (int index = 0; index < packet_count; ++index) {
    packets.clear();
    link.send_datagram(start_time + index * 1ms, first_server, datagram);
    lost_count += packets.empty() ? 1 : 0;
    burst_count += packets.empty() && !was_lost ? 1 : 0;
    was_lost = packets.empty();
  }
  EXPECT_NEAR(lost_count / packet_count, 0.1, 0.01);
  EXPECT_NEAR(lost_count / burst_count, 4, 0.2);
}

TEST_F(HostLinkTest, AppliesTheReturnPathOfReplicasOnly) {
  HostLink link = create_link(NatClass::public_address);
  EXPECT_EQ(link.admit_packet(start_time, listening_mapping, replica), 50ms);
  EXPECT_EQ(link.admit_packet(start_time, listening_mapping, first_server), 0ms);
}

TEST_F(HostLinkTest, OneWayPartitionFromTheDirectoryLeavesOtherPaths) {
  HostLink link = create_link(NatClass::public_address);
  link.set_impairment(start_time, {.outbound_partition = Impairment::Partition::from_directory});
  link.send_datagram(start_time, replica, datagram);
  EXPECT_TRUE(packets.empty());
  EXPECT_TRUE(link.admit_packet(start_time, listening_mapping, replica));
  link.send_datagram(start_time, first_server, datagram);
  EXPECT_EQ(packets.size(), 1U);
}

TEST_F(HostLinkTest, IslandExchangesPacketsOnlyWithItsRegionAndItsReplicas) {
  constexpr Endpoint island_replica{{0x1'0001, 1}};
  constexpr Endpoint same_region{{0x4'0001, 1}};
  constexpr Endpoint other_region{{0x3'0001, 1}};
  environment.replicas.push_back(island_replica.address);
  environment.region_count = 4;
  HostLink link = create_link(NatClass::public_address);
  const auto expect_path = [&](const Endpoint& remote, bool is_open) {
    packets.clear();
    link.send_datagram(start_time, remote, datagram);
    EXPECT_EQ(!packets.empty(), is_open);
    EXPECT_EQ(link.admit_packet(start_time, listening_mapping, remote).has_value(), is_open);
  };
  link.set_impairment(start_time, {.is_isolated = true, .unreachable_replica_mask = 0b01});
  expect_path(same_region, true);
  expect_path(island_replica, true);
  expect_path(other_region, false);
  expect_path(replica, false);
  link.set_impairment(start_time, {.unreachable_replica_mask = 0b10});
  expect_path(other_region, true);
  expect_path(island_replica, false);
  expect_path(replica, true);
}

TEST_F(HostLinkTest, BufferDepthBoundsTheQueueDelay) {
  HostLink link(environment, *this, 0, 1, NatClass::public_address,
                {.uplink_kbps = 100, .queue_delay_max = 100ms});
  for (int index = 0; index < 200; ++index) {
    link.send_datagram(start_time, first_server, datagram);
  }
  EXPECT_EQ(packets.size(), 11U);
  EXPECT_EQ(packets.back().delay, 160ms);
}

TEST_F(HostLinkTest, CrossTrafficLimitsThroughputButNotTheSpacingOfABurst) {
  HostLink link = create_link(NatClass::public_address, 100);
  link.set_impairment(start_time, {.cross_traffic_share = 0.75});
  link.send_datagram(start_time, first_server, datagram);
  for (int index = 0; index < 10'000; ++index) {
    link.send_datagram(start_time + index * 10ms, first_server, datagram);
  }
  EXPECT_EQ(packets.at(1).delay - packets.at(0).delay, 10ms);
  EXPECT_NEAR(static_cast<double>(packets.size()), 2500 + 100, 2);
  EXPECT_GE(packets.back().delay, 1050ms);
}

TEST_F(HostLinkTest, BackgroundLoadSharesTheLossOfAFullBuffer) {
  HostLink link = create_link(NatClass::public_address, 1000);
  link.set_background_load(start_time, 2000);
  for (int index = 0; index < 2000; ++index) {
    link.send_datagram(start_time + index * 100ms, first_server, datagram);
  }
  EXPECT_NEAR(static_cast<double>(packets.size()), 1000, 80);
}

TEST_F(HostLinkTest, TcpRetransmitsWhatTheUplinkDropsAtTheRateOfTheLink) {
  HostLink link = create_link(NatClass::cone, 100);
  for (int index = 0; index < 500; ++index) {
    link.send_datagram(start_time, tcp_server, datagram);
  }
  TimePoint now = start_time;
  while (link.poll_timeout() != no_deadline) {
    now = link.poll_timeout();
    link.handle_timeout(now);
  }
  ASSERT_EQ(packets.size(), 500U);
  EXPECT_NEAR(to_seconds(now + packets.back().delay - start_time), 500 * 0.01208 + 0.05, 0.001);
}

TEST_F(HostLinkTest, DuplicatesAndReordersTheStatedShares) {
  environment.parameters.duplicate = 0.1;
  environment.parameters.reorder = 0.2;
  HostLink link = create_link(NatClass::public_address);
  int duplicate_count = 0;
  int reordered_count = 0;
  int inbound_duplicate_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    packets.clear();
    link.send_datagram(start_time + index * 1ms, first_server, datagram);
    duplicate_count += packets.size() == 2 ? 1 : 0;
    reordered_count += packets.at(0).delay >= 60ms ? 1 : 0;
    inbound_duplicate_count += link.draw_inbound_duplicate(replica) ? 1 : 0;
    ASSERT_FALSE(link.draw_inbound_duplicate({replica.address, Protocol::tcp}));
  }
  EXPECT_NEAR(duplicate_count, 1000, 100);
  EXPECT_NEAR(inbound_duplicate_count, 1000, 100);
  EXPECT_NEAR(reordered_count, 2000, 150);
}

TEST_F(HostLinkTest, SlowAccessLinkDelaysBothDirections) {
  HostLink link(environment, *this, 0, 1, NatClass::public_address,
                {.uplink_kbps = 1000, .extra_delay = 70ms});
  link.send_datagram(start_time, first_server, datagram);
  EXPECT_EQ(packets.at(0).delay, 121ms);
  EXPECT_EQ(link.admit_packet(start_time, listening_mapping, first_server), 70ms);
}

}  // namespace
}  // namespace cedarline::harness
