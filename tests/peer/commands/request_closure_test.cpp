// Which commands close a contact request, also within one batch of list changes.
#include "pool_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using RequestClosureTest = PoolFixture;

TEST_F(RequestClosureTest, RejectionOfAWithdrawnRequestDoesNothing) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  run_successfully(*bob, {remove_contact, "ann"});
  network.run_for(10min);
  CEDARLINE_CHECK(count_contact_requests() == 0);
  run_successfully(*ann, {reject_contact_request, "bob"});
  run_successfully(*bob, {add_contact, "ann"});
  EXPECT_EQ(count_contact_requests(), 1U);
}

TEST_F(RequestClosureTest, PipelinedBlockRemovesTheContactRequest) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  CEDARLINE_CHECK(count_contact_requests() == 1);
  CEDARLINE_CHECK(
      run_together(*ann, {{add_contact, "carl"}, {block_user, "bob"}, {unblock_user, "bob"}}) ==
      Outcomes(3, ok));
  EXPECT_EQ(count_contact_requests(), 0U);
}

TEST_F(RequestClosureTest, PipelinedAdditionRemovesTheContactRequest) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  ASSERT_EQ(
      run_together(*ann, {{add_contact, "carl"}, {add_contact, "bob"}, {remove_contact, "bob"}}),
      Outcomes(3, ok));
  EXPECT_EQ(count_contact_requests(), 0U);
}

TEST_F(RequestClosureTest, SendersPipelinedBlockWithdrawsItsRequest) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  ASSERT_EQ(run_together(*bob, {{add_contact, "carl"}, {block_user, "ann"}, {unblock_user, "ann"}}),
            Outcomes(3, ok));
  EXPECT_EQ(count_contact_requests(), 0U);
  ASSERT_EQ(
      run_together(*bob, {{add_contact, "dora"}, {remove_contact, "ann"}, {add_contact, "ann"}}),
      Outcomes(3, ok));
  EXPECT_EQ(count_contact_requests(), 1U);
}

TEST_F(RequestClosureTest, PipelinedAdditionOfABlockedUserSendsNoRequest) {
  start_network(4);
  ASSERT_EQ(run_together(*bob, {{add_contact, "carl"},
                                {block_user, "ann"},
                                {add_contact, "ann"},
                                {unblock_user, "ann"}}),
            Outcomes(4, ok));
  EXPECT_EQ(count_contact_requests(), 0U);
}

}  // namespace
}  // namespace cedarline::test
