#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct CallControlTest : CallTest {
  std::optional<ErrorCode> set_mute(CallClient& client, bool is_muted, CallId id = call_id) {
    return wait_for_reply(
        client,
        client.send_command({.kind = CommandKind::set_mute, .call_id = id, .is_muted = is_muted}));
  }

  std::optional<ErrorCode> set_hold(CallClient& client, bool is_held, CallId id = call_id) {
    return wait_for_reply(
        client,
        client.send_command({.kind = CommandKind::set_hold, .call_id = id, .is_held = is_held}));
  }

  static std::vector<bool> list_holds(const CallClient& client) {
    std::vector<bool> holds;
    for (const Event& event : client.events) {
      if (event.kind == EventKind::call_held) {
        EXPECT_EQ(event.call_id, call_id);
        holds.push_back(event.is_held);
      }
    }
    return holds;
  }

  /// Returns the frames that the caller and the callee receive while both applications send.
  std::pair<std::size_t, std::size_t> count_received_frames(Duration duration) {
    network.run_for(500ms);
    caller.audio_frames.clear();
    callee.audio_frames.clear();
    stream_audio(duration);
    network.run_for(500ms);
    return {caller.audio_frames.size(), callee.audio_frames.size()};
  }

  using Counts = std::pair<std::size_t, std::size_t>;
};

TEST_F(CallControlTest, MutedEndSendsNoAudioAndStillHears) {
  connect_call();
  ASSERT_EQ(set_mute(caller, true), std::nullopt);
  EXPECT_EQ(count_received_frames(120s), Counts(6000, 0));
  ASSERT_EQ(set_mute(caller, false), std::nullopt);
  EXPECT_EQ(count_received_frames(1s), Counts(50, 50));
  EXPECT_TRUE(list_holds(callee).empty());
}

TEST_F(CallControlTest, MuteBeforeTheAnswerCoversTheFirstFrame) {
  sign_in_both();
  const CommandId dial = dial_callee(caller);
  ASSERT_EQ(set_mute(caller, true), std::nullopt);
  ASSERT_EQ(wait_for_reply(caller, dial), std::nullopt);
  ASSERT_EQ(set_mute(callee, true), std::nullopt);
  callee.send_command({.kind = CommandKind::answer, .call_id = call_id});
  stream_audio(30s);
  EXPECT_NE(caller.find_event(EventKind::call_connected), nullptr);
  EXPECT_EQ(caller.find_event(EventKind::call_ended), nullptr);
  EXPECT_TRUE(caller.audio_frames.empty());
  EXPECT_TRUE(callee.audio_frames.empty());
}

TEST_F(CallControlTest, MuteOfADialSurvivesItsMergeWithACrossedDial) {
  sign_in_both();
  const CommandId dial = dial_callee(caller);
  callee.send_command({.kind = CommandKind::call, .user = "ann", .call_id = CallId{43}});
  ASSERT_EQ(set_mute(caller, true), std::nullopt);
  ASSERT_EQ(set_mute(callee, true, CallId{43}), std::nullopt);
  ASSERT_EQ(wait_for_reply(caller, dial), std::nullopt);
  ASSERT_TRUE(wait_for_event(caller, EventKind::call_connected, 2s));
  for (int index = 0; index < 50; ++index) {
    send_frame(caller, as_byte_view(audio_text), caller.replies.at(dial).call_id);
    send_frame(callee, as_byte_view(audio_text), caller.replies.at(dial).call_id);
    network.run_for(audio_frame_interval);
  }
  EXPECT_TRUE(caller.audio_frames.empty());
  EXPECT_TRUE(callee.audio_frames.empty());
}

TEST_F(CallControlTest, HeldCallCarriesNoAudioAndOutlastsEveryTimeout) {
  connect_call();
  ASSERT_EQ(set_hold(callee, true), std::nullopt);
  ASSERT_EQ(set_hold(callee, true), std::nullopt);
  EXPECT_EQ(count_received_frames(600s), Counts(0, 0));
  ASSERT_EQ(set_hold(callee, false), std::nullopt);
  EXPECT_EQ(count_received_frames(1s), Counts(50, 50));
  EXPECT_EQ(list_holds(caller), (std::vector{true, false}));
  EXPECT_TRUE(list_holds(callee).empty());
}

TEST_F(CallControlTest, HoldTakesEffectAtOnceAndIsRepeatedAfterLoss) {
  connect_call();
  filter = [](const Packet& packet) { return packet.source != Address{1, 1}; };
  ASSERT_EQ(set_hold(caller, true), std::nullopt);
  EXPECT_EQ(count_received_frames(2s), Counts(0, 0));
  EXPECT_TRUE(list_holds(callee).empty());
  filter = nullptr;
  EXPECT_TRUE(wait_for_event(callee, EventKind::call_held, 3s));
}

TEST_F(CallControlTest, AudioResumesOnlyWhenNeitherEndHoldsAndMuteStays) {
  connect_call();
  ASSERT_EQ(set_mute(callee, true), std::nullopt);
  ASSERT_EQ(set_hold(caller, true), std::nullopt);
  ASSERT_EQ(set_hold(callee, true), std::nullopt);
  ASSERT_EQ(set_hold(caller, false), std::nullopt);
  EXPECT_EQ(count_received_frames(1s), Counts(0, 0));
  ASSERT_EQ(set_hold(callee, false), std::nullopt);
  EXPECT_EQ(count_received_frames(1s), Counts(0, 50));
}

TEST_F(CallControlTest, HeldCallSurvivesTheLossOfItsRelay) {
  connect_call();
  ASSERT_EQ(set_hold(caller, true), std::nullopt);
  network.run_for(10s);
  const Address relay = caller.path.relays.front();
  filter = [&](const Packet& packet) { return packet.destination.address != relay; };
  network.run_for(60s);
  ASSERT_EQ(set_hold(caller, false), std::nullopt);
  EXPECT_EQ(count_received_frames(1s), Counts(50, 50));
}

TEST_F(CallControlTest, ControlsNeedTheCallAndHoldNeedsItsAnswer) {
  start_ringing();
  EXPECT_EQ(set_hold(caller, true), ErrorCode::invalid_argument);
  EXPECT_EQ(set_hold(callee, true), ErrorCode::invalid_argument);
  EXPECT_EQ(set_mute(caller, true, CallId{43}), ErrorCode::unknown_call);
  ASSERT_EQ(run_command(caller, CommandKind::hang_up), std::nullopt);
  EXPECT_EQ(set_hold(caller, true), ErrorCode::unknown_call);
  EXPECT_EQ(set_mute(caller, true), ErrorCode::unknown_call);
}

}  // namespace
}  // namespace cedarline::test
