#include "supernode/election/replacement_budget.hpp"

#include <gtest/gtest.h>

namespace cedarline::supernode {
namespace {

constexpr double target_client_count = 200;

class ReplacementBudgetTest : public testing::Test {
 protected:
  void add_sample(std::uint32_t supernode_count, std::uint32_t candidate_count,
                  std::optional<std::uint64_t> client_count) {
    budget.add_sample({.supernodes = {Address{1, 1}},
                       .supernode_count = supernode_count,
                       .primary_client_count = client_count},
                      target_client_count);
    budget.set_candidate_count(candidate_count);
  }

  /// Adds a minute of answers, as if each qualified candidate had `ratio` supernodes.
  void add_observations(double demand, double ratio) {
    for (int index = 0; index < 12; ++index) {
      budget.add_observation(now += 5s, demand, from_seconds(5 * ratio));
    }
  }

  /// Returns how many of 1,000 candidates are replacements in any of 10 mass failures, each of
  /// which is followed after `calm_duration` by an answer with `demand`.
  int count_replacements(Duration calm_duration, double demand) {
    int count = 0;
    for (int index = 0; index < 1000; ++index) {
      ReplacementBudget candidate(random);
      bool is_selected = false;
      for (int round = 0; round < 10; ++round) {
        candidate.add_mass_failure(now);
        is_selected = candidate.is_replacement() || is_selected;
        candidate.add_observation(now += calm_duration, demand, {});
      }
      count += is_selected ? 1 : 0;
    }
    return count;
  }

  TimePoint now{1h};
  SeededRandom random{1};
  ReplacementBudget budget{random};
};

TEST_F(ReplacementBudgetTest, ShareFollowsTheClientsAndNotThePool) {
  add_sample(100, 900, 15'000);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 300.0 / 900);
  add_sample(500, 500, 15'000);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 300.0 / 900);
  add_sample(800, 200, std::nullopt);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 300.0 / 900);
}

TEST_F(ReplacementBudgetTest, SparsePoolHasTheFewestReplacements) {
  add_sample(500, 500, 0);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 12.0 / 1000);
}

TEST_F(ReplacementBudgetTest, PoolWithoutACountOfClientsDoesNotRaiseTheShare) {
  EXPECT_DOUBLE_EQ(budget.compute_share(), 0.2);
  add_sample(800, 200, std::nullopt);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 0.2);
}

TEST_F(ReplacementBudgetTest, OnlyAnEmptyListOrAFullPoolAfterARestartConfirmsALoss) {
  add_sample(100, 500, 5000);
  EXPECT_TRUE(budget.is_loss_confirmed());
  add_sample(100, 500, 4900);
  EXPECT_FALSE(budget.is_loss_confirmed());
  add_sample(100, 500, std::nullopt);
  EXPECT_FALSE(budget.is_loss_confirmed());
  add_observations(1, 0.2);
  add_sample(100, 500, 20'000);
  EXPECT_FALSE(budget.is_loss_confirmed());
  budget.add_sample({}, target_client_count);
  EXPECT_TRUE(budget.is_loss_confirmed());
}

TEST_F(ReplacementBudgetTest, ManyQualifiedCandidatesLowerTheShare) {
  add_sample(100, 1000, 20'000);
  add_observations(1, 0.1);
  EXPECT_NEAR(budget.compute_share(), 0.15, 1e-6);
  add_observations(0.25, 0.4);  // The pool has grown, and its clients have not.
  EXPECT_NEAR(budget.compute_share(), 0.15, 1e-6);
}

TEST_F(ReplacementBudgetTest, OnlyACalmPoolRenewsTheRanksAndASurplusDelaysThat) {
  EXPECT_NEAR(count_replacements(29s, 1), 200, 40);
  EXPECT_NEAR(count_replacements(5min, 0.4), 200, 40);
  EXPECT_NEAR(count_replacements(6min, 0.4), 893, 40);
  EXPECT_NEAR(count_replacements(30s, 1), 893, 40);
}

TEST_F(ReplacementBudgetTest, ShareDoublesOnlyWhileNoSupernodeAnswers) {
  budget.add_silence(20s);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 0.2);
  budget.add_silence(20s);
  EXPECT_DOUBLE_EQ(budget.compute_share(), 0.4);
  budget.add_observation(now, 1, {});
  EXPECT_DOUBLE_EQ(budget.compute_share(), 0.2);
}

}  // namespace
}  // namespace cedarline::supernode
