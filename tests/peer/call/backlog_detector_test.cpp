#include "peer/call/backlog_detector.hpp"

#include <gtest/gtest.h>

namespace cedarline::peer {
namespace {

struct BacklogDetectorTest : testing::Test {
  void receive_packet(std::uint32_t packet_number, Duration delay) {
    if (deadline <= now) {
      run_detector(deadline);
    }
    const AudioFrame frame{.sequence = packet_number};
    quality.add_packet(now, packet_number, delay, true);
    detector.add_packet(now, quality, std::span(&frame, 1));
    run_detector(now);
  }

  void run_detector(TimePoint time) {
    Schedule schedule{time};
    detector.update_measurement(schedule, sender);
    deadline = schedule.get_next_deadline();
    is_limited |= detector.get_backlog_kbps(time) % unlimited_backlog_kbps != 0;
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

  /// Each packet is `delay_step` later than the one before, but none overtakes another.
  void receive_stream(int packet_count, Duration delay_step) {
    for (int count = 0; count < packet_count; ++count) {
      const Duration delay = std::max(quality.get_last_delay() + delay_step, Duration{});
      now += audio_frame_interval + delay - quality.get_last_delay();
      receive_packet(++stream_packet_count, delay);
    }
  }

  BacklogDetector::Sender sender;
  std::uint32_t stream_packet_count = 0;
  bool is_limited = false;
  TimePoint now{1h};
  TimePoint deadline = no_deadline;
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

// Other traffic kept the buffer full during the trial of the low rate.
TEST_F(BacklogDetectorTest, ExpectedFailureLossOfMostPacketsRequiresALimitAfterAFailedTrial) {
  receive_stream(50, 0s);
  const auto receive_with_loss = [&](std::uint32_t lost_count) {
    for (const TimePoint end = now + 20s; now < end;) {
      now += (lost_count + 2) * audio_frame_interval;
      stream_packet_count += lost_count;
      receive_packet(++stream_packet_count, 1s);
      receive_packet(++stream_packet_count, 1s);
    }
    return detector.get_backlog_kbps(now) % unlimited_backlog_kbps != 0;
  };
  ASSERT_FALSE(receive_with_loss(1));
  EXPECT_TRUE(receive_with_loss(4));
}

TEST_F(BacklogDetectorTest, TwoTcpStallsInARowRequireNoLimit) {
  sender.uses_tcp = true;
  for (int phase = 0; phase < 26; ++phase) {
    receive_stream(100 + phase, -audio_frame_interval);
    // As traced in a simulation: the window after a stall has few frames, all of them late.
    receive_stream(40, 4ms);
    receive_stream(1, 450ms);
    receive_stream(5, -audio_frame_interval);
    receive_stream(1, 500ms);
  }
  EXPECT_FALSE(is_limited);
}

TEST_F(BacklogDetectorTest, TcpUplinkOfHalfTheRateRequiresALimitWithin2500Milliseconds) {
  sender.uses_tcp = true;
  receive_stream(100, 0s);
  receive_stream(62, audio_frame_interval);
  EXPECT_TRUE(is_limited);
}

}  // namespace
}  // namespace cedarline::peer
