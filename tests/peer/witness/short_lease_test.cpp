// The quorum that a ring needs, before and after the short part of the leases.
#include <ranges>

#include <gtest/gtest.h>

#include "protocol/witness/witness_request.hpp"
#include "witness_chain.hpp"

namespace cedarline::test {
namespace {

class ShortLeaseTest : public WitnessChainTest {
 protected:
  /// All members go on serving as supernodes, and only `count` of them get requests.
  void limit_signers(std::size_t count) {
    network.filter = [this, count](const Packet& packet) {
      return !witness::parse_witness_request(packet.datagram) ||
             std::ranges::any_of(members | std::views::take(count), [&](const WholePeer* member) {
               return member->host.address == packet.destination.address;
             });
    };
  }
};

TEST_F(ShortLeaseTest, RingNeedsTheExtendedQuorumOnlyAfterFiveMinutesOfAnOutage) {
  network.run_for(witness::lease_renewal_interval * 3 / 2);
  kill_directory();
  network.run_for(5min + 30s);
  limit_signers(witness::permit_quorum);
  EXPECT_TRUE(try_ring(*bob, *ann, "ann"));
  network.run_for(90s);
  limit_signers(witness::extended_permit_quorum - 1);
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
  limit_signers(witness::extended_permit_quorum);
  EXPECT_TRUE(try_ring(*bob, *ann, "ann"));
}

TEST_F(ShortLeaseTest, IslandWithSixteenMembersStopsRingingBeforeATakeoverIsGranted) {
  std::vector<WholePeer*> island{ann, bob};
  island.insert(island.end(), members.begin(), members.end() - witness::late_retirement_quorum);
  split_network(island);
  WholePeer& new_ann = add_peer();
  new_ann.submit_command(make_sign_in("ann"));
  network.run_for(4min);
  EXPECT_TRUE(try_ring(*bob, *ann, "ann"));
  ASSERT_EQ(new_ann.count_events(EventKind::signed_in), 0);
  ASSERT_TRUE(wait_for_event(new_ann, EventKind::signed_in, 5min));
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
}

}  // namespace
}  // namespace cedarline::test
