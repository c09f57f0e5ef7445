// A clone of a whole machine shares its original's login, and differs only in the process counter.
#include <gtest/gtest.h>

#include "protocol/witness/witness_request.hpp"
#include "witness_chain.hpp"

namespace cedarline::test {
namespace {

class ClonedMachineTest : public WitnessChainTest {
 protected:
  /// Starts a clone of ann's machine, which is cut off, and returns once it has signed in.
  WholePeer& start_clone() {
    original_session = {crypto::derive_user_id("ann"), ann->get_status().epoch};
    ann->host.node = nullptr;
    WholePeer& clone = add_peer();
    clone.kill_process();
    clone.records = ann->records;
    clone.identity = ann->identity;
    clone.start_process();
    EXPECT_TRUE(wait_for_event(clone, EventKind::signed_in, reply_deadline));
    return clone;
  }

  /// Counts the members that would let the original ring.
  std::size_t count_grants() {
    const witness::WitnessRequest request{
        1,
        directory::get_roster_id(load_table().get_rosters().rbegin()->second),
        {{witness::Purpose::ring,
          {},
          {crypto::derive_user_id("bob"), bob->get_status().epoch},
          original_session,
          UINT32_MAX}}};
    std::size_t grant_count = 0;
    network.filter = [&](const Packet& packet) {
      const auto answer = witness::parse_witness_answer(packet.datagram);
      grant_count += answer && answer->attestation.verdict == witness::Verdict::granted ? 1 : 0;
      return true;
    };
    for (const WholePeer* member : members) {
      bob->host.send({member->host.address}, witness::encode_witness_request(request).get_view());
    }
    network.run_for(100ms);
    network.filter = nullptr;
    return grant_count;
  }

  link::SessionId original_session;
};

TEST_F(ClonedMachineTest, WitnessesRefuseTheOriginalSecondsAfterTheClonesResume) {
  WholePeer& clone = start_clone();
  network.filter = [](const Packet& packet) {
    return !witness::parse_witness_request(packet.datagram);
  };
  network.run_for(8s);
  kill_directory();
  EXPECT_EQ(count_grants(), 0U);
  EXPECT_TRUE(try_ring(*bob, clone, "ann"));
  restart_peer(clone);
  EXPECT_TRUE(wait_for_event(clone, EventKind::signed_in, reply_deadline));
}

// journal/decisions/witness-limits.md
TEST_F(ClonedMachineTest, ExpectedFailureWitnessesRefuseTheOriginalAtTheClonesGrant) {
  start_clone();
  kill_directory();
  EXPECT_LT(count_grants(), witness::permit_quorum);
}

}  // namespace
}  // namespace cedarline::test
