#include "harness/simulator/log_model.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

struct LogModelTest : testing::Test {
  void run_for(Duration duration) {
    now += duration;
    while (log.poll_timeout() <= now) {
      log.handle_timeout(log.poll_timeout());
    }
  }

  bool has_first_entry(std::size_t member_index) const {
    return log.find_next_entry(member_index, directory::Revision{}) != nullptr;
  }

  TimePoint now;
  LogModel log{3, 1, 0};
  std::size_t leader = log.get_leader_index();
  std::size_t follower = (leader + 1) % 3;
};

TEST_F(LogModelTest, CommitsAfterAnElectionAndCatchesUpTheOldLeader) {
  log.set_connected(now, leader, false);
  run_for(1s);
  EXPECT_NE(log.get_leader_index(), leader);
  log.propose_entry(now, follower, {1});
  run_for(10ms);
  EXPECT_TRUE(has_first_entry(follower));
  EXPECT_FALSE(has_first_entry(leader));
  log.set_connected(now, leader, true);
  run_for(10ms);
  EXPECT_TRUE(has_first_entry(leader));
}

TEST_F(LogModelTest, TrimmingKeepsTheRevisionsOfLaterEntries) {
  for (std::uint8_t index = 0; index < 3; ++index) {
    log.trim_entries(directory::Revision{index});
    log.propose_entry(now, leader, {index});
    run_for(10ms);
    const Bytes* entry = log.find_next_entry(follower, directory::Revision{index});
    ASSERT_NE(entry, nullptr);
    EXPECT_EQ(*entry, Bytes{index});
  }
}

TEST_F(LogModelTest, CommitsNothingWithoutAQuorum) {
  log.set_connected(now, follower, false);
  log.set_connected(now, (leader + 2) % 3, false);
  log.propose_entry(now, leader, {1});
  run_for(10s);
  EXPECT_FALSE(has_first_entry(leader));
}

TEST_F(LogModelTest, FollowersProposalTakesTwoRoundTrips) {
  log = LogModel(3, 1, 0, [](std::size_t first_index, std::size_t second_index) {
    return first_index == second_index ? 0ms : 100ms;
  });
  log.propose_entry(now, follower, {1});
  run_for(150ms);
  EXPECT_FALSE(has_first_entry(leader));
  run_for(50ms);
  EXPECT_TRUE(has_first_entry(leader));
  EXPECT_FALSE(has_first_entry(follower));
  run_for(5ms);
  EXPECT_TRUE(has_first_entry(follower));
}

}  // namespace
}  // namespace cedarline::harness
