#include "directory/recovery/log_comparison.hpp"

#include <gtest/gtest.h>

namespace cedarline::directory::recovery {
namespace {

using enum LogVerdict;

/// `terms` has the entries of term 1, 2 and so on. Each character is an entry.
LogSummary make_log(std::initializer_list<std::string_view> terms) {
  LogSummary log;
  log.set_has_confirmed_revisions(true);
  for (const std::string_view entries : terms) {
    log.mutable_checksums()->Add(entries.begin(), entries.end());
    log.set_last_revision(log.checksums_size() + 1);
    LogSummary::TermEnd& term_end = *log.add_term_ends();
    term_end.set_term(log.term_ends_size());
    term_end.set_index(log.last_revision());
    term_end.set_revision(log.last_revision());
  }
  return log;
}

/// Its last term has one more Raft entry than it has records.
LogSummary make_log_with_lost_record(std::initializer_list<std::string_view> terms) {
  LogSummary log = make_log(terms);
  log.mutable_term_ends()->rbegin()->set_index(log.last_revision() + 1);
  log.set_has_confirmed_revisions(false);
  return log;
}

TEST(LogComparisonTest, AcceptsALongerOrTrimmedLog) {
  LogSummary source = make_log({"", "abcd"});
  EXPECT_EQ(compare_logs({}, make_log({"", "abc"}), {}, source), contained);
  source.mutable_checksums()->erase(source.checksums().begin());
  EXPECT_EQ(compare_logs({}, make_log({"", "abc"}), {}, source), contained);
  EXPECT_EQ(compare_logs({}, {}, {}, source), contained);
}

TEST(LogComparisonTest, OnlyUncommittedEntriesMayBeOverwritten) {
  LogSummary own = make_log({"", "abc"});
  EXPECT_EQ(compare_logs({}, own, {}, make_log({"", "ab", "x"})), contained);
  own.set_committed_revision(own.last_revision());
  EXPECT_EQ(compare_logs({}, own, {}, make_log({"", "ab", "x"})), source_damaged);
}

TEST(LogComparisonTest, BlamesTheLogWithUnconfirmedRevisions) {
  const LogSummary intact = make_log({"", "abc"});
  const LogSummary damaged = make_log_with_lost_record({"", "ac"});
  EXPECT_EQ(compare_logs({}, intact, {}, damaged), source_damaged);
  EXPECT_EQ(compare_logs({}, damaged, {}, intact), own_damaged);
}

TEST(LogComparisonTest, ComparesASeedWithTheGenerationThatItContinues) {
  Generation parent;
  parent.set_number(1);
  Generation child;
  child.set_id(2);
  child.mutable_seed_position()->set_generation_number(1);
  child.mutable_seed_position()->set_term(2);
  child.mutable_seed_position()->set_index(4);
  const LogSummary own = make_log({"", "abc"});
  EXPECT_EQ(compare_logs(parent, own, child, make_log({"abc"})), contained);
  EXPECT_EQ(compare_logs(parent, own, child, make_log({"ab"})), source_damaged);
  // An operator's `recover` abandoned the last entry.
  child.mutable_seed_position()->set_index(3);
  EXPECT_EQ(compare_logs(parent, own, child, make_log({"ab", "xy"})), contained);
}

TEST(LogComparisonTest, RestoredSeedMayOnlyAppend) {
  EXPECT_TRUE(contains_log(make_log({"abc"}), make_log({"ab"})));
  EXPECT_FALSE(contains_log(make_log({"ab"}), make_log({"abc"})));
  LogSummary trimmed = make_log({"abc"});
  trimmed.mutable_checksums()->erase(trimmed.checksums().begin());
  EXPECT_FALSE(contains_log(trimmed, make_log({"abc"})));
}

}  // namespace
}  // namespace cedarline::directory::recovery
