// What a restarted device sends while the directory does not answer.
#include <set>

#include <gtest/gtest.h>

#include "command_world.hpp"
#include "protocol/directory/datagram_type.hpp"

namespace cedarline::test {
namespace {

class SilentDirectoryTest : public testing::Test, public CommandWorld {
 protected:
  void start_network(int supernode_count) {
    for (int index = 0; index < supernode_count; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    network.run_for(1min);
    ann = &add_user("ann");
    network.run_for(2min);
    ann->kill_process();
  }

  /// Drops every datagram from the device to a replica.
  void record_datagrams() {
    network.filter = [this](const Packet& packet) {
      if (packet.source != ann->host.address) {
        return true;
      }
      const bool is_to_replica = cluster.is_replica(packet.destination.address);
      replica_datagram_count += is_to_replica ? 1 : 0;
      if (!is_to_replica) {
        contacted_supernodes.insert(packet.destination.address.to_integer());
      }
      return !is_to_replica;
    };
  }

  WholePeer* ann = nullptr;
  int replica_datagram_count = 0;
  std::set<std::uint64_t> contacted_supernodes;
};

TEST_F(SilentDirectoryTest, RequestsTunnelOnlyThroughTheAttachments) {
  start_network(12);
  record_datagrams();
  for (int index = 0; index < 5; ++index) {
    contacted_supernodes.clear();
    restart_peer(*ann);
    EXPECT_TRUE(wait_until_signed_in(*ann));
    EXPECT_LE(contacted_supernodes.size(), attachments_max);
  }
}

TEST_F(SilentDirectoryTest, PollsAndResumesOfAnOutageShareOneBudget) {
  start_network(4);
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  record_datagrams();
  ann->start_process();
  network.run_for(30s);
  replica_datagram_count = 0;
  network.run_for(200s);
  EXPECT_LE(replica_datagram_count, 220);
}

// Such connections would keep the replicas' links full.
TEST_F(SilentDirectoryTest, DeviceWithWorkingUdpStopsDiallingSilentReplicas) {
  start_network(4);
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  ann->start_process();
  network.run_for(30s);
  int tcp_datagram_count = 0;
  network.filter = [&](const Packet& packet) {
    const bool is_tcp_to_replica = packet.destination.protocol == Protocol::tcp &&
                                   cluster.is_replica(packet.destination.address);
    tcp_datagram_count += packet.source == ann->host.address && is_tcp_to_replica ? 1 : 0;
    return true;
  };
  network.run_for(200s);
  EXPECT_LE(tcp_datagram_count, std::ssize(cluster.replicas));
}

TEST_F(SilentDirectoryTest, ConfirmedSessionOmitsItsResumesUntilTheOutageEnds) {
  start_network(36);
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  network.run_for(30s);
  ann->start_process();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  ann->reattach_attempt_count = 0;
  network.run_for(3min);
  EXPECT_EQ(ann->reattach_attempt_count, 0);
  cluster.restart_replicas();
  bool has_sent_resume = false;
  network.filter = [&](const Packet& packet) {
    has_sent_resume |=
        packet.source == ann->host.address &&
        directory::has_type(packet.datagram, directory::DatagramType::resume_request);
    return true;
  };
  EXPECT_TRUE(network.run_until([&] { return has_sent_resume; }, 40s));
}

}  // namespace
}  // namespace cedarline::test
