#include "supernode/election/pool_loss_evidence.hpp"

#include <gtest/gtest.h>

namespace cedarline::supernode {
namespace {

constexpr double target_client_count = 200;

class PoolLossEvidenceTest : public testing::Test {
 protected:
  void add_sample(std::uint32_t supernode_count, std::optional<std::uint64_t> client_count) {
    evidence.add_sample(now,
                        {.supernode_count = supernode_count, .primary_client_count = client_count});
  }
  PoolLoss classify_loss(Duration delay = {}) const {
    return evidence.classify_loss(now + delay, target_client_count);
  }

  TimePoint now{1h};
  PoolLossEvidence evidence;
};

TEST_F(PoolLossEvidenceTest, SparsePoolRefutesALossUntilItsSampleExpires) {
  add_sample(100, 4700);
  EXPECT_EQ(classify_loss(29s), PoolLoss::refuted);
  EXPECT_EQ(classify_loss(30s), PoolLoss::credible);
  add_sample(100, 4800);
  EXPECT_EQ(classify_loss(), PoolLoss::credible);
}

TEST_F(PoolLossEvidenceTest, SmallPoolUnknownCountAndSmallTargetRefuteNothing) {
  add_sample(overlay::untested_pool_size_max, 0);
  EXPECT_EQ(classify_loss(), PoolLoss::credible);
  add_sample(100, std::nullopt);
  EXPECT_EQ(classify_loss(), PoolLoss::credible);
  add_sample(100, 800);
  EXPECT_EQ(evidence.classify_loss(now, 8), PoolLoss::credible);
}

TEST_F(PoolLossEvidenceTest, OnlyAPromptAnswerAfterAMassFailureConfirmsIt) {
  add_sample(100, 20'000);
  evidence.add_answer(now, 100ms);
  evidence.add_mass_failure(now);
  evidence.add_answer(now, 1s);
  EXPECT_EQ(classify_loss(), PoolLoss::unconfirmed);
  evidence.add_answer(now, 100ms);
  EXPECT_EQ(classify_loss(), PoolLoss::credible);
  EXPECT_EQ(classify_loss(4s), PoolLoss::unconfirmed);
  EXPECT_EQ(classify_loss(60s), PoolLoss::credible);
}

TEST_F(PoolLossEvidenceTest, NeededSupernodeCountFollowsTheClientsAndNotThePool) {
  add_sample(100, 15'000);
  EXPECT_EQ(evidence.count_needed_supernodes(target_client_count), 100);
  add_sample(500, 15'000);
  EXPECT_EQ(evidence.count_needed_supernodes(target_client_count), 100);
  add_sample(500, 0);
  EXPECT_EQ(evidence.count_needed_supernodes(target_client_count), 4);
}

}  // namespace
}  // namespace cedarline::supernode
