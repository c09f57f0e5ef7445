// A callee whose only supernode has less uplink than one call at the full rate needs.
#include "peer/call/call_fixture.hpp"
#include "protocol/call/audio_rate.hpp"

namespace cedarline::test {
namespace {

struct SlowSupernodeTest : CallTest, testing::WithParamInterface<std::uint32_t> {};

TEST_P(SlowSupernodeTest, IncomingCallRingsAndCarriesSpeech) {
  const Address supernode = get_supernode_address(0);
  follows_rate = true;
  can_punch = false;
  world.config.supernode.uplink_kbps = GetParam();
  world.supernode_addresses = {supernode};
  caller.sign_in({supernode});
  callee.sign_in({supernode});
  callee.publish_location();
  network.run_for(2s);
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  stream_audio(5s);
  caller.audio_frames.clear();
  callee.audio_frames.clear();
  stream_audio(10s);
  EXPECT_GE(caller.audio_frames.size(), 500 - call::frames_per_packet_max);
  EXPECT_GE(callee.audio_frames.size(), 500 - call::frames_per_packet_max);
}

INSTANTIATE_TEST_SUITE_P(UplinkKbps, SlowSupernodeTest, testing::Values(100, 200));

}  // namespace
}  // namespace cedarline::test
