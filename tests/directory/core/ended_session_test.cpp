// Anybody on the path can replay a session's requests, also after its end.
#include <gtest/gtest.h>

#include "support/admin_device.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class EndedSessionTest : public testing::Test, public DirectoryWorld {
 protected:
  static constexpr std::size_t copy_count = 500;

  EndedSessionTest() {
    record_packets(device, packets, true);
    CEDARLINE_CHECK(can_ring(device));
    CEDARLINE_CHECK(device
                        .run_request<overlay::PoolSample>(&peer::Session::fetch_supernodes,
                                                          overlay::AddressList{}, false)
                        .has_value());
    CEDARLINE_CHECK(report_role(device, Role::candidate).has_value());
    network.filter = nullptr;
  }

  /// Returns the growth of the log for each replayed request, in bytes.
  std::size_t measure_replay() {
    std::vector<Packet> copies;
    while (copies.size() < copy_count) {
      copies.insert(copies.end(), packets.begin(), packets.end());
    }
    const std::size_t start_size = cluster.get_log_size();
    network.run_for(reply_deadline);
    const std::size_t idle_growth = cluster.get_log_size() - start_size;
    replay_packets(copies);
    return (std::max(cluster.get_log_size() - start_size, 2 * idle_growth) - 2 * idle_growth) /
           copies.size();
  }

  void run_admin_operation(auto operation) {
    AdminDevice admin(cluster);
    ASSERT_TRUE(admin.run_operation(operation, "ann"));
  }

  SessionDevice& device = add_signed_in_device("ann");
  std::vector<Packet> packets;
};

TEST_F(EndedSessionTest, CurrentSessionAddsCommands) { EXPECT_GT(measure_replay(), 15); }

TEST_F(EndedSessionTest, ForgedSourcesNeitherMultiplyTheLimitNorExhaustIt) {
  const std::size_t start_size = cluster.get_log_size();
  Packet copy = packets.front();
  copy.destination.address = cluster.replicas[0].host.address;
  use_only_replica(0);
  const auto replay_copies = [&](std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      copy.source.ip = 0x0d000000 + index;
      network.send_packet(copy);
    }
  };
  replay_copies(30'000);
  network.run_for(1s);
  constexpr std::size_t command_size_max = 45;
  EXPECT_LT(cluster.get_log_size() - start_size, 11'000 * command_size_max);
  replay_copies(30'000);
  EXPECT_TRUE(can_ring(device));
}

TEST_F(EndedSessionTest, DeletedAccountAddsNoCommand) {
  run_admin_operation(&AdminDevice::Operation::mutable_delete_account);
  EXPECT_LT(measure_replay(), 2);
}

TEST_F(EndedSessionTest, SuspendedAccountAddsNoCommand) {
  run_admin_operation(&AdminDevice::Operation::mutable_suspend_account);
  EXPECT_LT(measure_replay(), 2);
}

TEST_F(EndedSessionTest, ReplacedSessionAddsNoCommand) {
  add_signed_in_device("ann");
  EXPECT_LT(measure_replay(), 2);
}

TEST_F(EndedSessionTest, ReplayedSignOutAddsNoCommand) {
  record_packets(device, packets, true);
  ASSERT_FALSE(device.run_command({CommandKind::sign_out}).error);
  network.filter = nullptr;
  EXPECT_LT(measure_replay(), 2);
}

// The client does not retransmit here, so the replica must propose the command by itself.
TEST_F(EndedSessionTest, ReplicaThatHasNotAppliedTheSignInStillAppliesTheSignOut) {
  cluster.replicas[0].is_isolated = true;
  use_only_replica(1);
  SessionDevice& bob = add_signed_in_device("bob");
  const link::SessionId session = bob.get_session_id();
  packets.clear();
  record_packets(bob, packets, false);
  bob.start_command({CommandKind::sign_out});
  network.run_for(10ms);
  packets.resize(1);
  packets[0].destination.address = cluster.replicas[0].host.address;
  network.filter = nullptr;
  bob.host.node = nullptr;
  cluster.replicas[0].is_isolated = false;
  cluster.replicas[0].directory->handle_datagram(network.now, {bob.host.address},
                                                 packets[0].datagram);
  network.run_for(reply_deadline);
  EXPECT_EQ(get_error_code(request_permit(device, session)), ErrorCode::cancelled);
}

}  // namespace
}  // namespace cedarline::test
