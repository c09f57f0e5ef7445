// Supernodes audit each other, and act on the directory's evictions.
#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using directory::AuditOutcome;
using test::Machine;
using testing::ElementsAre;

struct AuditTest : testing::Test, test::AttachmentNetwork {
  std::vector<AuditOutcome> run_audit(const Machine& auditor, const Machine& target) {
    audit_targets[auditor.host.address] = target.host.address;
    network.run_for(20s);
    return std::exchange(audit_outcomes, {});
  }
};

TEST_F(AuditTest, TellsForwardingFromDroppingAndSilence) {
  const Machines pool = add_supernodes(4);
  EXPECT_THAT(run_audit(*pool[0], *pool[1]), ElementsAre(AuditOutcome::forwards));
  pool[2]->peer->context.drops_forwarded_traffic = true;
  EXPECT_THAT(run_audit(*pool[0], *pool[2]), ElementsAre(AuditOutcome::drops));
  pool[3]->peer.reset();
  EXPECT_THAT(run_audit(*pool[0], *pool[3]), ElementsAre(AuditOutcome::silent));
}

TEST_F(AuditTest, PeerThatNoLongerServesGetsNoVote) {
  const Machines pool = add_supernodes(8);
  const Machine& candidate = *add_stable_peers(1).front();
  network.run_for(20s);
  ASSERT_NE(candidate.get_role(), Role::supernode);
  EXPECT_THAT(run_audit(*pool[0], candidate), testing::IsEmpty());
}

TEST_F(AuditTest, EvictedSupernodeLeavesAndReturnsOnlyAfterItsEviction) {
  const Machine& evicted = *add_supernodes(5).front();
  add_clients(20);
  network.run_for(10s);
  evicted_addresses.insert(evicted.host.address);
  network.run_for(12s);
  EXPECT_EQ(evicted.get_role(), Role::client);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  evicted.peer->roles.clear();
  network.run_for(9min);
  EXPECT_THAT(evicted.peer->roles, testing::IsEmpty());
  evicted_addresses.clear();
  network.run_for(70s);
  EXPECT_EQ(evicted.get_role(), Role::supernode);
}

TEST_F(AuditTest, EvictedSupernodeThatKeepsServingGetsNoReferrals) {
  config.supernode.capacity = 20;
  const Machine& evicted = *add_supernodes(12).front();
  evicted_addresses.insert(evicted.host.address);
  is_cut_off = [&](const Address& address) { return address == evicted.host.address; };
  network.run_for(1min);
  ASSERT_EQ(evicted.get_role(), Role::supernode);
  const Machines clients = add_clients(60);
  network.run_for(1min);
  for (const Machine* client : clients) {
    EXPECT_THAT(client->peer->attachments.sample_supernodes(SIZE_MAX),
                testing::Not(testing::Contains(evicted.host.address)));
  }
}

}  // namespace
}  // namespace cedarline::supernode
