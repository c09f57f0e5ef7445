#include "supernode/index/fair_scheduler.hpp"

#include <gtest/gtest.h>

namespace cedarline::presence {
namespace {

using Sizes = std::array<std::uint32_t, 3>;

/// Returns the bytes that each source sends in 1,300 datagrams. A datagram size of 0 means idle.
Sizes send_datagrams(FairScheduler<3>& scheduler, const Sizes& datagram_sizes) {
  Sizes sent_sizes{};
  for (int count = 0; count < 1300; ++count) {
    scheduler.serve_next([&](std::size_t index) {
      sent_sizes[index] += datagram_sizes[index];
      return datagram_sizes[index] > 0 ? std::optional(datagram_sizes[index]) : std::nullopt;
    });
  }
  return sent_sizes;
}

TEST(FairSchedulerTest, SmallAndLargeDatagramsGetEqualBytes) {
  FairScheduler<3> scheduler;
  EXPECT_EQ(send_datagrams(scheduler, {100, 0, 1200}), (Sizes{120'000, 0, 120'000}));
}

TEST(FairSchedulerTest, IdleSourceAccumulatesNoCredit) {
  FairScheduler<3> scheduler;
  send_datagrams(scheduler, {100, 0, 0});
  const Sizes sent_sizes = send_datagrams(scheduler, {100, 100, 0});
  EXPECT_NEAR(sent_sizes[0], sent_sizes[1], 200);
}

}  // namespace
}  // namespace cedarline::presence
