#include "directory/recovery/history.hpp"

#include <gmock/gmock.h>

#include "directory/recovery/member_watchdog.hpp"
#include "directory/recovery/test_views.hpp"

namespace cedarline::directory::recovery {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr std::uint64_t network_id = 5;

std::optional<std::string> describe_reason(const std::optional<Objection>& objection) {
  return objection ? std::optional(describe_objection(*objection)) : std::nullopt;
}

/// The replacement continues the disk's generation from store_revision.
class ReplacementTest : public testing::Test {
 protected:
  ReplacementTest() {
    own.set_id(generation_id);
    own.set_number(generation_number);
    own.set_network_id(network_id);
    get_position() = make_position(own, store_revision);
    replacement = own;
    replacement.set_id(generation_id + 1);
    replacement.set_number(generation_number + 1);
    *replacement.add_ancestors() = get_position();
  }

  StorePosition& get_position() { return *disk.mutable_store()->mutable_position(); }
  auto find_objection() const {
    return describe_reason(find_replacement_objection(disk, replacement, network_id));
  }

  Generation own;
  ReplicaStatus disk;
  Generation replacement;
};

TEST_F(ReplacementTest, NeedsEveryEntryOfTheOpenStoreTheClosedStoreAndTheLog) {
  EXPECT_EQ(find_objection(), std::nullopt);
  const StorePosition ahead = make_position(own, store_revision + 1);
  get_position() = ahead;
  EXPECT_THAT(find_objection(), Optional(HasSubstr("revision 101, which generation 5 lacks")));
  disk.Clear();
  *disk.mutable_store()->mutable_closed_position() = ahead;
  EXPECT_TRUE(find_objection());
  disk.Clear();
  *disk.mutable_member()->mutable_committed_position() = ahead;
  EXPECT_TRUE(find_objection());
}

TEST_F(ReplacementTest, OnlyALaterHistoryOfTheSameNetworkAbandonsEntries) {
  get_position().set_revision(store_revision + 1);
  replacement.set_history_number(own.history_number());
  replacement.set_number(generation_number + 5 * forced_generation_step);
  EXPECT_TRUE(find_objection());
  replacement.set_history_number(own.history_number() + 1);
  EXPECT_EQ(find_objection(), std::nullopt);
  replacement.set_network_id(network_id + 2);
  EXPECT_THAT(find_objection(), Optional(HasSubstr("another network")));
  replacement.clear_network_id();
  EXPECT_TRUE(find_objection());
}

TEST_F(ReplacementTest, GenerationThatIsForeignToTheKeyFileReplacesNoDiskWithoutANetworkId) {
  get_position().clear_network_id();
  replacement.set_history_number(own.history_number() + 1);
  EXPECT_EQ(find_objection(), std::nullopt);
  replacement.set_network_id(network_id + 1);
  EXPECT_THAT(find_objection(), Optional(HasSubstr("another network than the key file")));
  disk.Clear();
  EXPECT_TRUE(find_objection());
}

TEST_F(ReplacementTest, RestoredStoreGivesWayOnlyToALogThatHasItsEntries) {
  get_position() = make_restored_position(make_position(own, store_revision));
  EXPECT_FALSE(is_prefix_of(get_position(), replacement));
  EXPECT_EQ(find_objection(), std::nullopt);
  get_position() = make_restored_position(make_position(own, store_revision + 1));
  EXPECT_TRUE(find_objection());
}

TEST_F(ReplacementTest, DiskThatPrecedesEveryListedAncestorIsWithheld) {
  replacement.clear_ancestors();
  for (std::uint64_t id = 1; id <= 16; ++id) {
    *replacement.add_ancestors() = make_position(own, store_revision + id);
    replacement.mutable_ancestors()->rbegin()->set_generation_id(id);
  }
  ClusterView view{.statuses = {disk, ReplicaStatus()}, .network_id = network_id};
  *get_member(view, 1).mutable_generation() = replacement;
  // Without any store, that generation is no directory, and `recover` needs this disk.
  EXPECT_EQ(describe_reason(find_withholding_reason(view, own)), std::nullopt);
  *get_store(view, 1).mutable_position() = make_position(replacement, 2 * store_revision);
  EXPECT_THAT(describe_reason(find_withholding_reason(view, own)), Optional(HasSubstr("may lack")));
}

TEST_F(ReplacementTest, StoresThatWereDownloadedAheadOfTheirLogsAreNoFork) {
  // Both replicas were removed, at different counts, and are being added again.
  own.mutable_configuration()->set_replica_count(1);
  get_position() = make_position(replacement, 2 * store_revision);
  ClusterView view{.statuses = {disk, disk}, .network_id = network_id};
  Generation& other = *get_member(view, 1).mutable_generation() = own;
  other.mutable_configuration()->set_replica_count(5);
  EXPECT_EQ(describe_reason(find_withholding_reason(view, own)), std::nullopt);
}

TEST_F(ReplacementTest, OnlyAQuorumThatTheOwnLogDoesNotContinueMakesADiskWithheld) {
  const Generation& successor = replacement;
  replacement.mutable_configuration()->set_replica_count(3);
  get_position() = make_position(successor, 2 * store_revision);
  const auto find_reason = [&](std::uint32_t replica_count, std::uint32_t voter_count) {
    ReplicaStatus voter;
    voter.mutable_member()->set_role(ROLE_VOTER);
    voter.mutable_member()->set_has_leader(true);
    own.mutable_configuration()->set_replica_count(replica_count);
    *voter.mutable_member()->mutable_generation() = own;
    ClusterView view{.statuses = {disk}, .network_id = network_id};
    view.statuses.resize(1 + voter_count, voter);
    return describe_reason(find_withholding_reason(view, successor));
  };
  EXPECT_EQ(find_reason(1, 1), std::nullopt);
  EXPECT_EQ(find_reason(3, 1), std::nullopt);
  EXPECT_EQ(find_reason(5, 2), std::nullopt);
  EXPECT_THAT(find_reason(5, 3), Optional(HasSubstr("lacks")));
}

TEST(DataWatchdogTest, StopsAQuorumThatHasHadNoStoreForStoreWaitTimeout) {
  ClusterView view = make_healthy_view(3);
  get_member(view, 0).mutable_generation()->mutable_configuration()->set_participants(0b111);
  MemberWatchdog watchdog;
  TimePoint now;
  const auto stops_after_timeout = [&] {
    EXPECT_EQ(watchdog.find_stop_reason(now, view, {}), std::nullopt);
    return watchdog.find_stop_reason(now += store_wait_timeout, view, {}).has_value();
  };
  get_store(view, 0).clear_position();
  get_store(view, 1).clear_position();
  EXPECT_FALSE(stops_after_timeout());
  const auto status = std::exchange(view.statuses[2], std::nullopt);
  EXPECT_FALSE(stops_after_timeout());
  view.statuses[2] = status;
  get_store(view, 2).clear_position();
  EXPECT_TRUE(stops_after_timeout());
}

}  // namespace
}  // namespace cedarline::directory::recovery
