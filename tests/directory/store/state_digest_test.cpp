#include "directory/store/database.hpp"
#include "directory/store/digest_comparison.hpp"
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

TEST_F(StateDigestTest, StoreOfFormatVersion2GetsTheSameDigest) {
  const std::uint64_t expected_digest = write_entries();
  const std::string position = RocksStore(path).get_position().SerializeAsString();
  check_status(open_raw_database()->instance->Put({}, "", '\2' + position));
  for (const std::uint64_t expected_revision : {4, 5}) {
    RocksStore store(path);
    EXPECT_EQ(store.get_revision(), Revision{expected_revision});
    EXPECT_EQ(store.get_digest(), expected_digest);
    EXPECT_TRUE(store.verify_contents());
    store.commit_revision(Revision{expected_revision + 1});
  }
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

TEST(DigestComparisonTest, OnlyAMajorityWithOneDigestOutvotesAReplica) {
  using enum DigestVerdict;
  DigestComparison comparison;
  comparison.record_own_digest(10, 0xA);
  EXPECT_EQ(comparison.add_report({9, 0xB, 1}, 3), undecided) << "an unknown request";
  EXPECT_EQ(comparison.add_report({10, 0xB, 1}, 3), different);
  EXPECT_EQ(comparison.add_report({10, 0xB, 2}, 3), different);
  EXPECT_EQ(comparison.add_report({10, 0xB, 2}, 3), undecided) << "a duplicate";
  EXPECT_EQ(comparison.add_report({10, 0xC, 3}, 3), different);
  EXPECT_EQ(comparison.add_report({10, 0xB, 4}, 3), outvoted);
}

TEST(DigestComparisonTest, MajorityIsConfirmedOncePerRequest) {
  using enum DigestVerdict;
  DigestComparison comparison;
  comparison.record_own_digest(10, 0xA);
  EXPECT_EQ(comparison.add_report({10, 0xA, 0}, 2), undecided);
  EXPECT_EQ(comparison.add_report({10, 0xA, 1}, 2), confirmed);
  EXPECT_EQ(comparison.add_report({10, 0xA, 2}, 2), undecided);
}

TEST(DigestComparisonTest, MajorityOfCommittedCountConfirmsButDoesNotOutvote) {
  using enum DigestVerdict;
  DigestComparison comparison;
  comparison.record_own_digest(10, 0xA);
  EXPECT_EQ(comparison.add_report({10, 0xA, 0}, 3, 3), undecided);
  EXPECT_EQ(comparison.add_report({10, 0xA, 1}, 3, 3), confirmed);
  EXPECT_EQ(comparison.add_report({10, 0xA, 3}, 3, 3), undecided) << "once per request";
  comparison.record_own_digest(20, 0xA);
  EXPECT_EQ(comparison.add_report({20, 0xB, 0}, 3, 3), different);
  EXPECT_EQ(comparison.add_report({20, 0xB, 1}, 3, 3), different);
}

TEST(DigestComparisonTest, AddedReplicaCountsOnlyTowardTheLargerMajority) {
  using enum DigestVerdict;
  DigestComparison comparison;
  comparison.record_own_digest(10, 0xA);
  EXPECT_EQ(comparison.add_report({10, 0xA, 0}, 3, 3), undecided);
  EXPECT_EQ(comparison.add_report({10, 0xA, 3}, 3, 3), undecided);
  EXPECT_EQ(comparison.add_report({10, 0xA, 4}, 3, 3), confirmed);
}

TEST(DigestComparisonTest, SingleStoreDoesNotConfirmItselfDuringAnAddition) {
  using enum DigestVerdict;
  DigestComparison comparison;
  comparison.record_own_digest(10, 0xA);
  EXPECT_EQ(comparison.add_report({10, 0xA, 0}, 2, 1), undecided);
  EXPECT_EQ(comparison.add_report({10, 0xB, 1}, 2, 1), different);
}

TEST(DigestComparisonTest, DecodesOnlyItsOwnEntries) {
  Bytes bytes = encode_digest_entry({10, 0xA, 2});
  EXPECT_EQ(decode_digest_entry(bytes).value_or(DigestEntry()).digest, 0xA);
  EXPECT_FALSE(decode_digest_entry(ByteView(bytes).first(4))) << "a loss marker";
  bytes[0] = 1;
  EXPECT_FALSE(decode_digest_entry(bytes));
}

}  // namespace
}  // namespace cedarline::directory
