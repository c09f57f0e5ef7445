#include "directory/store/certificate_rules.hpp"

#include <gtest/gtest.h>

namespace cedarline::directory {
namespace {

using enum DigestVerdict;

/// The own digest is 0xA.
class CertificateRulesTest : public testing::Test {
 protected:
  DigestVerdict add_vote(std::uint64_t revision, std::uint64_t digest, std::uint64_t index) {
    return add_report(certification, {revision, digest, index});
  }

  DigestVerdict add_abstention(std::uint64_t revision, std::uint64_t digest, std::uint64_t index) {
    return add_report(certification, {revision, digest, index, 0, true});
  }

  Certification certification;
};

TEST_F(CertificateRulesTest, OnlyAMajorityWithOneDigestOutvotesAReplica) {
  open_round(certification, 10, 0xA, 5);
  EXPECT_EQ(add_vote(9, 0xB, 1), undecided) << "an unknown request";
  EXPECT_EQ(add_vote(10, 0xB, 1), different);
  EXPECT_EQ(add_vote(10, 0xB, 2), different);
  EXPECT_EQ(add_vote(10, 0xB, 2), undecided) << "a duplicate";
  EXPECT_EQ(add_vote(10, 0xB, 32), undecided) << "no replica index";
  EXPECT_EQ(add_vote(10, 0xC, 3), different);
  EXPECT_EQ(add_vote(10, 0xB, 4), outvoted);
}

TEST_F(CertificateRulesTest, RequestIsCertifiedOnceAndALaterReportDisputesNothing) {
  open_round(certification, 10, 0xA, 3);
  EXPECT_EQ(add_vote(10, 0xA, 0), undecided);
  EXPECT_EQ(add_vote(10, 0xA, 1), certified);
  EXPECT_EQ(add_vote(10, 0xA, 2), undecided);
  EXPECT_EQ(add_vote(10, 0xB, 2), different);
  EXPECT_EQ(certification.certified_revision(), 10);
  EXPECT_EQ(certification.differing_replicas(), 0);
}

TEST_F(CertificateRulesTest, ReplicaThatIsBeingAddedDecidesNothing) {
  open_round(certification, 10, 0xA, 3);
  EXPECT_EQ(add_vote(10, 0xB, 3), different);
  EXPECT_EQ(add_vote(10, 0xB, 4), different);
  EXPECT_EQ(add_vote(10, 0xB, 2), different);
  EXPECT_EQ(add_vote(10, 0xA, 0), undecided);
  EXPECT_EQ(add_vote(10, 0xA, 1), certified);
}

TEST_F(CertificateRulesTest, CopyCountsOnlyIfEveryReplicaAgrees) {
  open_round(certification, 10, 0xA, 3);
  EXPECT_EQ(add_vote(10, 0xB, 1), different);
  EXPECT_EQ(add_abstention(10, 0xB, 2), different);
  open_round(certification, 20, 0xA, 3);
  EXPECT_EQ(add_vote(20, 0xA, 0), undecided);
  EXPECT_EQ(add_abstention(20, 0xA, 1), undecided);
  EXPECT_EQ(add_abstention(20, 0xA, 2), certified);
}

TEST_F(CertificateRulesTest, CopyVotesOnceACertificateCoversItsRevision) {
  certification.set_copied_revision(11);
  for (const std::uint64_t revision : {10, 20}) {
    EXPECT_FALSE(may_vote(certification, 11));
    EXPECT_TRUE(may_vote(certification, 12));
    open_round(certification, revision, 0xA, 3);
    add_vote(revision, 0xA, 1);
    EXPECT_EQ(add_vote(revision, 0xA, 2), certified);
  }
  EXPECT_TRUE(may_vote(certification, 0));
}

TEST_F(CertificateRulesTest, CertificateOfAnEarlierRequestEndsNoLaterDispute) {
  open_round(certification, 10, 0xA, 3);
  open_round(certification, 20, 0xA, 3);
  add_vote(10, 0xA, 1);
  add_vote(20, 0xB, 1);
  EXPECT_EQ(add_vote(10, 0xA, 0), certified);
  EXPECT_EQ(certification.differing_replicas(), 0b010);
}

TEST_F(CertificateRulesTest, OpenRoundsAreLimited) {
  for (int revision = 1; revision <= 2 * open_round_count_max; ++revision) {
    open_round(certification, revision, 0xA, 3);
  }
  EXPECT_EQ(certification.rounds_size(), open_round_count_max);
}

TEST(DigestEntryTest, DecodesOnlyItsOwnEntries) {
  Bytes bytes = encode_digest_entry({10, 0xA, 2, 0, true});
  EXPECT_TRUE(decode_digest_entry(bytes).value_or(DigestEntry()).is_abstention);
  const auto old_entry = decode_digest_entry(ByteView(bytes).first(25)).value_or(DigestEntry());
  EXPECT_EQ(old_entry.digest, 0xA) << "an entry of version 0.2";
  EXPECT_FALSE(old_entry.is_abstention);
  EXPECT_FALSE(decode_digest_entry(ByteView(bytes).first(4))) << "a loss marker";
  bytes[0] = 1;
  EXPECT_FALSE(decode_digest_entry(bytes));
}

}  // namespace
}  // namespace cedarline::directory
