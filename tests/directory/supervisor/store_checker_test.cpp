#include "directory/supervisor/store_checker.hpp"

#include "directory/recovery/test_views.hpp"
#include "directory/store/store_fixture.hpp"

namespace cedarline::directory {
namespace {

/// The own store is that of replica 0.
class StoreCheckerTest : public RocksStoreTest {
 protected:
  static constexpr std::uint32_t other_index = 1;

  StoreCheckerTest() { open_store(path); }

  void open_store(const std::filesystem::path& store_path) {
    set_caught_up(false);
    checker.reset();
    store.emplace(store_path);
    checker.emplace(state, *store);
    revision = store->get_position().revision();
  }

  void set_caught_up(bool is_caught_up) {
    state.store_status.modify([&](auto& status) { status.set_is_caught_up(is_caught_up); });
    get_store(view, 0).set_is_caught_up(is_caught_up);
  }

  void apply_entry(const DigestEntry& entry) {
    const Bytes data = encode_digest_entry(entry);
    EXPECT_TRUE(checker->apply_digest_entry({++revision, std::string(as_string_view(data))}));
  }

  /// Applies a request, and the report of `other_index` on it.
  void apply_report(std::uint64_t digest) {
    apply_entry({});
    apply_entry({revision, digest, other_index});
  }

  void remove_other_store() {
    get_store(view, other_index).clear_position();
    get_store(view, other_index).set_is_inspected(true);
  }

  /// Returns whether clients wait once the store has caught up.
  bool is_comparison_pending() {
    set_caught_up(true);
    checker->poll_comparison(now += 1min, view);
    recovery::StoreStatus status;
    checker->describe_comparison(status);
    return status.is_comparison_pending();
  }

  // An empty address is never dialled.
  ReplicaState state{{.data_directory = directory.get_path(),
                      .runtime_directory = directory.get_path(),
                      .peer_addresses = std::vector<Address>(3)}};
  std::optional<RocksStore> store;
  std::optional<StoreChecker> checker;
  recovery::ClusterView view = recovery::make_healthy_view(3);
  std::uint64_t revision = 0;
  TimePoint now;
};

TEST_F(StoreCheckerTest, ReplayedMismatchEndsWhenItsStoreIsRemoved) {
  apply_report(store->get_digest() + 1);
  EXPECT_TRUE(is_comparison_pending());
  remove_other_store();
  EXPECT_FALSE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, ReplayedMismatchEndsWhenItsReplicaAgrees) {
  apply_report(store->get_digest() + 1);
  apply_report(store->get_digest());
  EXPECT_FALSE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, ReplayedMismatchOfAnAbsentReplicaLasts) {
  apply_report(store->get_digest() + 1);
  view.statuses[other_index].reset();
  EXPECT_TRUE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, ReplayedMismatchOfAStoreThatFailedToOpenLasts) {
  apply_report(store->get_digest() + 1);
  remove_other_store();
  get_store(view, other_index).set_has_open_failed(true);
  EXPECT_TRUE(is_comparison_pending());
  get_store(view, other_index).set_has_open_failed(false);
  EXPECT_FALSE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, MismatchAfterTheCatchUpOutlastsItsStore) {
  set_caught_up(true);
  apply_report(store->get_digest() + 1);
  remove_other_store();
  EXPECT_TRUE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, CopyOfADisputedStoreDoesNotServe) {
  apply_report(store->get_digest() + 1);
  store->write_checkpoint(directory.get_path() / "copy");
  RocksStore(directory.get_path() / "copy").mark_as_copy();
  open_store(directory.get_path() / "copy");
  remove_other_store();
  get_store(view, other_index).set_has_open_failed(true);
  EXPECT_TRUE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, CertifiedStoreStopsServingWhenAnotherDiffers) {
  apply_report(store->get_digest());
  apply_entry({revision - 1, store->get_digest(), 0});
  EXPECT_FALSE(is_comparison_pending());
  apply_report(store->get_digest() + 1);
  EXPECT_TRUE(is_comparison_pending());
  apply_entry({revision - 1, store->get_digest(), 0});
  apply_entry({revision - 2, store->get_digest(), 2});
  EXPECT_FALSE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, OpenedStoreAwaitsAComparisonOnlyIfAMajorityCanVote) {
  get_store(view, other_index).set_is_caught_up(true);
  EXPECT_TRUE(is_comparison_pending());
  get_store(view, other_index).set_is_unconfirmed_copy(true);
  EXPECT_FALSE(is_comparison_pending());
}

TEST_F(StoreCheckerTest, NoRestartEvadesACertificate) {
  const std::uint64_t other_digest = store->get_digest() + 1;
  apply_report(other_digest);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    open_store(path);
    EXPECT_EQ(revision, 2);
    EXPECT_THROW(apply_entry({1, other_digest, 2}), UncertifiedStoreError);
  }
}

TEST_F(StoreCheckerTest, LossMarkerEndsADisputeWithAnExcludedReplica) {
  apply_report(store->get_digest() + 1);
  view.statuses[other_index].reset();
  EXPECT_FALSE(checker->apply_digest_entry({++revision, std::string(6, '\1')}));
  store->commit_revision(Revision{revision});
  open_store(path);
  EXPECT_FALSE(is_comparison_pending());
}

}  // namespace
}  // namespace cedarline::directory
