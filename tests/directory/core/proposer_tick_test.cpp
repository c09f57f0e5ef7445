#include <gtest/gtest.h>

#include "directory/core/proposer.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

struct RecordingLog final : ReplicatedLog {
  void append_entry(Bytes entry) override { entries.push_back(std::move(entry)); }

  std::vector<Bytes> entries;
};

struct Replica {
  Replica(TimePoint now, std::uint32_t index, ReplicatedLog& log)
      : state(now, store, index, 3),
        proposer(now, {.policy = policy, .replica_index = index}, index, state, log) {}

  const Policy policy{};
  test::MemoryKeyValueStore store;
  ReplicatedState state;
  Proposer proposer;
};

TEST(ProposerTickTest, ReplicaWhoseLogClockLeadsHasTheSameTicks) {
  constexpr Duration log_latency = 6ms;
  TimePoint now{1min};
  RecordingLog log;
  std::array replicas{Replica(now - 1s, 0, log), Replica(now, 1, log)};
  Duration tick_difference{};
  for (int tick_index = 0; tick_index < 500; ++tick_index) {
    for (Replica& replica : replicas) {
      replica.proposer.add_request(now, {}, 0, PendingSessionRequest());
    }
    const auto [first_tick, last_tick] =
        std::minmax({replicas[0].proposer.poll_timeout(), replicas[1].proposer.poll_timeout()});
    tick_difference = last_tick - first_tick;
    for (Replica& replica : replicas) {
      replica.proposer.handle_timeout(last_tick, false);
    }
    now = last_tick + log_latency;
    for (const Bytes& entry : std::exchange(log.entries, {})) {
      for (Replica& replica : replicas) {
        replica.proposer.complete_entry(now, replica.state.apply_entry(now, Revision{}, entry));
      }
    }
  }
  EXPECT_EQ(replicas[0].state.get_log_time(now) - replicas[1].state.get_log_time(now), log_latency);
  EXPECT_LT(tick_difference, 100us);
}

}  // namespace
}  // namespace cedarline::directory
