#include "harness/swarm/clock_sync.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

using runtime::read_boot_clock;

constexpr Address loopback_address{0x7f00'0001, 0};
constexpr std::uint64_t run_id = 7;

TEST(ClockSyncTest, ErrorIsAtMostHalfOfTheRoundTripBeforeAndAfterTheStart) {
  for (const Duration delay : {Duration(10min), Duration(-10min)}) {
    const TimePoint start_time = read_boot_clock() + delay;
    const ClockServer server(loopback_address, run_id, start_time);
    const StartTimeSample sample =
        query_start_time(server.get_address(), run_id, read_boot_clock() + 30s)
            .value_or(StartTimeSample{});
    EXPECT_LE(std::chrono::abs(sample.start_time - start_time), sample.round_trip / 2);
  }
}

TEST(ClockSyncTest, ServerOfAnotherRunDoesNotAnswer) {
  const ClockServer server(loopback_address, run_id, read_boot_clock());
  EXPECT_FALSE(query_start_time(server.get_address(), run_id + 1, read_boot_clock() + 300ms));
}

}  // namespace
}  // namespace cedarline::harness
