// A restarted device whose link comes up some seconds after its process.
#include <gtest/gtest.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

class LateLinkTest : public testing::TestWithParam<Duration>, public CommandWorld {};

TEST_P(LateLinkTest, ResumeIsTheOnlyRequestForSupernodes) {
  for (int index = 0; index < 24; ++index) {
    const std::string name = "supernode" + std::to_string(index);
    cluster.import_account({.name = name}, password);
    add_user(name, SupernodeMode::always);
  }
  network.run_for(1min);
  WholePeer& ann = add_user("ann");
  network.run_for(2min);
  ann.kill_process();
  ann.reattach_attempt_count = 0;
  cut_off_peer(ann);
  ann.start_process();
  network.run_for(GetParam());
  network.filter = nullptr;
  ASSERT_TRUE(wait_until_signed_in(ann));
  network.run_for(30s);
  EXPECT_TRUE(ann.get_status().is_callable);
  EXPECT_EQ(ann.reattach_attempt_count, 0);
}

INSTANTIATE_TEST_SUITE_P(LinkDelays, LateLinkTest, testing::Values(2s, 5s, 9s, 14s));

}  // namespace
}  // namespace cedarline::test
