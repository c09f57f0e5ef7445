#include <gmock/gmock.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

constexpr std::uint64_t seed_count = 20;

/// The longest round trip that the latency targets assume.
struct DistantWorld : DirectoryWorld {
  explicit DistantWorld(std::uint64_t seed, std::uint32_t replica_count = 3)
      : DirectoryWorld(replica_count, harness::get_model_suite(), seed) {
    network.one_way_delay = 100ms;
  }
};

bool is_tcp(const Packet& packet) { return packet.destination.protocol != Protocol::udp; }

TEST(FailoverTest, ResumeAndPermitSurviveTwoDeadReplicasOfFive) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed, 5);
    SessionDevice& device = world.add_signed_in_device("ann");
    world.cluster.kill_replica(0);
    world.cluster.replicas[1].is_isolated = true;
    const TimePoint start = world.network.now;
    EXPECT_TRUE(world.can_ring(device));
    EXPECT_LT(world.network.now - start, 800ms);
    world.network.run_for(permit_wait);
    device.restart_process();
    EXPECT_TRUE(device.wait_until_signed_in(750ms));
  }
}

TEST(FailoverTest, ServiceResumesWithinOneSecondOfLosingTheLeader) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    device.restart_process();
    world.network.run_for(99ms);
    // Without retransmissions, only the replica's own repetition can commit the resume.
    std::vector<Packet> packets;
    world.record_packets(device, packets, false);
    world.cluster.log_faults.loss_probability = 1;
    world.network.run_for(450ms);
    world.cluster.log_faults = {};
    EXPECT_TRUE(device.wait_until_signed_in(450ms));
  }
}

// Its first transmissions alone use up the device's RetransmissionBudget.
TEST(FailoverTest, BusyDeviceFindsTheOnlyWorkingPathAfterAnOutage) {
  for (const Duration interval : {200ms, 700ms, 1500ms}) {
    for (std::size_t path_index = 0; path_index < 4; ++path_index) {
      DistantWorld world(1);
      SessionDevice& device = world.add_signed_in_device("ann");
      bool is_served = false;
      const auto run_lookups = [&](Duration duration) {
        for (const TimePoint end = world.network.now + duration; world.network.now < end;
             world.network.run_for(interval)) {
          device.get_session().fetch_location_hint(
              world.network.now, crypto::derive_user_id("ann"),
              [&](TimePoint /*now*/, const auto& result) { is_served |= result.has_value(); });
        }
      };
      world.network.filter = [](const Packet& /*packet*/) { return false; };
      run_lookups(2min);
      // Over UDP one replica works, and over TCP all do.
      world.network.filter = [&](const Packet& packet) {
        return !world.cluster.is_replica(packet.destination.address) ||
               (path_index < 3
                    ? packet.destination.address == world.cluster.replicas[path_index].host.address
                    : is_tcp(packet));
      };
      run_lookups(15s);
      EXPECT_TRUE(is_served) << to_seconds(interval) << " s, path " << path_index;
    }
  }
}

TEST(FailoverTest, RunningSessionFindsTheOnlyReplicaThatAFilterAllowsOverTcp) {
  for (const std::uint32_t replica_count : {3, 4, 6}) {
    for (std::uint32_t index = 0; index < replica_count; ++index) {
      DistantWorld world(1, replica_count);
      SessionDevice& device = world.add_signed_in_device("ann");
      world.network.filter = [&](const Packet& packet) {
        return packet.source != device.host.address ||
               (is_tcp(packet) &&
                packet.destination.address == world.cluster.replicas[index].host.address);
      };
      bool is_served = false;
      for (std::uint32_t count = 0; count < replica_count && !is_served; ++count) {
        is_served = DirectoryWorld::fetch_location(device, "ann").has_value();
      }
      EXPECT_TRUE(is_served) << "replica " << index << " of " << replica_count;
    }
  }
}

TEST(FailoverTest, FollowsOneValidRedirectAtOnce) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  std::vector<Packet> packets;
  world.record_packets(device, packets, false);
  device.restart_process();
  const auto redirect_last_packet = [&](std::uint8_t replica_index) {
    wire::Writer redirect;
    directory::write_redirect(
        redirect, directory::parse_request(packets.back().datagram).value().header.nonce,
        replica_index);
    device.handle_datagram(world.network.now, {}, redirect.get_view());
  };
  redirect_last_packet(3);
  ASSERT_EQ(packets.size(), 1);
  device.restart_process();
  redirect_last_packet(2);
  ASSERT_EQ(packets.size(), 3);
  EXPECT_EQ(packets.back().destination.address, world.cluster.config.network.replicas[2]);
  redirect_last_packet(1);
  EXPECT_EQ(packets.size(), 3);
}

SessionDevice& add_cached_supernode(DistantWorld& world, SessionDevice& device) {
  SessionDevice& supernode = world.add_device();
  supernode.start_tunnel();
  device.cached_supernodes.push_back(supernode.host.address);
  return supernode;
}

void restart_in_partition(DistantWorld& world, SessionDevice& device, Duration duration) {
  world.network.filter = [&](const Packet& packet) { return packet.source != device.host.address; };
  device.restart_process();
  world.network.run_for(duration);
  world.network.filter = nullptr;
}

TEST(FailoverTest, DeviceThatStartsCutOffSignsInSoonAfterTheHeal) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    add_cached_supernode(world, device);
    restart_in_partition(world, device, 1s + static_cast<int>(seed) * 3100ms);
    EXPECT_TRUE(device.wait_until_signed_in(1500ms)) << "seed " << seed;
  }
}

TEST(FailoverTest, RetriesThroughATunnelReachEveryReplica) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    add_cached_supernode(world, device);
    bool is_directory_paused = true;
    world.network.filter = [&](const Packet& packet) {
      return !world.cluster.is_replica(packet.destination.address) ||
             (!is_directory_paused && packet.source != device.host.address);
    };
    world.cluster.kill_replica(seed % world.cluster.replicas.size());
    device.restart_process();
    world.network.run_for(7s);
    is_directory_paused = false;
    EXPECT_TRUE(device.wait_until_signed_in(3min)) << "seed " << seed;
  }
}

TEST(FailoverTest, RetriesReachTheOnlyLiveOneOfNineAddresses) {
  DirectoryWorld world(9);
  SessionDevice& device = world.add_signed_in_device("ann");
  // It answers the connectivity probes, but reaches no replica.
  SessionDevice& supernode = world.add_device();
  supernode.start_tunnel();
  device.cached_supernodes.push_back(supernode.host.address);
  for (std::size_t index = 0; index < world.cluster.replicas.size(); ++index) {
    bool is_live = false;
    world.network.filter = [&](const Packet& packet) {
      return !world.cluster.is_replica(packet.destination.address) ||
             (is_live && packet.source == device.host.address &&
              packet.destination.address == world.cluster.replicas[index].host.address);
    };
    device.restart_process();
    world.network.run_for(5s);
    is_live = true;
    EXPECT_TRUE(device.wait_until_signed_in(10min)) << "replica " << index;
  }
}

TEST(FailoverTest, DeviceThatBootsBeforeItsLinkSignsInSoonAfterIt) {
  for (std::uint64_t seed = 0; seed < 4 * seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    const bool has_cache = seed % 2 == 0;
    if (has_cache) {
      add_cached_supernode(world, device);
    }
    restart_in_partition(world, device, static_cast<int>(seed) * 190ms);
    EXPECT_TRUE(device.wait_until_signed_in(has_cache ? 800ms : 1200ms)) << "seed " << seed;
  }
}

TEST(FailoverTest, RouteChangeEndsTheBackoffOfAResume) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    restart_in_partition(world, device, 1s + static_cast<int>(seed) * 13100ms);
    device.get_session().handle_change(world.network.now, overlay::Change::route_changed);
    EXPECT_TRUE(device.wait_until_signed_in(500ms)) << "seed " << seed;
  }
}

TEST(FailoverTest, DistantDeviceSendsAPermitRequestTwiceAndOnlyOverUdp) {
  DistantWorld world(1);
  world.network.one_way_delay = 600ms;
  SessionDevice& device = world.add_signed_in_device("ann");
  world.network.run_for(30s);
  std::vector<Packet> packets;
  world.record_packets(device, packets, true);
  EXPECT_TRUE(world.can_ring(device));
  EXPECT_LE(packets.size(), 2U);
  EXPECT_TRUE(std::ranges::none_of(packets, is_tcp));
}

TEST(FailoverTest, SupernodeInsideThePartitionDoesNotEndTheProbing) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    add_cached_supernode(world, device);
    SessionDevice& neighbor = add_cached_supernode(world, device);
    neighbor.get_tunnel().set_directory_reachable(false);
    const auto is_inside = [&](const Address& address) {
      return address == device.host.address || address == neighbor.host.address;
    };
    world.network.filter = [&](const Packet& packet) {
      return is_inside(packet.source) == is_inside(packet.destination.address);
    };
    device.restart_process();
    world.network.run_for(60s);
    world.network.filter = nullptr;
    EXPECT_TRUE(device.wait_until_signed_in(1500ms)) << "seed " << seed;
  }
}

TEST(FailoverTest, CutOffDeviceWithoutACacheProbesTheDirectory) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    restart_in_partition(world, device, 1s + static_cast<int>(seed) * 3100ms);
    EXPECT_TRUE(device.wait_until_signed_in(6s)) << "seed " << seed;
  }
}

TEST(FailoverTest, NewDeviceSignsInSoonAfterALongOutage) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_device();
    std::vector<Packet> packets;
    world.record_packets(device, packets, false);
    device.start_command(world.make_sign_in("ann"));
    world.network.run_for(5min);
    EXPECT_LE(packets.size(), 300U);
    world.network.filter = nullptr;
    EXPECT_TRUE(device.wait_until_signed_in(6s)) << "seed " << seed;
  }
}

TEST(FailoverTest, ConnectedDeviceKeepsItsBackoffWhileTheDirectoryIsSilent) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  add_cached_supernode(world, device);
  std::size_t datagram_count = 0;
  world.network.filter = [&](const Packet& packet) {
    const bool is_to_replica = world.cluster.is_replica(packet.destination.address);
    datagram_count += is_to_replica ? 1 : 0;
    return !is_to_replica;
  };
  device.attempt_count = 0;
  device.restart_process();
  world.network.run_for(5min);
  EXPECT_LE(device.attempt_count, 25U);
  // The first attempt has 14 transmissions, and each later one has 7.
  EXPECT_LE(datagram_count, 7 * (device.attempt_count + 1));
}

TEST(FailoverTest, DeviceThatAnOverloadedDirectoryDropsReturnsWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    DistantWorld world(seed);
    SessionDevice& device = world.add_signed_in_device("ann");
    add_cached_supernode(world, device);
    world.network.filter = [&](const Packet& packet) {
      return !world.cluster.is_replica(packet.destination.address);
    };
    device.restart_process();
    world.network.run_for(10s + static_cast<int>(seed) * 4s);
    world.network.filter = nullptr;
    EXPECT_TRUE(device.wait_until_signed_in(3500ms)) << "seed " << seed;
  }
}

/// Lengthens the round trip to every replica but the last.
void delay_other_replicas(DistantWorld& world, Duration delay) {
  world.network.filter = [&world, delay](Packet& packet) {
    if (world.cluster.is_replica(packet.source) &&
        packet.source != world.cluster.replicas.back().host.address) {
      packet.extra_delay = delay;
    }
    return true;
  };
}

/// Returns how many of the devices of all seeds send their resume to the last replica.
std::uint64_t count_resumes_at_nearest_replica(Duration rtt_difference) {
  std::uint64_t count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    DistantWorld world(seed);
    delay_other_replicas(world, rtt_difference);
    SessionDevice& device = world.add_signed_in_device("ann");
    world.network.run_for(30s);
    std::vector<Packet> packets;
    world.record_packets(device, packets, true);
    device.restart_process();
    count +=
        packets.at(0).destination.address == world.cluster.replicas.back().host.address ? 1 : 0;
  }
  return count;
}

TEST(FailoverTest, ResumeGoesToAMuchNearerReplica) {
  EXPECT_EQ(count_resumes_at_nearest_replica(40ms), seed_count);
}

TEST(FailoverTest, ReplicasAtSimilarDistancesShareTheResumes) {
  EXPECT_LT(count_resumes_at_nearest_replica(10ms), seed_count * 2 / 3);
}

/// Replica 2 is the nearest, and replica 0 the most distant.
struct RankedReplicasTest : testing::Test, DistantWorld {
  RankedReplicasTest() : DistantWorld(1) {
    network.one_way_delay = 10ms;
    network.filter = [this](Packet& packet) {
      for (std::size_t index = 0; index < cluster.replicas.size(); ++index) {
        if (packet.destination.address != cluster.replicas[index].host.address) {
          continue;
        }
        packet.extra_delay = (2 - index) * 60ms;
        if (!is_tcp(packet) && directory::parse_request(packet.datagram).value().type !=
                                   directory::DatagramType::probe_request) {
          request_destinations.push_back(index);
          return !std::exchange(drops_next_request, false);
        }
      }
      return true;
    };
    device = &add_signed_in_device("ann");
    network.run_for(30s);
    request_destinations.clear();
  }

  void request_permits(int count) {
    for (int index = 0; index < count; ++index) {
      EXPECT_TRUE(can_ring(*device));
      network.run_for(2s);
    }
  }

  SessionDevice* device;
  std::vector<std::size_t> request_destinations;
  bool drops_next_request = false;
};

TEST_F(RankedReplicasTest, ResumeFailsOverToTheSecondNearestReplica) {
  cluster.kill_replica(2);
  device->restart_process();
  EXPECT_TRUE(device->wait_until_signed_in(1s));
  EXPECT_THAT(request_destinations, testing::ElementsAre(2, 1));
}

TEST_F(RankedReplicasTest, DeviceReturnsToTheNearestReplicaAfterOneLoss) {
  drops_next_request = true;
  request_permits(2);
  EXPECT_THAT(request_destinations, testing::ElementsAre(2, 1, 2));
}

TEST_F(RankedReplicasTest, IsolatedReplicaIsAbandonedAfterTwoRequests) {
  cluster.replicas[2].is_isolated = true;
  request_permits(4);
  EXPECT_THAT(request_destinations, testing::ElementsAre(2, 1, 2, 1, 1, 1));
}

TEST(FailoverTest, NewDeviceWithoutUdpSendsItsChallengeRequestOverTcpEarly) {
  DistantWorld world(1);
  world.network.one_way_delay = 10ms;
  world.network.filter = is_tcp;
  const TimePoint start = world.network.now;
  world.add_signed_in_device("ann");
  EXPECT_LT(world.network.now - start, 250ms);
}

TEST(FailoverTest, NewDeviceDoesNotConnectToEveryReplicaOfASlowDirectory) {
  DistantWorld world(1, 6);
  SessionDevice& device = world.add_device();
  std::vector<Packet> packets;
  world.record_packets(device, packets, true);
  ASSERT_FALSE(device.run_command(world.make_sign_in("ann")).error);
  std::erase_if(packets, [](const Packet& packet) { return !is_tcp(packet); });
  EXPECT_LE(packets.size(), 2U);
}

TEST(FailoverTest, LearnsAndStoresTcpAndReturnsToUdp) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  world.network.filter = is_tcp;
  device.restart_process();
  EXPECT_TRUE(device.wait_until_signed_in(500ms));
  device.restart_process();
  EXPECT_TRUE(device.wait_until_signed_in(220ms));
  world.network.run_for(10s);
  EXPECT_EQ(device.get_context().links.get_preferred_protocol(), Protocol::tcp);

  world.network.filter = nullptr;
  device.restart_process();
  world.network.run_for(1s);
  EXPECT_EQ(device.get_context().links.get_preferred_protocol(), Protocol::udp);
}

TEST(FailoverTest, DeviceReturnsToUdpWhileAFloodFilterDropsRequestsWithoutACookie) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  world.network.filter = [&](const Packet& packet) {
    return is_tcp(packet) || !world.cluster.is_replica(packet.destination.address) ||
           directory::parse_request(packet.datagram).value().header.cookie != 0;
  };
  device.restart_process();
  EXPECT_TRUE(device.wait_until_signed_in(500ms));
  world.network.run_for(1s);
  EXPECT_EQ(device.get_context().links.get_preferred_protocol(), Protocol::udp);
}

TEST(FailoverTest, OneTcpReplyDoesNotDisplaceWorkingUdp) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  world.network.filter = is_tcp;
  EXPECT_TRUE(world.can_ring(device));
  EXPECT_EQ(device.get_context().links.get_preferred_protocol(), Protocol::udp);
}

TEST(FailoverTest, RequestFromNewPortTakesOneRoundTrip) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  ++device.host.address.port;
  const TimePoint start = world.network.now;
  EXPECT_TRUE(world.can_ring(device));
  EXPECT_LT(world.network.now - start, 220ms);
}

TEST(FailoverTest, SilenceGivesTimelyRefusalsAndFewDatagramsUntilRecovery) {
  DistantWorld world(1);
  SessionDevice& device = world.add_signed_in_device("ann");
  std::vector<Packet> packets;
  world.record_packets(device, packets, false);
  device.events.clear();
  Duration attempt_start = world.network.now.time_since_epoch();
  device.restart_process();
  world.network.run_for(10min);
  ASSERT_GT(device.events.size(), 17);
  for (const Event& event : device.events) {
    EXPECT_EQ(event.error.code, ErrorCode::unavailable);
    EXPECT_LT(event.time - attempt_start, reply_deadline);
    EXPECT_GT(event.error.retry_after, 0s);
    EXPECT_LE(event.error.retry_after, 30s);
    attempt_start = event.time + event.error.retry_after;
  }
  EXPECT_LT(packets.size(), 200);
  world.network.filter = nullptr;
  EXPECT_TRUE(device.wait_until_signed_in(35s));
}

}  // namespace
}  // namespace cedarline::test
