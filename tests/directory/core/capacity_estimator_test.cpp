#include "directory/core/capacity_estimator.hpp"

#include <gtest/gtest.h>

namespace cedarline::directory {
namespace {

TEST(CapacityEstimatorTest, KeepsSaturatedServerBusyWithShortQueue) {
  constexpr Duration service_duration = 100us;
  constexpr double offered_rate = 100'000;
  CapacityEstimator estimator;
  Duration queue_delay{};
  Duration queue_delay_max{};
  double credit = 0;
  std::size_t admission_count = 0;
  for (TimePoint now; now < TimePoint(30s); now += 1ms) {
    const bool is_settled = now >= TimePoint(10s);
    estimator.add_queue_delay(now, queue_delay);
    credit += std::min(estimator.get_rate(), offered_rate) / 1000;
    for (auto count = static_cast<int>(credit); count > 0; --count) {
      --credit;
      estimator.add_work(1);
      queue_delay += service_duration;
      admission_count += is_settled ? 1 : 0;
    }
    queue_delay = std::max<Duration>(queue_delay - 1ms, 0ms);
    queue_delay_max = is_settled ? std::max(queue_delay_max, queue_delay) : 0ms;
  }
  EXPECT_GT(admission_count, 20s / service_duration * 9 / 10);
  EXPECT_LT(queue_delay_max, 100ms);
}

TEST(CapacityEstimatorTest, OverflowingSocketLowersNeitherTheBookingRateNorTheLaterRate) {
  constexpr double capacity = 20'000;
  CapacityEstimator estimator;
  TimePoint now;
  for (; now < TimePoint(5s); now += 1ms) {
    estimator.add_queue_delay(now, 300ms);
    estimator.add_work(capacity / 1000);
  }
  EXPECT_LT(estimator.get_rate(), capacity);
  EXPECT_GE(estimator.get_booking_rate(), capacity);
  EXPECT_LT(estimator.get_booking_rate(), 1.3 * capacity);
  estimator.add_queue_delay(now + 100ms, 0ms);
  EXPECT_GT(estimator.get_rate(), 0.8 * capacity);
}

TEST(CapacityEstimatorTest, RateRecoversWithinASecondOfAShortSlowdown) {
  constexpr double offered_rate = 30'000;
  CapacityEstimator estimator;
  TimePoint now;
  for (; now < TimePoint(400ms); now += 1ms) {
    estimator.add_queue_delay(now, now.time_since_epoch() / 2);
    estimator.add_work(offered_rate / 5 / 1000);
  }
  EXPECT_LT(estimator.get_rate(), offered_rate / 5);
  for (; now < TimePoint(1400ms); now += 1ms) {
    estimator.add_queue_delay(now, 2ms);
  }
  EXPECT_GT(estimator.get_rate(), offered_rate);
}

TEST(CapacityEstimatorTest, PauseUnderLightLoadDoesNotLowerTheRate) {
  CapacityEstimator estimator;
  const double initial_rate = estimator.get_rate();
  for (TimePoint now; now < TimePoint(2s); now += 10ms) {
    estimator.add_queue_delay(now, 1s);
    estimator.add_work(1);
  }
  EXPECT_EQ(estimator.get_rate(), initial_rate);
}

TEST(CapacityEstimatorTest, ConfirmedFloodFindsALowCapacityForAsLongAsItLasts) {
  constexpr double capacity = 400;
  CapacityEstimator estimator;
  TimePoint now;
  const auto run_for = [&](Duration duration, Duration queue_delay) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      estimator.add_queue_delay(now, queue_delay);
      estimator.add_work(capacity / 100);
    }
  };
  estimator.confirm_flood(now);
  run_for(2min, 300ms);
  EXPECT_TRUE(estimator.is_flooded(now));
  EXPECT_NEAR(estimator.get_booking_rate(), capacity, capacity / 10);

  run_for(1min, 0ms);
  const double recovered_rate = estimator.get_rate();
  run_for(2s, 1s);
  EXPECT_FALSE(estimator.is_flooded(now));
  EXPECT_EQ(estimator.get_rate(), recovered_rate);
}

TEST(CapacityEstimatorTest, OnlyAQueueThatDoesNotDrainMeansSaturation) {
  CapacityEstimator estimator;
  TimePoint now{1s};
  estimator.add_queue_delay(now, 0ms);
  for (const Duration queue_delay : {900ms, 600ms, 300ms}) {
    estimator.add_queue_delay(now += 100ms, queue_delay);
    EXPECT_FALSE(estimator.is_saturated(now));
  }
  estimator.add_queue_delay(now += 100ms, 300ms);
  EXPECT_TRUE(estimator.is_saturated(now));
  EXPECT_FALSE(estimator.is_saturated(now + 5s));
}

}  // namespace
}  // namespace cedarline::directory
