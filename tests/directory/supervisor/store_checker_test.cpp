#include "directory/supervisor/store_checker.hpp"

#include "directory/recovery/test_views.hpp"
#include "directory/store/store_fixture.hpp"

namespace cedarline::directory {
namespace {

/// The own store is that of replica 0. Replica 2 never reports, so no digest has a majority.
class StoreCheckerTest : public RocksStoreTest {
 protected:
  static constexpr std::uint32_t other_index = 1;

  void set_caught_up(bool is_caught_up) {
    state.store_status.modify([&](auto& status) { status.set_is_caught_up(is_caught_up); });
    get_store(view, 0).set_is_caught_up(is_caught_up);
  }

  void apply_entry(const DigestEntry& entry) {
    const Bytes data = encode_digest_entry(entry);
    EXPECT_TRUE(checker.apply_digest_entry({++revision, std::string(as_string_view(data))}));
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

  /// Returns whether clients still wait after the timeout of the first comparison.
  bool is_pending_after_timeout() {
    set_caught_up(true);
    checker.poll_first_comparison(now, view);
    checker.poll_first_comparison(now += 1min, view);
    recovery::StoreStatus status;
    checker.describe_comparison(status);
    return status.is_comparison_pending();
  }

  // An empty address is never dialled.
  ReplicaState state{{.data_directory = directory.get_path(),
                      .runtime_directory = directory.get_path(),
                      .peer_addresses = std::vector<Address>(3)}};
  RocksStore store{path};
  StoreChecker checker{state, store};
  recovery::ClusterView view = recovery::make_healthy_view(3);
  std::uint64_t revision = 0;
  TimePoint now;
};

TEST_F(StoreCheckerTest, ReplayedMismatchEndsWhenItsStoreIsRemoved) {
  apply_report(store.get_digest() + 1);
  EXPECT_TRUE(is_pending_after_timeout());
  remove_other_store();
  EXPECT_FALSE(is_pending_after_timeout());
}

TEST_F(StoreCheckerTest, ReplayedMismatchEndsWhenItsReplicaAgrees) {
  apply_report(store.get_digest() + 1);
  apply_report(store.get_digest());
  EXPECT_FALSE(is_pending_after_timeout());
}

TEST_F(StoreCheckerTest, ReplayedMismatchOfAnAbsentReplicaLasts) {
  apply_report(store.get_digest() + 1);
  view.statuses[other_index].reset();
  EXPECT_TRUE(is_pending_after_timeout());
}

TEST_F(StoreCheckerTest, ReplayedMismatchOfAStoreThatFailedToOpenLasts) {
  apply_report(store.get_digest() + 1);
  remove_other_store();
  get_store(view, other_index).set_has_open_failed(true);
  EXPECT_TRUE(is_pending_after_timeout());
  get_store(view, other_index).set_has_open_failed(false);
  EXPECT_FALSE(is_pending_after_timeout());
}

TEST_F(StoreCheckerTest, MismatchAfterTheCatchUpOutlastsItsStore) {
  set_caught_up(true);
  apply_report(store.get_digest() + 1);
  remove_other_store();
  EXPECT_TRUE(is_pending_after_timeout());
}

TEST_F(StoreCheckerTest, ExpectedFailureCopyOfADisputedStoreDoesNotServe) {
  std::filesystem::create_directories(state.data_directory.get_store_path());
  mark_unconfirmed_copy(state.data_directory.get_store_path());
  StoreChecker copy_checker(state, store);
  // The source has applied a differing report of replica 2, whose store then failed to open.
  get_store(view, other_index).set_is_comparison_pending(true);
  get_store(view, other_index).set_differing_replicas(1U << 2U);
  get_store(view, 2).clear_position();
  get_store(view, 2).set_has_open_failed(true);
  set_caught_up(true);
  copy_checker.poll_first_comparison(now, view);
  copy_checker.poll_first_comparison(now + 1min, view);
  recovery::StoreStatus status;
  copy_checker.describe_comparison(status);
  ASSERT_TRUE(status.is_unconfirmed_copy());
  EXPECT_TRUE(status.is_comparison_pending());
}

}  // namespace
}  // namespace cedarline::directory
