// A call that is ringing when every supernode fails.
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct ColdSpareTest : CallTest {
  /// Returns whether audio arrives at both ends within 1 s of an answer that precedes the
  /// promotion of the callee's cold standby by 0.3 s.
  bool has_audio_after_pool_loss() {
    start_ringing();
    network.run_for(2s);
    supernodes.clear();
    network.run_for(300ms);
    callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
    stream_audio(300ms);
    supernodes.try_emplace(standby, world, standby);
    callee.cold_standby.reset();
    callee.manager.handle_change(network.now, overlay::Change::attachments_changed);
    stream_audio(700ms);
    return !caller.audio_frames.empty() && !callee.audio_frames.empty();
  }

  const Address standby = get_supernode_address(20);
};

TEST_F(ColdSpareTest, EndsMeetAtTheCalleesColdStandby) {
  callee.cold_standby = standby;
  EXPECT_TRUE(has_audio_after_pool_loss());
}

TEST_F(ColdSpareTest, WithoutAColdStandbyNeitherEndKnowsTheReplacement) {
  EXPECT_FALSE(has_audio_after_pool_loss());
}

}  // namespace
}  // namespace cedarline::test
