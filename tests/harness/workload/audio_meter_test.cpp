#include "harness/workload/audio_meter.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

/// Sends `frame_count` frames in the second that starts at -1 s, and returns whether it is
/// impaired.
bool is_second_impaired(int frame_count, Duration delay) {
  AudioMeter meter(-1500ms);
  for (int index = 0; index < frame_count; ++index) {
    const Duration send_time = -1s + index * 20ms;
    EXPECT_EQ(meter.poll_impaired_second(send_time + delay), std::nullopt);
    meter.add_frame(send_time + delay, encode_test_frame(send_time, 0));
  }
  return meter.poll_impaired_second(1s) == -1s;
}

TEST(AudioMeterTest, SecondIsImpairedByOverAFifthOfLostOrLateFrames) {
  EXPECT_FALSE(is_second_impaired(40, 1s));
  EXPECT_TRUE(is_second_impaired(39, 10ms));
  EXPECT_TRUE(is_second_impaired(50, 1001ms));
  EXPECT_TRUE(is_second_impaired(0, 0s));
}

TEST(AudioMeterTest, FramesThatWereNeverSentAreNotLost) {
  AudioMeter meter(0s);
  meter.add_frame(1s, encode_test_frame(980ms, 49));
  EXPECT_EQ(meter.poll_impaired_second(3s), 1s);
}

}  // namespace
}  // namespace cedarline::harness
