// The callee's use of witnesses, which the fixture replaces by a table.
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct WitnessPermitTest : CallTest {
  WitnessPermitTest() { world.are_witnesses_up = true; }

  void start_outage() {
    sign_in_both();
    world.is_directory_up = world.has_hints = false;
  }

  Duration measure_ring_delay() {
    const TimePoint dial_time = network.now;
    EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
    return network.now - dial_time;
  }

  Error get_dial_error() {
    const CommandId id = dial_callee(caller);
    wait_for_reply(caller, id);
    return caller.replies.at(id).error.value();
  }
};

TEST_F(WitnessPermitTest, PromptDirectoryLeavesTheWitnessesUnasked) {
  start_ringing();
  network.run_for(30s);
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  EXPECT_EQ(world.witness_request_count, 0);
}

TEST_F(WitnessPermitTest, CallRingsForAMinuteOnFewPermitsAndConnects) {
  start_outage();
  EXPECT_LT(measure_ring_delay(), 1s);
  EXPECT_EQ(wait_for_end(callee, 58s), std::nullopt);
  EXPECT_EQ(world.witness_request_count, 6);
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  EXPECT_EQ(world.witness_request_count, 7);
  stream_audio(2s);
  EXPECT_FALSE(caller.audio_frames.empty() || callee.audio_frames.empty());
}

TEST_F(WitnessPermitTest, CalleeThatKnowsOfTheOutageDoesNotWaitForTheDirectory) {
  start_outage();
  callee.manager.handle_notice_route_changed(network.now,
                                             {overlay::NoticeRoute::State::directory_silent});
  dial_callee(caller);
  ASSERT_TRUE(network.run_until([&] { return world.permit_request_count > 0; }, 1s));
  EXPECT_EQ(world.witness_request_count, 1);
}

TEST_F(WitnessPermitTest, RingOutlastsTheStartOfAnOutage) {
  start_ringing();
  network.run_for(5s);
  world.is_directory_up = false;
  EXPECT_EQ(wait_for_end(callee, 30s), std::nullopt);
}

TEST_F(WitnessPermitTest, RingEndsWithTheLastPermit) {
  start_outage();
  measure_ring_delay();
  world.are_witnesses_up = false;
  EXPECT_EQ(wait_for_end(callee, witness::permit_lifetime), CallEndReason::permit_expired);
}

TEST_F(WitnessPermitTest, PermitExpiresByTheWallClock) {
  start_outage();
  measure_ring_delay();
  callee.wall_clock_offset += witness::permit_lifetime;
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
}

TEST_F(WitnessPermitTest, RefusalOfTheDirectoryEndsARingOnAValidPermit) {
  start_outage();
  measure_ring_delay();
  world.blocked_callers.insert(caller.user);
  world.is_directory_up = true;
  EXPECT_EQ(wait_for_end(callee, permit_lifetime), CallEndReason::rejected);
}

TEST_F(WitnessPermitTest, ReplacedCalleeDoesNotRing) {
  start_outage();
  world.directory_locations[callee.user].epoch = Epoch{2};
  dial_callee(caller);
  EXPECT_FALSE(wait_for_event(callee, EventKind::ringing, 10s));
}

TEST_F(WitnessPermitTest, ReplacedSessionCannotAnswerAfterAllItsClocksStopped) {
  start_outage();
  measure_ring_delay();
  world.directory_locations[callee.user].epoch = Epoch{2};
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
  EXPECT_EQ(callee.find_event(EventKind::call_connected), nullptr);
}

TEST_F(WitnessPermitTest, CalleeWhoseBlockListMayBeOutdatedDoesNotRing) {
  start_outage();
  callee.has_block_list = false;
  EXPECT_EQ(get_dial_error().cause, CallFailureCause::directory_unavailable);
  EXPECT_EQ(callee.find_event(EventKind::ringing), nullptr);
}

TEST_F(WitnessPermitTest, BlockedCallerCannotTellWhetherTheCalleeIsOnline) {
  start_outage();
  callee.stored_blocks.insert(caller.user);
  const Error online_error = get_dial_error();
  EXPECT_EQ(callee.find_event(EventKind::ringing), nullptr);
  callee.host.node = nullptr;
  world.index_locations.erase(callee.user);
  const Error offline_error = get_dial_error();
  EXPECT_EQ(offline_error.cause, CallFailureCause::callee_offline);
  EXPECT_EQ(online_error.cause, offline_error.cause);
  EXPECT_EQ(online_error.message, offline_error.message);
}

TEST_F(WitnessPermitTest, CrossedDialsConnect) {
  start_outage();
  dial_callee(caller);
  callee.send_command({.kind = CommandKind::call, .user = "ann", .call_id = call_id});
  for (CallClient* client : {&caller, &callee}) {
    EXPECT_TRUE(wait_for_event(*client, EventKind::call_connected, 2s));
  }
}

}  // namespace
}  // namespace cedarline::test
