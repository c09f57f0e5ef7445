// What a device of a large network sends while its supernode finds the directory silent.
#include <gtest/gtest.h>

#include "protocol/attachment/protocol.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

using enum overlay::NoticeRoute::State;

class OutageLimiterTest : public testing::Test, public DirectoryWorld {
 protected:
  static constexpr std::uint32_t client_count = 300'000;

  void set_route_state(overlay::NoticeRoute::State state) {
    device_.get_session().handle_notice_route_changed(
        network.now, {state, client_count / attachment::typical_primary_client_count});
  }

  /// Returns the datagrams that a restarted device sends until `duration` has passed.
  std::size_t count_datagrams_of_resume(Duration duration) {
    record_packets(device_, packets_, /*is_delivered=*/false);
    device_.restart_process();
    set_route_state(directory_silent);
    network.run_for(duration);
    return std::ranges::count_if(packets_, [this](const Packet& packet) {
      return cluster.is_replica(packet.destination.address);
    });
  }

  SessionDevice& device_ = add_signed_in_device("ann");
  std::vector<Packet> packets_;
};

TEST_F(OutageLimiterTest, WholeNetworkSendsAtMost10000DatagramsASecondAfterItsBurst) {
  constexpr std::size_t burst_datagram_count = 9;
  EXPECT_LE(count_datagrams_of_resume(300s), burst_datagram_count + 300 * 10'000 / client_count);
}

TEST_F(OutageLimiterTest, ResumeFollowsTheDirectorysReturnAtOnceInAnyPhase) {
  for (Duration duration = 10s; duration < 40s; duration += 1300ms) {
    count_datagrams_of_resume(duration);
    network.filter = nullptr;
    set_route_state(intact);
    EXPECT_TRUE(device_.wait_until_signed_in(500ms)) << to_seconds(duration);
  }
}

TEST_F(OutageLimiterTest, DeviceThatReachesTheDirectoryIsNotLimited) {
  set_route_state(directory_silent);
  for (int index = 0; index < 20; ++index) {
    EXPECT_TRUE(can_ring(device_));
    network.run_for(500ms);
  }
}

}  // namespace
}  // namespace cedarline::test
