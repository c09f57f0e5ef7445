#include "crypto/replay_window.hpp"

#include <set>

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace cedarline::crypto {
namespace {

TEST(ReplayWindowTest, MatchesASetOfAcceptedNumbers) {
  SeededRandom random(1);
  ReplayWindow window;
  std::set<std::uint64_t> accepted{0};
  for (std::uint64_t step = 0; step < 20'000; ++step) {
    const std::uint64_t packet_number = step + random.draw_below(100);
    const bool is_expected =
        packet_number + 64 > *accepted.rbegin() && accepted.insert(packet_number).second;
    ASSERT_EQ(window.try_accept(packet_number), is_expected) << "packet_number " << packet_number;
  }
}

}  // namespace
}  // namespace cedarline::crypto
