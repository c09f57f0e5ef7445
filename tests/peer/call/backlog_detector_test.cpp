#include "peer/call/backlog_detector.hpp"

#include <gtest/gtest.h>

namespace cedarline::peer {
namespace {

struct BacklogDetectorTest : testing::Test {
  void receive_packet(std::uint32_t packet_number, Duration delay) {
    const AudioFrame frame{.sequence = packet_number};
    quality.add_packet(now, packet_number, delay, true);
    detector.add_packet(now, quality, std::span(&frame, 1));
    Schedule schedule{now};
    detector.update_measurement(schedule, {});
  }

  /// For 20 s, only the packets at `offsets` of each burst of ten arrive, in that order.
  void receive_bursts(std::initializer_list<std::uint32_t> offsets) {
    constexpr std::uint32_t burst_size = 10;
    for (std::uint32_t first_number = 1; first_number < 1000; first_number += burst_size) {
      now += burst_size * audio_frame_interval;
      for (const std::uint32_t offset : offsets) {
        receive_packet(first_number + offset, (burst_size - offset) * audio_frame_interval);
      }
    }
  }

  TimePoint now{1h};
  PathQuality quality;
  BacklogDetector detector;
};

TEST_F(BacklogDetectorTest, ReorderedBurstsAreNoOverflow) {
  receive_bursts({4, 0, 1, 2, 9, 3, 5, 8, 6, 7});
  EXPECT_EQ(detector.get_detection_time(), never);
}

TEST_F(BacklogDetectorTest, LossInReorderedBurstsIsAnOverflow) {
  receive_bursts({4, 0, 9, 5, 7});
  EXPECT_NE(detector.get_detection_time(), never);
}

}  // namespace
}  // namespace cedarline::peer
