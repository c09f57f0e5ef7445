#include "directory/store/database.hpp"
#include "directory/store/store_fixture.hpp"

namespace cedarline::directory {
namespace {

class StateDigestTest : public RocksStoreTest {
 protected:
  /// Returns the digest after writes of each kind.
  std::uint64_t write_entries() const {
    RocksStore store(path);
    fill_queue(store);
    store.erase_value(make_bytes("q1"));
    store.erase_value(make_bytes("a"));
    store.put_value(make_bytes("ab"), make_bytes("3"));
    commit_value(store, "ab", "4");
    return store.get_digest();
  }

  /// Its writes have valid checksums, and bypass the digest.
  std::unique_ptr<Database> open_raw_database() const {
    return open_database(path, make_database_options(1 << 20, 1));
  }
};

TEST_F(StateDigestTest, HashIsStable) {
  EXPECT_EQ(hash_stored_pair("key", "value"), 2901533196593915784U);
}

TEST_F(StateDigestTest, DependsOnlyOnTheReplicatedContents) {
  RocksStore store(path);
  const std::uint64_t initial_digest = store.get_digest();
  commit_value(store, "a", "2");
  commit_value(store, "ab", "1");
  EXPECT_NE(store.get_digest(), initial_digest) << "two values are swapped";
  commit_value(store, "a", "1");
  commit_value(store, "ab", "2");
  commit_value(store, "pool", "local state");
  EXPECT_EQ(store.get_digest(), initial_digest);
  commit_value(store, "q1", "1");
  EXPECT_NE(store.get_digest(), initial_digest);
  store.erase_value(make_bytes("q1"));
  store.commit_revision(store.get_revision());
  EXPECT_EQ(store.get_digest(), initial_digest);
}

TEST_F(StateDigestTest, DetectsAMissingKey) {
  write_entries();
  EXPECT_TRUE(RocksStore(path).verify_contents());
  check_status(open_raw_database()->instance->Delete({}, "ab"));
  EXPECT_THROW(RocksStore(path).verify_checksums(), CorruptStoreError);
}

TEST_F(StateDigestTest, DetectsAMissingQueueEntryWhenTheQueueIsLoaded) {
  write_entries();
  {
    const auto database = open_raw_database();
    check_status(database->instance->Delete({}, database->queue.get(), "q3"));
  }
  RocksStore store(path);
  EXPECT_THROW(format_entries(store, "q"), CorruptStoreError);
}

TEST_F(StateDigestTest, ChangeWithoutALogEntryKeepsTheStoreFromOpening) {
  {
    RocksStore store(path);
    store.erase_value(make_bytes("a"));
    store.commit_revision(store.get_revision());
    commit_value(store, "ab", "a later entry does not hide it");
  }
  EXPECT_THROW(RocksStore{path}, UncertifiedStoreError);
}

TEST_F(StateDigestTest, AcceptedChangeWithoutALogEntryOpens) {
  {
    RocksStore store(path);
    store.erase_value(make_bytes("a"));
    store.accept_unlogged_changes();
  }
  EXPECT_EQ(RocksStore(path).get_value(make_bytes("a")), std::nullopt);
}

}  // namespace
}  // namespace cedarline::directory
