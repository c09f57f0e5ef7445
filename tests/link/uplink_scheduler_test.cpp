#include "link/uplink_scheduler.hpp"

#include <map>

#include <gtest/gtest.h>

namespace cedarline::link {
namespace {

using enum TrafficClass;

struct UplinkSchedulerTest : testing::Test, Transport {
  /// One kilobit with the headers.
  static constexpr std::size_t datagram_size = 97;

  void send(const Endpoint& /*destination*/, ByteView datagram) override {
    ++sent_kbits[TrafficClass{datagram[0]}];
  }

  /// Offers 1,000 kbit/s in each class.
  void offer_load(std::initializer_list<TrafficClass> classes, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      scheduler.advance_time(now);
      for (const TrafficClass traffic_class : classes) {
        scheduler.send_in_class({}, Bytes(datagram_size, static_cast<std::uint8_t>(traffic_class)),
                                traffic_class);
      }
    }
  }

  TimePoint now;
  UplinkScheduler scheduler{*this, 1000};
  std::map<TrafficClass, int> sent_kbits;
};

TEST_F(UplinkSchedulerTest, QueuesNothingBelowTheRate) {
  scheduler.set_uplink_kbps(1100);
  offer_load({presence}, 1s);
  EXPECT_EQ(sent_kbits[presence], 1000);
  EXPECT_EQ(scheduler.poll_timeout(), no_deadline);
}

TEST_F(UplinkSchedulerTest, AudioPassesAndTheOtherClassesShareTheRestByWeight) {
  scheduler.set_uplink_kbps(2000);
  offer_load({call_setup, attachment, presence, relayed_audio}, 10s);
  EXPECT_EQ(sent_kbits[relayed_audio], 10'000);
  EXPECT_NEAR(sent_kbits[call_setup], 4300, 40);
  EXPECT_NEAR(sent_kbits[attachment], 4300, 40);
  EXPECT_NEAR(sent_kbits[presence], 1075, 30);
}

TEST_F(UplinkSchedulerTest, RelaySetupTakesOnlyFromCallSetup) {
  offer_load({call_setup, relay_setup, attachment, presence}, 10s);
  EXPECT_NEAR(sent_kbits[relay_setup], 4360, 60);
  EXPECT_NEAR(sent_kbits[attachment], 4360, 60);
  EXPECT_NEAR(sent_kbits[presence], 1090, 30);
}

TEST_F(UplinkSchedulerTest, SignallingKeepsItsShareWhenAudioExceedsTheUplink) {
  scheduler.set_uplink_kbps(200);
  offer_load({call_setup, relayed_audio}, 10s);
  EXPECT_NEAR(sent_kbits[call_setup], 392, 40);
}

TEST_F(UplinkSchedulerTest, SignalDoesNotWaitBehindABacklogOfPresence) {
  offer_load({presence, presence}, 1s);
  offer_load({call_setup}, 1ms);
  EXPECT_EQ(sent_kbits[call_setup], 1);
}

TEST_F(UplinkSchedulerTest, UnpacedFloodLeavesTheQueuedClassesTheirShare) {
  for (int index = 0; index < 10'000; ++index) {
    scheduler.send({}, Bytes(1000, static_cast<std::uint8_t>(relayed_audio)));
    offer_load({attachment}, 1ms);
  }
  EXPECT_GT(sent_kbits[attachment], 1800);
}

TEST_F(UplinkSchedulerTest, SendsEverythingAtOnceWithoutPacing) {
  scheduler.set_pacing(false);
  offer_load({call_setup, presence}, 1s);
  EXPECT_EQ(sent_kbits[call_setup] + sent_kbits[presence], 2000);
}

TEST_F(UplinkSchedulerTest, MeasuresTheRateOfEachKindOfTraffic) {
  scheduler.set_uplink_kbps(5000);
  offer_load({call_setup, attachment, presence, relayed_audio}, 15s);
  EXPECT_NEAR(scheduler.get_sent_rates().total_kbps, 4000, 120);
  EXPECT_NEAR(scheduler.get_sent_rates().signalling_kbps, 2000, 60);
  EXPECT_NEAR(scheduler.get_sent_rates().presence_kbps, 1000, 30);
}

TEST_F(UplinkSchedulerTest, BacklogIsBoundedByAge) {
  offer_load({call_setup, presence}, 10s);
  ASSERT_TRUE(scheduler.has_backlog(presence));
  offer_load({}, UplinkScheduler::queue_delay_max + 5ms);
  EXPECT_EQ(scheduler.poll_timeout(), no_deadline);
}

}  // namespace
}  // namespace cedarline::link
