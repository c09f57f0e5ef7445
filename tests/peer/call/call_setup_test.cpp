#include "peer/call/call.hpp"
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

using CallSetupTest = CallTest;

TEST_F(CallSetupTest, RingsConnectsAndHangsUp) {
  connect_call();
  const Event& ringing = *callee.find_event(EventKind::ringing);
  EXPECT_EQ(ringing.user, "ann");
  EXPECT_EQ(ringing.call_id, call_id);
  EXPECT_EQ(ringing.epoch, Epoch{1});
  EXPECT_EQ(caller.find_event(EventKind::ringing), nullptr);
  EXPECT_EQ(caller.find_event(EventKind::call_connected)->user, "bob");
  EXPECT_EQ(as_string_view(callee.audio_frames.at(0)), audio_text);
  EXPECT_EQ(caller.call_party, callee.user);
  EXPECT_EQ(world.hint_request_count, 1) << "only the invite's date needs one";

  EXPECT_EQ(run_command(caller, CommandKind::hang_up), std::nullopt);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::hung_up);
  EXPECT_EQ(wait_for_end(callee), CallEndReason::remote_hung_up);
  network.run_for(2s);
  EXPECT_EQ(count_reservations(), 0);
  EXPECT_EQ(caller.call_party, std::nullopt);
  EXPECT_EQ(caller.poll_timeout(), no_deadline);
  EXPECT_EQ(callee.poll_timeout(), no_deadline);
}

TEST_F(CallSetupTest, RejectionReachesCaller) {
  start_ringing();
  EXPECT_EQ(run_command(callee, CommandKind::reject), std::nullopt);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::rejected);
}

TEST_F(CallSetupTest, UnansweredCallRenewsPermitUntilRingTimeout) {
  start_ringing();
  EXPECT_EQ(wait_for_end(callee, peer::ring_timeout - 1s), std::nullopt);
  EXPECT_EQ(wait_for_end(callee, 2s), CallEndReason::no_answer);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::no_answer);
}

TEST_F(CallSetupTest, InvalidCommandsNameTheirCause) {
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::not_signed_in);
  caller.sign_in(list_supernodes(0));
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unknown_user);
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller, CallId{peer::call_id_limit})),
            ErrorCode::invalid_argument);
  EXPECT_EQ(run_command(caller, CommandKind::hang_up), ErrorCode::unknown_call);
  start_ringing();
  EXPECT_EQ(wait_for_reply(callee, dial_callee(callee)), ErrorCode::invalid_argument);
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::limit_exceeded);
  EXPECT_EQ(run_command(caller, CommandKind::answer), ErrorCode::invalid_argument);
}

TEST_F(CallSetupTest, OfflineCalleeIsUnreachable) {
  sign_in_both();
  callee.host.node = nullptr;
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_TRUE(caller.events.empty());
}

TEST_F(CallSetupTest, BlockedCallerNeitherRingsNorLearnsAddress) {
  world.blocked_callers.insert(caller.user);
  filter = [](const Packet& packet) {
    EXPECT_TRUE(is_supernode(packet.source) || is_supernode(packet.destination.address));
    return true;
  };
  sign_in_both();
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::blocked);
  EXPECT_TRUE(callee.events.empty());
}

TEST_F(CallSetupTest, HangUpAtAnyMomentLeavesCalleeCallable) {
  sign_in_both();
  for (Duration delay{}; delay < 400ms; delay += 20ms) {
    const CommandId dial = dial_callee(caller);
    network.run_for(delay);
    EXPECT_EQ(run_command(caller, CommandKind::hang_up), std::nullopt);
    EXPECT_EQ(wait_for_reply(caller, dial).value_or(ErrorCode::cancelled), ErrorCode::cancelled);
    network.run_for(300ms);
    EXPECT_TRUE(callee.events.empty() || callee.events.back().kind == EventKind::call_ended);
  }
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
}

TEST_F(CallSetupTest, CallWaitsForBothEndsToSignIn) {
  world.directory_locations[callee.user] = {Epoch{1}, list_supernodes(5)};
  callee.publish_location();
  caller.has_started_sign_in = true;
  dial_callee(caller);
  network.run_for(500ms);
  caller.sign_in({});
  network.run_for(1s);
  callee.sign_in(list_supernodes(0));
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 600ms));
}

TEST_F(CallSetupTest, StaleIndexFailsWithoutLocationHints) {
  world.config.policy.location_hints = false;
  caller.sign_in(list_supernodes(0));
  callee.sign_in(list_supernodes(3));
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_EQ(world.hint_request_count, 0);
}

TEST_F(CallSetupTest, RingsThroughTheLastLiveStandby) {
  sign_in_both();
  for (std::uint32_t index = 0; index < 5; ++index) {
    supernodes.erase(get_supernode_address(index));
  }
  dial_callee(caller);
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 300ms));
}

TEST_F(CallSetupTest, BurstOfCallsToOneUserRingsOnceAndTheRestAreBusy) {
  std::list<CallClient> callers;
  for (std::uint16_t index = 0; index < 90; ++index) {
    callers.emplace_back(world, Address{3U + index, 1}, "user" + std::to_string(index))
        .sign_in(list_supernodes(0));
  }
  sign_in_both();
  for (CallClient& client : callers) {
    dial_callee(client, {});
  }
  network.run_for(1s);
  EXPECT_EQ(callee.events.size(), 1);
  const auto busy_count = std::ranges::count_if(callers, [](const CallClient& client) {
    return client.replies.at(CommandId{1}).error.value_or(Error{}).code == ErrorCode::busy;
  });
  EXPECT_EQ(busy_count, callers.size() - 1);
}

TEST_F(CallSetupTest, UsersWhoDialEachOtherShareOneCall) {
  sign_in_both();
  constexpr CallId other_id{43};
  // A callee rings after four one-way delays, and then cannot dial.
  for (Duration offset = -99ms; offset <= 99ms; offset += 9ms) {
    SCOPED_TRACE(to_milliseconds(offset).count());
    const auto [first, second] =
        offset < 0ms ? std::pair(&caller, &callee) : std::pair(&callee, &caller);
    const CommandId first_dial =
        first->send_command({.kind = CommandKind::call, .user = second->name, .call_id = call_id});
    network.run_for(std::chrono::abs(offset));
    const CommandId second_dial =
        second->send_command({.kind = CommandKind::call, .user = first->name, .call_id = other_id});
    ASSERT_EQ(wait_for_reply(*first, first_dial), std::nullopt);
    ASSERT_EQ(wait_for_reply(*second, second_dial), std::nullopt);
    const CallId shared_id = first->replies.at(first_dial).call_id;
    EXPECT_EQ(second->replies.at(second_dial).call_id, shared_id);
    for (CallClient* client : {first, second}) {
      client->manager.send_audio(network.now, shared_id, as_byte_view(audio_text));
    }
    network.run_for(200ms);
    EXPECT_EQ(run_command(*first, CommandKind::hang_up), std::nullopt);
    EXPECT_EQ(wait_for_end(*second), CallEndReason::remote_hung_up);
    network.run_for(5s);
    for (CallClient* client : {first, second}) {
      EXPECT_EQ(std::exchange(client->audio_frames, {}).size(), 1);
      EXPECT_EQ(std::exchange(client->events, {}).back().kind, EventKind::call_ended);
    }
  }
}

TEST_F(CallSetupTest, UserWhoDialsSomeoneElseIsBusy) {
  sign_in_both();
  world.directory_locations[crypto::derive_user_id("eve")] = {Epoch{1}};
  callee.send_command({.kind = CommandKind::call, .user = "eve"});
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::busy);
}

TEST_F(CallSetupTest, OnlyTheNewDeviceRingsWhenTheIndexNamesTheOldOne) {
  sign_in_both();
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(0));
  dial_callee(caller);
  EXPECT_TRUE(wait_for_event(new_device, EventKind::ringing, 1s));
  EXPECT_TRUE(callee.events.empty());
}

TEST_F(CallSetupTest, NothingRingsWithoutTheDirectory) {
  sign_in_both();
  world.is_directory_up = false;
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_TRUE(callee.events.empty());
}

TEST_F(CallSetupTest, RingsInTimeAfterADirectoryFailoverOfTwoSeconds) {
  sign_in_both();
  world.is_directory_up = false;
  dial_callee(caller);
  network.run_for(2s);
  world.is_directory_up = true;
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 1s));
}

TEST_F(CallSetupTest, RingStopsWhenThePermitExpires) {
  start_ringing();
  world.is_directory_up = false;
  EXPECT_EQ(wait_for_end(callee, permit_lifetime), CallEndReason::permit_expired);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::permit_expired);
}

TEST_F(CallSetupTest, AnswerAfterSuspendFailsEvenBeforeTheTimerFires) {
  start_ringing();
  network.now += permit_lifetime;
  EXPECT_EQ(run_command(callee, CommandKind::answer), ErrorCode::unknown_call);
  EXPECT_EQ(wait_for_end(callee, 0s), CallEndReason::permit_expired);
}

TEST_F(CallSetupTest, ConnectedCallOutlivesTheDirectory) {
  connect_call();
  world.is_directory_up = false;
  stream_audio(5s);
  expect_gaps_below(50ms);
}

TEST_F(CallSetupTest, ReplacedSessionEndsItsCall) {
  connect_call();
  callee.session.reset();
  callee.links.set_ticket(nullptr);
  callee.manager.handle_change(network.now, overlay::Change::superseded);
  EXPECT_EQ(wait_for_end(callee, 0s), CallEndReason::superseded);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::superseded);
}

TEST_F(CallSetupTest, OtherPartyEndsTheCallOnSeeingAHigherEpoch) {
  connect_call();
  caller.handle_session_seen(network.now, {callee.user, Epoch{1}});
  EXPECT_EQ(wait_for_end(caller, 0s), std::nullopt);
  caller.handle_session_seen(network.now, {callee.user, Epoch{2}});
  EXPECT_EQ(wait_for_end(caller, 0s), CallEndReason::superseded);
}

TEST_F(CallSetupTest, ClientThatRestartsOnTheSameAddressIsServed) {
  connect_call();
  caller.host.node = nullptr;
  CallClient restarted(world, caller.host.address, "ann");
  restarted.sign_in(list_supernodes(0));
  ASSERT_EQ(wait_for_reply(restarted, dial_callee(restarted)), std::nullopt);
  ASSERT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  network.run_for(200ms);
  callee.audio_frames.clear();
  callee.manager.send_audio(network.now, call_id, as_byte_view(audio_text));
  restarted.manager.send_audio(network.now, call_id, as_byte_view(audio_text));
  network.run_for(100ms);
  EXPECT_EQ(restarted.path.relays, caller.path.relays);
  EXPECT_EQ(restarted.audio_frames.size(), 1);
  EXPECT_EQ(callee.audio_frames.size(), 1);
}

TEST_F(CallSetupTest, ShutdownWaitsUntilTheHangUpIsAcknowledged) {
  connect_call();
  caller.manager.handle_change(network.now, overlay::Change::shutdown_requested);
  EXPECT_FALSE(caller.manager.is_ready_to_exit());
  EXPECT_TRUE(network.run_until([&] { return caller.manager.is_ready_to_exit(); }, 200ms));
  EXPECT_EQ(wait_for_end(callee, 0s), CallEndReason::remote_hung_up);
}

TEST_F(CallSetupTest, MeetsBothDeadlinesAtTheLongestRoundTripAndFivePercentLoss) {
  network.one_way_delay = 100ms;
  sign_in_both();
  filter = [&](Packet&) { return !world.random.draw_bernoulli(0.05); };
  for (int index = 0; index < 200; ++index) {
    dial_callee(caller);
    ASSERT_TRUE(wait_for_event(callee, EventKind::ringing, 3s)) << index;
    run_command(callee, CommandKind::answer);
    stream_audio(1s);
    run_command(caller, CommandKind::hang_up);
    ASSERT_EQ(wait_for_end(callee, 2s), CallEndReason::remote_hung_up) << index;
    for (CallClient* client : {&caller, &callee}) {
      ASSERT_FALSE(client->audio_frames.empty()) << index;
      client->audio_frames.clear();
      client->events.clear();
    }
  }
}

struct CallCostTest : CallTest {
  /// Returns the datagrams that supernodes receive for a call that is answered and ended at once.
  int count_supernode_datagrams(Duration one_way_delay) {
    network.one_way_delay = one_way_delay;
    sign_in_both();
    int datagram_count = 0;
    filter = [&](const Packet& packet) {
      datagram_count += is_supernode(packet.destination.address) ? 1 : 0;
      return true;
    };
    dial_callee(caller);
    EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 1s));
    run_command(callee, CommandKind::answer);
    EXPECT_TRUE(wait_for_event(caller, EventKind::call_connected, 1s));
    run_command(caller, CommandKind::hang_up);
    EXPECT_EQ(wait_for_end(callee), CallEndReason::remote_hung_up);
    network.run_for(call::reservation_idle_timeout + 2s);
    EXPECT_EQ(count_reservations(), 0);
    filter = nullptr;
    return datagram_count;
  }
};

TEST_F(CallCostTest, PunchedCallOnALocalNetworkSendsSupernodesFourDatagrams) {
  can_punch = true;
  EXPECT_EQ(count_supernode_datagrams(100us), 4);
}

TEST_F(CallCostTest, PunchedCallOnAWideAreaNetworkAddsHedgesAndTheStandbyRelay) {
  can_punch = true;
  EXPECT_EQ(count_supernode_datagrams(50ms), 17);
}

TEST_F(CallCostTest, RelayOnlyCallAcknowledgesEachChangeOnce) {
  callee.is_relay_only = true;
  EXPECT_EQ(count_supernode_datagrams(100us), 9);
}

// It includes the links between the two ends' supernodes, which later calls share.
TEST_F(CallCostTest, RelayOnlyCallerAddsAHopToEachDatagram) {
  caller.is_relay_only = callee.is_relay_only = true;
  EXPECT_EQ(count_supernode_datagrams(100us), 21);
}

TEST_F(CallCostTest, FailedPunchLeavesTheStatesToTheRelay) {
  EXPECT_EQ(count_supernode_datagrams(100us), 8);
}

TEST_F(CallCostTest, CalleeStopsItsFastHeartbeatsWhenTheCallerIsGone) {
  start_ringing();
  network.run_for(1s);
  caller.host.node = nullptr;
  network.run_for(4s);
  int packet_count = 0;
  filter = [&](const Packet& packet) {
    packet_count += has_type(packet, wire::Family::relay, call::RelayType::standby_data) &&
                            packet.destination.address == get_supernode_address(0)
                        ? 1
                        : 0;
    return true;
  };
  network.run_for(10s);
  EXPECT_LT(packet_count, 70);
}

TEST_F(CallCostTest, CallerBacksOffWhileItsRelayDropsEverything) {
  world.has_hints = false;  // A dated invite would ring.
  sign_in_both();
  int packet_count = 0;
  filter = [&](const Packet& packet) {
    const bool is_bind = has_type(packet, wire::Family::relay, call::RelayType::bind);
    packet_count += is_bind && packet.source == caller.host.address &&
                            packet.destination.address == get_supernode_address(3)
                        ? 1
                        : 0;
    return !is_bind && (packet_count == 0 || packet.source != caller.host.address);
  };
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_LT(packet_count, 20);
  EXPECT_EQ(count_reservations(), 1);
}

TEST_F(CallSetupTest, HeldInviteRingsAsSoonAsTheCalleeAttaches) {
  caller.sign_in(list_supernodes(0));
  callee.sign_in({});
  world.directory_locations[callee.user].supernodes = list_supernodes(3);
  dial_callee(caller);
  network.run_for(400ms);
  filter = [](const Packet& packet) {
    return !has_type(packet, wire::Family::relay, call::RelayType::signal);
  };
  callee.attach_to(list_supernodes(3));
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 8 * network.one_way_delay));
}

TEST_F(CallSetupTest, RingsInTimeWhenOnlySignalsLeaveTheCaller) {
  sign_in_both();
  world.index_locations[callee.user] = {};
  filter = [&](const Packet& packet) {
    return packet.source != caller.host.address ||
           has_type(packet, wire::Family::relay, call::RelayType::signal);
  };
  dial_callee(caller);
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, peer::ring_delay_max + 1ms));
}

TEST_F(CallSetupTest, HintFollowsSoonWhenTheIndexedSupernodesAreSilent) {
  sign_in_both();
  world.index_locations[callee.user].supernodes = list_supernodes(0);
  for (std::uint32_t index = 0; index < attachments_max; ++index) {
    supernodes.erase(get_supernode_address(index));
  }
  dial_callee(caller);
  EXPECT_TRUE(wait_for_event(callee, EventKind::ringing, 351ms + 10 * network.one_way_delay));
}

TEST_F(CallSetupTest, FirstRelayIsReservedAgainWhenItsInviteReplyIsLost) {
  sign_in_both();
  bool is_reply_lost = false;
  filter = [&](const Packet& packet) {
    return packet.source != callee.host.address || std::exchange(is_reply_lost, true);
  };
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  run_command(callee, CommandKind::answer);
  stream_audio(1s);
  EXPECT_EQ(supernodes.at(get_supernode_address(3)).relay.get_reservation_count(), 1);
  EXPECT_EQ(caller.path.relays.front(), get_supernode_address(3));
}

TEST_F(CallSetupTest, RouterThatCannotRelayIsNotTheFirstRelay) {
  supernodes.at(get_supernode_address(3)).has_started_drain = true;
  connect_call();
  EXPECT_EQ(caller.path.relays.front(), get_supernode_address(4));
}

}  // namespace
}  // namespace cedarline::test
