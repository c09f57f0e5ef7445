// A call fails only for its true cause, and then leaves the callee undisturbed.
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct DistantPair final : CallTest {
  DistantPair(Duration caller_rtt, Duration callee_rtt) {
    network.one_way_delay = 1ms;
    filter = [=, this](Packet& packet) {
      for (const auto& [client, rtt] : {std::pair(&caller, caller_rtt), {&callee, callee_rtt}}) {
        const Address& address = client->host.address;
        if (packet.source == address || packet.destination.address == address) {
          packet.extra_delay += rtt / 2 - network.one_way_delay;
        }
      }
      return true;
    };
    caller.service_rtt = caller_rtt;
    callee.service_rtt = callee_rtt;
    sign_in_both();
    network.run_for(6s);
  }

  void TestBody() override {}
};

/// Returns whether the call has succeeded.
bool expect_ring_only_with_success(Duration caller_rtt, Duration callee_rtt) {
  DistantPair pair(caller_rtt, callee_rtt);
  const bool has_succeeded = !pair.wait_for_reply(pair.caller, CallTest::dial_callee(pair.caller));
  EXPECT_EQ(pair.wait_for_event(pair.callee, EventKind::ringing, 10s), has_succeeded)
      << to_milliseconds(caller_rtt).count() << " ms, " << to_milliseconds(callee_rtt).count()
      << " ms";
  return has_succeeded;
}

TEST(LateRingTest, StrangerRingsOnlyIfTheCallSucceeds) {
  for (Duration rtt = 1000ms; rtt <= 1500ms; rtt += 4ms) {
    EXPECT_TRUE(expect_ring_only_with_success(rtt, rtt) || rtt > 1100ms);
  }
}

TEST(LateRingTest, StrangerRingsOnlyIfTheCallSucceedsWhenOneEndIsDistant) {
  for (Duration rtt = 1200ms; rtt <= 2000ms; rtt += 10ms) {
    expect_ring_only_with_success(rtt, 50ms);
    expect_ring_only_with_success(50ms, rtt);
  }
}

using LostNoticeTest = CallTest;

// The last message before a ring can always be lost, whichever end sends it.
TEST_F(LostNoticeTest, ErrorDoesNotDenyTheRingAndTheRingEnds) {
  sign_in_both();
  const CommandId dial = dial_callee(caller);
  ASSERT_TRUE(wait_for_event(callee, EventKind::ringing, 1s));
  filter = [&](const Packet& packet) { return packet.destination.address != caller.host.address; };
  ASSERT_EQ(wait_for_reply(caller, dial), ErrorCode::unreachable);
  EXPECT_NE(caller.replies.at(dial).error->message.find("may have rung"), std::string::npos);
  EXPECT_TRUE(wait_for_event(callee, EventKind::call_ended, 1s));
  EXPECT_EQ(caller.find_event(EventKind::call_connected), nullptr);
}

using RedialTest = CallTest;

TEST_F(RedialTest, InviteThatOvertakesTheHangUpRings) {
  connect_call();
  filter = [&](Packet& packet) {
    packet.extra_delay =
        packet.source == caller.host.address &&
                has_type(packet, wire::Family::relay, call::RelayType::closing_data)
            ? 300ms
            : 0ms;
    return true;
  };
  run_command(caller, CommandKind::hang_up);
  callee.events.clear();
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller, CallId{43})), std::nullopt);
  ASSERT_EQ(callee.events.size(), 2);
  EXPECT_EQ(callee.events[0].reason, CallEndReason::remote_hung_up);
  EXPECT_EQ(callee.events[1].call_id, CallId{43});
}

struct BlockedCallerTest : CallTest {
  BlockedCallerTest() {
    stranger.sign_in(list_supernodes(0));
    world.blocked_callers.insert(stranger.user);
  }

  CallClient stranger{world, {3, 1}, "eve"};
};

TEST_F(BlockedCallerTest, IsBlockedWhileTheCalleeIsInACall) {
  connect_call();
  EXPECT_EQ(wait_for_reply(stranger, dial_callee(stranger)), ErrorCode::blocked);
}

TEST_F(BlockedCallerTest, IsBlockedIfAnotherCallBeginsDuringItsSetup) {
  sign_in_both();
  callee.service_rtt = 500ms;
  const CommandId dial = dial_callee(stranger);
  network.run_for(200ms);
  callee.send_command({.kind = CommandKind::call, .user = "ann"});
  EXPECT_EQ(wait_for_reply(stranger, dial), ErrorCode::blocked);
}

TEST_F(BlockedCallerTest, IsBlockedWhileTheCalleeIsOffline) {
  sign_in_both();
  callee.host.node = nullptr;
  EXPECT_EQ(wait_for_reply(stranger, dial_callee(stranger)), ErrorCode::blocked);
}

TEST_F(BlockedCallerTest, CalleeWithoutItsBlockListAsksTheDirectory) {
  callee.has_block_list = false;
  connect_call();
  EXPECT_EQ(wait_for_reply(stranger, dial_callee(stranger)), ErrorCode::blocked);
  world.blocked_callers.clear();
  EXPECT_EQ(wait_for_reply(stranger, dial_callee(stranger)), ErrorCode::busy);
}

using EndReasonTest = CallTest;

TEST_F(EndReasonTest, ShutdownHangsUp) {
  connect_call();
  caller.manager.handle_change(network.now, overlay::Change::shutdown_requested);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::hung_up);
}

TEST_F(EndReasonTest, SignOutThatOnlyTheDirectoryReportsIsAHangUp) {
  start_ringing();
  world.signed_out_users.insert(caller.user);
  EXPECT_EQ(wait_for_end(callee, 2s), CallEndReason::remote_hung_up);
}

TEST_F(EndReasonTest, ErrorWithoutTheDirectoryDoesNotShowThatTheCalleeIsOnline) {
  sign_in_both();
  world.is_directory_up = false;
  const auto get_error_message = [&] {
    const CommandId id = dial_callee(caller);
    EXPECT_EQ(wait_for_reply(caller, id), ErrorCode::unreachable);
    return caller.replies.at(id).error.value().message;
  };
  const std::string online_message = get_error_message();
  callee.host.node = nullptr;
  EXPECT_EQ(get_error_message(), online_message);
}

TEST_F(EndReasonTest, CrossedDialsCannotBeRejectedOnceConnected) {
  sign_in_both();
  dial_callee(caller);
  callee.send_command({.kind = CommandKind::call, .user = "ann", .call_id = call_id});
  for (CallClient* client : {&caller, &callee}) {
    ASSERT_TRUE(wait_for_event(*client, EventKind::call_connected, 1s));
    EXPECT_EQ(run_command(*client, CommandKind::reject), ErrorCode::invalid_argument);
  }
}

using PausedMachineTest = CallTest;

TEST_F(PausedMachineTest, PermitExpiresByTheWallClock) {
  start_ringing();
  callee.wall_clock_offset += permit_lifetime;
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
  EXPECT_EQ(wait_for_end(callee, 0s), CallEndReason::permit_expired);
}

TEST_F(PausedMachineTest, PermitThatWasRequestedBeforeThePauseStartsNoRing) {
  sign_in_both();
  callee.service_rtt = 400ms;
  dial_callee(caller);
  network.run_for(200ms);
  callee.wall_clock_offset += 1min;
  world.directory_locations[callee.user].epoch = Epoch{2};
  EXPECT_FALSE(wait_for_event(callee, EventKind::ringing, 5s));
}

TEST_F(PausedMachineTest, WallClockThatStepsBackExtendsNoPermit) {
  start_ringing();
  world.is_directory_up = false;
  callee.wall_clock_offset -= 1h;
  EXPECT_EQ(wait_for_end(callee, permit_lifetime), CallEndReason::permit_expired);
}

// No time passes on any clock of the callee, so it has nothing to observe.
TEST_F(PausedMachineTest, ReplacedSessionCannotAnswerAfterAllItsClocksStopped) {
  start_ringing();
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(0));
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
  stream_audio(1s);
  EXPECT_EQ(callee.find_event(EventKind::call_connected), nullptr);
  EXPECT_TRUE(callee.audio_frames.empty() && caller.audio_frames.empty());
}

TEST_F(PausedMachineTest, CallerNeitherConnectsToNorHearsAReplacedSessionThatIsCutOff) {
  start_ringing();
  world.is_directory_up = false;
  network.run_for(100ms);
  callee.pause_clocks(permit_lifetime);
  const CommandId answer = callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
  stream_audio(3s);
  EXPECT_EQ(wait_for_reply(callee, answer), ErrorCode::unknown_call);
  for (const CallClient* client : {&caller, &callee}) {
    EXPECT_EQ(client->find_event(EventKind::call_connected), nullptr) << client->name;
    EXPECT_TRUE(client->audio_frames.empty()) << client->name;
  }
}

// journal/decisions/answer-permits.md
TEST_F(PausedMachineTest, ExpectedFailureReplacedSessionCannotAnswerACallerThatWasPausedWithIt) {
  start_ringing();
  world.is_directory_up = false;
  network.run_for(100ms);
  Node* caller_node = std::exchange(caller.host.node, nullptr);
  callee.pause_clocks(permit_wait);
  caller.host.node = caller_node;
  caller.clock_lag += permit_wait;
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(0));
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
}

TEST_F(PausedMachineTest, PermitThatIsInTransitDuringThePauseConfirmsNoAnswer) {
  start_ringing();
  callee.service_rtt = 600ms;
  network.run_for(1s);
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(0));
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
}

using AnswerTest = CallTest;

TEST_F(AnswerTest, PermitAndCallersFirstAudioTakeOneRoundTripTogether) {
  start_ringing();
  const TimePoint answer_time = network.now;
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  EXPECT_EQ(network.now - answer_time, 2 * network.one_way_delay);
  EXPECT_TRUE(wait_for_event(caller, EventKind::call_connected, 1ms));
}

TEST_F(AnswerTest, CallersClockConfirmsItWithoutTheDirectory) {
  start_ringing();
  network.run_for(50s);
  world.is_directory_up = false;
  const CommandId answer = callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
  stream_audio(1s);
  EXPECT_FALSE(callee.audio_frames.empty() || caller.audio_frames.empty());
  EXPECT_EQ(wait_for_reply(callee, answer), std::nullopt);
  stream_audio(10s);
  expect_gaps_below(50ms);
}

TEST_F(AnswerTest, ThatReachesTheCallerAfterThePermitConnectsNeitherEnd) {
  start_ringing();
  world.is_directory_up = false;
  filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == callee.host.address ? permit_lifetime : 0s;
    return true;
  };
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
  EXPECT_EQ(wait_for_end(caller, 5s), CallEndReason::permit_expired);
  EXPECT_EQ(caller.find_event(EventKind::call_connected), nullptr);
}

TEST_F(AnswerTest, ThatReachesTheCallerLateConnectsByItsOwnPermit) {
  start_ringing();
  filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == callee.host.address ? permit_lifetime : 0s;
    return true;
  };
  EXPECT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  EXPECT_TRUE(wait_for_event(caller, EventKind::call_connected, 2 * permit_lifetime));
}

TEST_F(AnswerTest, IsAnsweredOnceIfAHangUpOvertakesItsPermit) {
  start_ringing();
  const CommandId answer = callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
  EXPECT_EQ(run_command(callee, CommandKind::reject), ErrorCode::invalid_argument);
  EXPECT_EQ(run_command(callee, CommandKind::hang_up), std::nullopt);
  EXPECT_EQ(wait_for_reply(callee, answer), ErrorCode::unknown_call);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::remote_hung_up);
}

}  // namespace
}  // namespace cedarline::test
