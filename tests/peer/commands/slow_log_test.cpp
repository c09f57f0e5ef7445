// What whole peers add to a log whose commits are slow.
#include <gtest/gtest.h>

#include "command_world.hpp"
#include "protocol/directory/datagram_type.hpp"

namespace cedarline::test {
namespace {

using directory::DatagramType;

struct SlowLogLoadTest : testing::Test, CommandWorld {
  static constexpr Duration ring_duration = 25s;
  /// 1.2 a second.
  static constexpr std::uint64_t permit_count_max = 30;

  /// The pool is too small for witnesses, so only the directory's permits keep a ring.
  SlowLogLoadTest() {
    add_supernode();
    add_supernode();
    ann = &add_user("ann");
    bob = &add_user("bob");
    network.run_for(30s);
  }

  void set_commit_latency(Duration latency) {
    cluster.log_faults.delay_min = latency;
    cluster.log_faults.delay_max = latency + 10ms;
    network.run_for(15s);
  }

  /// A replica counts one for each command that it has proposed.
  std::uint64_t count_permits() const {
    std::uint64_t permit_count = 0;
    for (const auto& replica : cluster.replicas) {
      permit_count += replica.directory ? replica.directory->get_statistics().permit_count : 0;
    }
    return permit_count;
  }

  Outcome call_ann() {
    return get_outcome(
        bob->run_command({.kind = CommandKind::call, .user = "ann", .call_id = CallId{1}}));
  }

  bool has_ring_ended() const { return ann->count_events(EventKind::call_ended) > 0; }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

struct CommitLatencyTest : SlowLogLoadTest, testing::WithParamInterface<int> {};

TEST_P(CommitLatencyTest, RingCausesAboutOnePermitCommandASecond) {
  set_commit_latency(GetParam() * 1ms);
  ASSERT_EQ(call_ann(), ok);
  const std::uint64_t initial_count = count_permits();
  network.run_for(ring_duration);
  EXPECT_FALSE(has_ring_ended());
  EXPECT_LE(count_permits() - initial_count, permit_count_max);
}

TEST_P(CommitLatencyTest, RingSurvivesTheLossOfOneDatagramInTen) {
  set_commit_latency(GetParam() * 1ms);
  ASSERT_EQ(call_ann(), ok);
  SeededRandom random(1);
  network.filter = [&](const Packet& packet) {
    return !(cluster.is_replica(packet.source) || cluster.is_replica(packet.destination.address)) ||
           !random.draw_bernoulli(0.1);
  };
  network.run_for(ring_duration);
  EXPECT_FALSE(has_ring_ended());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, CommitLatencyTest, testing::Values(300, 800, 1600));

TEST_F(SlowLogLoadTest, RingOnAnErraticLogCausesAtMostFivePermitCommandsASecond) {
  ASSERT_EQ(call_ann(), ok);
  cluster.log_faults.delay_max = 4s;
  const std::uint64_t initial_count = count_permits();
  const TimePoint start_time = network.now;
  network.run_until([&] { return has_ring_ended(); }, 40s);
  EXPECT_LE(count_permits() - initial_count,
            static_cast<std::uint64_t>((network.now - start_time) / 200ms));
}

TEST_F(SlowLogLoadTest, RingSurvivesTheReplicaThatHasSentANotice) {
  set_commit_latency(800ms);
  ASSERT_EQ(call_ann(), ok);
  network.run_for(5s);
  std::optional<Address> replica;
  network.filter = [&](const Packet& packet) {
    if (packet.destination.address == ann->host.address &&
        directory::has_type(packet.datagram, DatagramType::proposal_notice)) {
      replica = packet.source;
    }
    return true;
  };
  ASSERT_TRUE(network.run_until([&] { return replica.has_value(); }, 5s));
  const auto& replicas = cluster.config.network.replicas;
  cluster.kill_replica(std::ranges::find(replicas, replica) - replicas.begin());
  network.run_for(10s);
  EXPECT_FALSE(has_ring_ended());
}

TEST_F(SlowLogLoadTest, WriteEntersTheLogOnceAlthoughItsFirstRepliesAreLost) {
  const auto count_writes = [this] {
    std::uint64_t write_count = 0;
    for (const auto& replica : cluster.replicas) {
      write_count += replica.directory->get_statistics().write_count;
    }
    return write_count;
  };
  set_commit_latency(1s);
  network.filter = [&, loss_end = network.now + 1200ms](const Packet& packet) {
    return network.now > loss_end || !directory::has_type(packet.datagram, DatagramType::reply);
  };
  const std::uint64_t initial_count = count_writes();
  EXPECT_EQ(get_outcome(ann->run_command(make_update("Ann"))), ok);
  EXPECT_EQ(count_writes() - initial_count, 1);
}

}  // namespace
}  // namespace cedarline::test
