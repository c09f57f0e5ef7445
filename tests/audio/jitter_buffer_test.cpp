#include "audio/jitter_buffer.hpp"

#include <functional>

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace cedarline::audio {
namespace {

constexpr int lost = -1;

/// Sends frame N in interval N, with the network delay that `get_delay` returns for it. Returns
/// the total delay of each frame that was played. All times are in frame intervals.
std::map<int, int> simulate_playout(int frame_count, const std::function<int(int)>& get_delay) {
  std::multimap<int, int> arrivals;
  for (int sequence = 0; sequence < frame_count; ++sequence) {
    if (const int delay = get_delay(sequence); delay != lost) {
      arrivals.emplace(sequence + delay, sequence);
    }
  }
  JitterBuffer buffer;
  std::map<int, int> delays;
  for (int interval = 0; interval < frame_count + 100; ++interval) {
    for (auto [arrival, end] = arrivals.equal_range(interval); arrival != end; ++arrival) {
      buffer.insert_frame(arrival->second, to_bytes(as_byte_view(std::to_string(arrival->second))));
    }
    if (const Bytes frame = buffer.pop_frame(); !frame.empty()) {
      const int sequence = std::stoi(std::string(as_string_view(frame)));
      EXPECT_TRUE(delays.empty() || sequence > delays.rbegin()->first);
      delays[sequence] = interval - sequence;
    }
  }
  return delays;
}

TEST(JitterBuffer, PlaysReorderedFramesInOrder) {
  const auto delays = simulate_playout(200, [](int sequence) { return sequence % 3 == 1 ? 2 : 0; });
  ASSERT_EQ(delays.size(), 200);
  EXPECT_EQ(delays.at(199), JitterBuffer::target_depth_min);
}

TEST(JitterBuffer, OutageAddsNoDelay) {
  const auto delays =
      simulate_playout(200, [](int sequence) { return sequence / 15 == 4 ? lost : 0; });
  EXPECT_EQ(delays.size(), 185);
  EXPECT_EQ(delays.at(75), delays.at(59));
}

TEST(JitterBuffer, FollowsASlowerPathWithoutLoss) {
  EXPECT_EQ(simulate_playout(200, [](int sequence) { return sequence < 100 ? 0 : 15; }).size(),
            200);
}

TEST(JitterBuffer, RemovesTheDelayOfAStall) {
  const auto delays =
      simulate_playout(400, [](int sequence) { return sequence / 100 == 1 ? 200 - sequence : 0; });
  EXPECT_EQ(delays.at(320), JitterBuffer::target_depth_min);
}

TEST(JitterBuffer, GrowsToCoverRecurringDelaySpikes) {
  for (const int spike : {5, 9, 15}) {
    for (const int period : {40, 150, 500}) {
      const auto delays = simulate_playout(9000, [&](int sequence) {
        return sequence < 6000 ? std::max(spike - (sequence + 20) % period, 0) : 0;
      });
      EXPECT_EQ(std::distance(delays.begin(), delays.lower_bound(6000)), 6000)
          << spike << ' ' << period;
      EXPECT_LE(delays.at(5999), spike + JitterBuffer::target_depth_min);
      EXPECT_LE(delays.rbegin()->second, JitterBuffer::target_depth_min + 1);
    }
  }
}

TEST(JitterBuffer, PlaysEveryFrameOfLongPackets) {
  const auto delays =
      simulate_playout(3000, [](int sequence) { return sequence < 120 ? 0 : 5 - sequence % 6; });
  EXPECT_EQ(delays.size(), 3000);
  EXPECT_LE(delays.at(2999), 5 + JitterBuffer::target_depth_min);
}

TEST(JitterBuffer, AdaptsToJitterAndBack) {
  SeededRandom random(1);
  const auto delays = simulate_playout(9000, [&](int sequence) {
    return sequence < 3000 ? static_cast<int>(random.draw_below(8)) : 0;
  });
  EXPECT_GE(delays.size(), 9000 - 30);
  EXPECT_EQ(delays.at(8999), JitterBuffer::target_depth_min);
}

}  // namespace
}  // namespace cedarline::audio
