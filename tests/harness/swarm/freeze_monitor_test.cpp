#include "harness/swarm/freeze_monitor.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

constexpr TimePoint origin{100s};

TEST(FreezeDetector, ReportsAFreezeOnceAndOnlyFromTheMissedWakeUp) {
  FreezeDetector detector(origin);
  const auto freeze = detector.add_wake_up(origin + 3s);
  ASSERT_TRUE(freeze);
  EXPECT_EQ(freeze->start, origin + freeze_poll_interval);
  EXPECT_EQ(freeze->end, origin + 3s);
  EXPECT_FALSE(detector.add_wake_up(origin + 3001ms));
}

TEST(FreezeDetector, CoreThatStopsAloneAfterReadingTheClockProvesNothing) {
  FreezeDetector detector(origin);
  for (TimePoint now = origin; now < origin + 3s; now += freeze_poll_interval) {
    ASSERT_FALSE(detector.add_wake_up(now));
  }
  EXPECT_FALSE(detector.add_wake_up(origin));
  EXPECT_FALSE(detector.add_wake_up(origin + 3s));
}

}  // namespace
}  // namespace cedarline::harness
