#include "directory/recovery/formation.hpp"

#include <gmock/gmock.h>

#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FormationTest : public testing::Test {
 protected:
  FormationTest() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      get_member(view, index).set_role(ROLE_STOPPED);
      get_offer(index).set_nonce(index + 1);
      *get_offer(index).mutable_generation() = get_member(view, index).generation();
      *get_offer(index).mutable_store() = get_store(view, index).position();
      get_offer(index).set_last_revision(store_revision + 1);
      set_log(index, 2, 50);
    }
  }

  Offer& get_offer(std::uint32_t index) { return *get_member(view, index).mutable_offer(); }

  void set_log(std::uint32_t index, std::uint64_t term, std::uint64_t last_index) {
    *get_offer(index).mutable_log() = *rank_log(get_offer(index).generation(), term, last_index);
  }

  ClusterView view = make_healthy_view(3);
};

TEST_F(FormationTest, NeedsAnOfferFromEveryReplica) {
  get_member(view, 2).clear_offer();
  EXPECT_THAT(plan_formation(view).error().description, HasSubstr("replica 2"));
  view.statuses[1].reset();
  EXPECT_THAT(plan_formation(view).error().description, HasSubstr("replica 1"));
}

TEST_F(FormationTest, RanksByGenerationThenTermThenIndex) {
  set_log(1, 2, 51);
  EXPECT_EQ(plan_formation(view)->source_index, 1);
  set_log(2, 3, 10);
  EXPECT_EQ(plan_formation(view)->source_index, 2);
  get_offer(0).mutable_generation()->set_number(generation_number + 1);
  set_log(0, 2, 5);
  EXPECT_EQ(plan_formation(view)->source_index, 0);
  EXPECT_EQ(plan_formation(view)->generation_number, generation_number + 2);
}

TEST_F(FormationTest, SeedWithoutALeaderRanksAsItsSource) {
  Generation& abandoned = *get_offer(0).mutable_generation();
  EXPECT_FALSE(rank_log(abandoned, 0, 0));
  abandoned.set_number(generation_number + 5);
  *abandoned.mutable_seed_position() = get_offer(0).log();
  set_log(0, 1, 3);
  set_log(1, 2, 51);
  EXPECT_EQ(plan_formation(view)->source_index, 1);
}

TEST_F(FormationTest, FullDiskIsTheSourceOnlyIfItsLogIsLongest) {
  get_offer(0).set_is_disk_full(true);
  EXPECT_EQ(plan_formation(view)->source_index, 1);
  set_log(0, 2, 51);
  EXPECT_EQ(plan_formation(view)->source_index, 0);
}

TEST_F(FormationTest, IsUnanimousOnlyOnTheSameOffers) {
  for (view.own_index = 0; view.own_index < 3; ++view.own_index) {
    EXPECT_FALSE(is_plan_unanimous(*plan_formation(view), view));
    get_member(view, view.own_index).set_plan_id(plan_formation(view)->id);
  }
  view.own_index = 0;
  EXPECT_TRUE(is_plan_unanimous(*plan_formation(view), view));
  get_offer(2).set_nonce(9);
  EXPECT_FALSE(is_plan_unanimous(*plan_formation(view), view));
}

TEST_F(FormationTest, AStartedParticipantProvesUnanimity) {
  const FormationPlan plan = *plan_formation(view);
  get_member(view, 1).set_role(ROLE_FORMING);
  EXPECT_FALSE(is_plan_unanimous(plan, view));
  get_member(view, 1).set_plan_id(plan.id);
  EXPECT_TRUE(is_plan_unanimous(plan, view));
}

TEST_F(FormationTest, StartsFromTheOriginAgainOnlyIfNoStoreHasLeftIt) {
  for (std::uint32_t index = 0; index < 3; ++index) {
    get_offer(index).clear_log();
    get_offer(index).mutable_generation()->set_is_origin(index != 0);
  }
  get_offer(0).mutable_generation()->mutable_seed_position();
  get_offer(0).set_is_log_damaged(true);
  EXPECT_TRUE(plan_formation(view));
  get_offer(0).mutable_store()->set_generation_id(generation_id + 1);
  EXPECT_THAT(plan_formation(view).error().description, HasSubstr("no replica has a log"));
}

TEST_F(FormationTest, FaultyMajorityNeedsEveryReplicasOverride) {
  get_offer(0).Clear();
  EXPECT_TRUE(plan_formation(view));
  get_offer(1).clear_log();
  get_offer(1).set_is_log_damaged(true);
  EXPECT_THAT(plan_formation(view).error().description, HasSubstr("2 of 3 disks"));
  for (std::uint32_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(plan_formation(view));
    get_offer(index).mutable_operator_override()->set_replica_count(3);
  }
  EXPECT_EQ(plan_formation(view)->source_index, 2);
  EXPECT_EQ(plan_formation(view)->generation_number, generation_number + forced_generation_step);
}

TEST_F(FormationTest, ExcludedMinorityRemainsInTheQuorumSize) {
  view.statuses[2].reset();
  for (const std::uint32_t index : {0, 1}) {
    get_offer(index).mutable_operator_override()->set_replica_count(3);
    get_offer(index).mutable_operator_override()->add_excluded_replicas(2);
  }
  EXPECT_THAT(plan_formation(view)->voters,
              ElementsAre(MemberAddress{0}, MemberAddress{1}, MemberAddress{2}));
  get_offer(0).mutable_operator_override()->add_excluded_replicas(1);
  EXPECT_THAT(plan_formation(view)->voters, ElementsAre(MemberAddress{0}));
}

TEST_F(FormationTest, OnlyOriginsStartWithoutALog) {
  for (std::uint32_t index = 0; index < 3; ++index) {
    get_offer(index).clear_log();
    get_offer(index).mutable_generation()->set_is_origin(index != 0);
  }
  EXPECT_THAT(plan_formation(view).error().description, HasSubstr("no replica has a log"));
  get_offer(0).mutable_generation()->set_is_origin(true);
  get_offer(1).mutable_store()->set_revision(store_revision + 1);
  const Generation generation = *derive_generation(*plan_formation(view), 1);
  EXPECT_TRUE(is_prefix_of(get_offer(1).store(), generation));
  EXPECT_FALSE(is_prefix_of(get_offer(0).store(), generation));
}

TEST_F(FormationTest, StoreBeyondTheSeedIsNoPrefix) {
  const FormationPlan plan = *plan_formation(view);
  EXPECT_FALSE(derive_generation(plan, store_revision - 1));
  const Generation generation = *derive_generation(plan, store_revision);
  StorePosition store = get_offer(0).store();
  EXPECT_TRUE(is_prefix_of(store, generation));
  store.set_revision(store_revision + 1);
  EXPECT_FALSE(is_prefix_of(store, generation));
}

TEST_F(FormationTest, StoreOfALaterGenerationOutdatesTheLog) {
  StorePosition& store = *get_offer(1).mutable_store();
  store.set_generation_id(store.generation_id() + 1);
  store.set_revision(store_revision + 1);
  EXPECT_TRUE(derive_generation(*plan_formation(view), store_revision)) << "an abandoned history";
  store.set_generation_number(get_offer(0).generation().number() + 1);
  EXPECT_FALSE(derive_generation(*plan_formation(view), store_revision));
}

TEST_F(FormationTest, KeepsTheNewestAncestorsAndThoseThatAStoreNames) {
  constexpr int formation_count = ancestors_max + 24;
  FormationPlan plan = *plan_formation(view);
  for (plan.id = 1001; plan.id <= 1000 + formation_count; ++plan.id, ++plan.generation_number) {
    Generation& generation = *plan.source_offer.mutable_generation();
    generation = *derive_generation(plan, store_revision);
    *plan.source_offer.mutable_log() = *rank_log(generation, 2, 50);
  }
  const auto& ancestors = plan.source_offer.generation().ancestors();
  ASSERT_EQ(ancestors.size(), ancestors_max);
  EXPECT_EQ(ancestors[0].generation_id(), generation_id);
  EXPECT_EQ(ancestors[1].generation_id(), 1001 + formation_count - ancestors_max);
}

TEST_F(FormationTest, GenerationsWithoutALeaderAreNoAncestors) {
  FormationPlan plan = *plan_formation(view);
  plan.stores.clear();
  for (plan.id = 1001; plan.id <= 1000 + 2 * ancestors_max; ++plan.id, ++plan.generation_number) {
    *plan.source_offer.mutable_generation() = *derive_generation(plan, store_revision);
  }
  EXPECT_TRUE(is_prefix_of(get_offer(0).store(), plan.source_offer.generation()));
  EXPECT_EQ(plan.source_offer.generation().ancestors_size(), 1);
}

}  // namespace
}  // namespace cedarline::directory::recovery
