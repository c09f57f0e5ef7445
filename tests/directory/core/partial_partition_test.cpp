// One replica has no path to some members, which every other replica reaches.
#include <ranges>

#include <gtest/gtest.h>

#include "roster_world.hpp"

namespace cedarline::test {
namespace {

class PartialPartitionTest : public testing::TestWithParam<std::size_t>, public RosterWorld {
 protected:
  PartialPartitionTest() : RosterWorld(0) {
    add_signed_in_device("ann");
    // Devices from now on reach only the replica that is cut off.
    network.filter = [this,
                      replica = cluster.replicas[GetParam()].host.address](const Packet& packet) {
      const Address& destination = packet.destination.address;
      if (device != nullptr && packet.source == device->host.address) {
        return destination == replica;
      }
      return packet.source != replica ||
             std::ranges::none_of(witnesses | std::views::take(cut_count), [&](const auto& member) {
               return member.host.address == destination;
             });
    };
  }

  bool try_takeover(Duration timeout) {
    device = &add_device();
    device->start_command(make_sign_in("ann"));
    return device->wait_until_signed_in(timeout);
  }

  std::size_t cut_count = 0;
  SessionDevice* device = nullptr;
};

TEST_P(PartialPartitionTest, OtherReplicasRunTheFenceOfItsSignIn) {
  add_witnesses(witness::roster_size);
  ASSERT_TRUE(wait_for_coverage());
  cut_count = 14;
  network.run_for(15s);
  EXPECT_TRUE(try_takeover(15s));
  EXPECT_GE(count_floors("ann", 2), witness::fence_quorum);
  EXPECT_EQ(get_status(GetParam()).blocked_ppm, 0U);

  stop_members(witness::roster_size);
  network.run_for(25s);
  EXPECT_EQ(get_status(GetParam()).blocked_ppm, directory::WitnessStatus::whole_ppm);
}

TEST_P(PartialPartitionTest, FirstRosterGetsItsLease) {
  // The tables load for longer than a replica takes to notice an absence.
  for (int batch = 0; batch < 8; ++batch) {
    add_rows(4000);
  }
  cut_count = 14;
  add_witnesses(witness::roster_size);
  EXPECT_TRUE(wait_for_coverage(1min));
  EXPECT_EQ(load_table().get_last_roster_position(), 1U);
}

INSTANTIATE_TEST_SUITE_P(EachReplica, PartialPartitionTest, testing::Range<std::size_t>(0, 3));

}  // namespace
}  // namespace cedarline::test
