// An `invisible` that only the witnesses have heard of, and that its user withdraws.
#include <gtest/gtest.h>

#include "pool_fixture.hpp"

namespace cedarline::test {
namespace {

using WithdrawnChoiceTest = PoolFixture;

TEST_F(WithdrawnChoiceTest, NextDeviceStartsVisible) {
  start_network(roster_pool_size);
  kill_replicas();
  for (const Presence presence : {Presence::invisible, Presence::online}) {
    run_successfully(*ann, {.kind = CommandKind::set_presence, .presence = presence});
    network.run_for(15s);
  }
  ann->kill_process();
  cluster.restart_replicas();
  network.run_for(20s);
  EXPECT_EQ(add_user("ann").get_status().presence, Presence::online);
}

}  // namespace
}  // namespace cedarline::test
