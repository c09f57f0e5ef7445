// Whom a restored session rings for before anybody has confirmed it.
#include <gtest/gtest.h>

#include "pool_fixture.hpp"
#include "protocol/witness/datagram_type.hpp"

namespace cedarline::test {
namespace {

using UnconfirmedRingTest = PoolFixture;

TEST_F(UnconfirmedRingTest, StrangerDoesNotRingADeviceThatHasForgottenInvisible) {
  start_network(roster_pool_size);
  const auto snapshot = ann->records;
  run_successfully(*ann, {.kind = CommandKind::set_presence, .presence = Presence::invisible});
  network.run_for(10s);
  ann->kill_process();
  kill_replicas();
  network.filter = [](const Packet& packet) {
    return !witness::open_datagram(packet.datagram, witness::DatagramType::confirmation_request);
  };
  ann->records = snapshot;
  ann->start_process();
  network.run_for(2s);
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ErrorCode::unreachable);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

}  // namespace
}  // namespace cedarline::test
