#include <map>

#include <gtest/gtest.h>

#include "directory/core/proposer.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

/// The parameter is the log's commit latency.
class SlowLogTest : public testing::TestWithParam<Duration>, private ReplicatedLog {
 protected:
  /// Returns the number of requests that were answered.
  std::size_t advance_time(Duration duration) {
    now += duration;
    proposer.handle_timeout(now, false);
    std::size_t answer_count = 0;
    while (!entries_.empty() && entries_.begin()->first <= now) {
      const Bytes entry = entries_.extract(entries_.begin()).mapped();
      const auto headers = state.apply_entry(now, Revision{++entry_count}, entry);
      for (const PendingRequests& requests : proposer.complete_entry(now, headers)) {
        answer_count += requests.session_requests.size();
      }
    }
    return answer_count;
  }

  TimePoint now{1min};
  std::uint64_t entry_count = 0;
  bool has_leader = true;
  const Policy policy{};
  const DirectoryConfig config{.policy = policy};
  test::MemoryKeyValueStore store;
  ReplicatedState state{now, store, 0, 1};
  Proposer proposer{now, config, 1, state, *this};

 private:
  void append_entry(Bytes entry) override {
    if (has_leader) {
      entries_.emplace(now + GetParam(), std::move(entry));
    }
  }

  std::multimap<TimePoint, Bytes> entries_;
};

TEST_P(SlowLogTest, AnswersEveryRequestWithFewEntries) {
  constexpr std::size_t request_count = 2000;
  std::size_t answer_count = 0;
  for (std::size_t step = 0; step < request_count + 300; ++step) {
    if (step < request_count) {
      proposer.add_request(now, {}, 0, PendingSessionRequest());
    }
    answer_count += advance_time(10ms);
  }
  EXPECT_EQ(answer_count, request_count);
  EXPECT_LT(entry_count, request_count / 3);
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowLogTest, testing::Values(300ms, 1s, 2500ms));

class DistantLogTest : public SlowLogTest {
 protected:
  /// Adds a request every 5 ms. Returns the highest queue delay.
  Duration run_load(Duration duration) {
    Duration queue_delay_max{};
    for (const TimePoint end_time = now + duration; now < end_time;) {
      proposer.add_request(now, {}, 0, PendingSessionRequest());
      unanswered_count = unanswered_count + 1 - advance_time(request_interval);
      queue_delay_max = std::max(queue_delay_max, proposer.get_queue_delay(now));
    }
    return queue_delay_max;
  }

  static constexpr Duration request_interval = 5ms;
  std::size_t unanswered_count = 0;
};

TEST_P(DistantLogTest, IsNeitherQueuedNorRepeated) {
  run_load(2s);
  const std::uint64_t repeat_count = proposer.get_statistics().repeated_entry_count;
  EXPECT_EQ(run_load(30s), 0s);
  EXPECT_EQ(proposer.get_statistics().repeated_entry_count, repeat_count);
}

TEST_P(DistantLogTest, RepeatsAllLostBatchesTogetherAfterAnElection) {
  run_load(2s);
  has_leader = false;
  run_load(800ms);
  has_leader = true;
  run_load(2 * GetParam() + 200ms);
  EXPECT_LE(unanswered_count, (GetParam() + 200ms) / request_interval);
}

INSTANTIATE_TEST_SUITE_P(Latencies, DistantLogTest, testing::Values(100ms, 200ms, 310ms, 1200ms));

}  // namespace
}  // namespace cedarline::directory
