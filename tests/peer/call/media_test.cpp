#include "peer/call/call_connection.hpp"
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

using MediaTest = CallTest;

TEST_F(MediaTest, ReservesTwoRelaysAndUsesOne) {
  connect_call();
  EXPECT_FALSE(caller.path.is_direct);
  EXPECT_EQ(caller.path.relays,
            (overlay::AddressList{get_supernode_address(3), get_supernode_address(0)}));
  EXPECT_EQ(callee.path.relays, caller.path.relays);
  int standby_datagram_count = 0;
  filter = [&](const Packet& packet) {
    standby_datagram_count += packet.source == get_supernode_address(0) ? 1 : 0;
    return true;
  };
  stream_audio(30s);
  EXPECT_LT(standby_datagram_count, 30 * 5);
  EXPECT_EQ(count_reservations(), 2);
  expect_gaps_below(50ms);
}

TEST_F(MediaTest, PunchesDuringRingingAndFallsBackToARelay) {
  can_punch = true;
  start_ringing();
  network.run_for(1s);
  run_command(callee, CommandKind::answer);
  EXPECT_TRUE(callee.path.is_direct);
  stream_audio(30s);
  EXPECT_EQ(count_reservations(), 2);
  can_punch = false;
  stream_audio(2s);
  EXPECT_FALSE(caller.path.is_direct);
  can_punch = true;
  stream_audio(10s);
  EXPECT_TRUE(caller.path.is_direct);
  expect_gaps_below(200ms);
}

TEST_F(MediaTest, PunchThatWasLostIsRepeated) {
  connect_call();
  stream_audio(10s);
  can_punch = true;
  nat_permissions.clear();
  stream_audio(10s);
  EXPECT_TRUE(caller.path.is_direct);
  EXPECT_TRUE(callee.path.is_direct);
  expect_gaps_below(50ms);
}

TEST_F(MediaTest, RelayOnlyPeerSendsNothingDirectly) {
  world.config.allows_direct_media = false;
  connect_call();
  EXPECT_TRUE(nat_permissions.empty());
}

TEST_F(MediaTest, SurvivesTheLossOfOneRelayAfterAnother) {
  connect_call();
  for (int index = 0; index < 5; ++index) {
    supernodes.erase(caller.path.relays.front());
    stream_audio(4s);
    EXPECT_EQ(count_reservations(), 2);
  }
  expect_gaps_below(200ms);
}

TEST_F(MediaTest, ReplacesALostStandby) {
  connect_call();
  const overlay::AddressList relays = caller.path.relays;
  supernodes.erase(relays[1]);
  stream_audio(1500ms);
  supernodes.erase(relays[0]);
  stream_audio(1s);
  expect_gaps_below(200ms);
}

TEST_F(MediaTest, SurvivesTheLossOfBothRelays) {
  connect_call();
  for (const Address& relay : caller.path.relays) {
    supernodes.erase(relay);
  }
  stream_audio(3s);
  expect_gaps_below(650ms);
}

TEST_F(MediaTest, AudioStartsInTimeWhenBothRelaysDieAtTheAnswer) {
  network.one_way_delay = 50ms;
  start_ringing();
  network.run_for(2s);
  for (const std::uint32_t index : {0, 3}) {
    supernodes.erase(get_supernode_address(index));
  }
  filter = [](const Packet& packet) {
    return !has_type(packet, wire::Family::relay, call::RelayType::signal);
  };
  run_command(callee, CommandKind::answer);
  stream_audio(900ms);
  EXPECT_FALSE(caller.audio_frames.empty());
  EXPECT_FALSE(callee.audio_frames.empty());
}

TEST_F(MediaTest, SurvivesTheLossOfEverySupernodeOfBothEnds) {
  connect_call();
  for (std::uint32_t index = 0; index < 6; ++index) {
    supernodes.erase(get_supernode_address(index));
  }
  stream_audio(1s);
  callee.attach_to({get_supernode_address(7)});
  stream_audio(5s);
  expect_gaps_below(3s);
}

TEST_F(MediaTest, EndsMeetAtASpareWhenNeitherHasAnAttachmentLeft) {
  std::ranges::reverse(world.supernode_addresses);
  connect_call();
  for (std::uint32_t index = 0; index < 6; ++index) {
    supernodes.erase(get_supernode_address(index));
  }
  stream_audio(5s);
  expect_gaps_below(650ms);
  EXPECT_EQ(count_reservations(), 2);
}

TEST_F(MediaTest, SurvivesTheRestartOfTheOnlySupernode) {
  const Address address = get_supernode_address(0);
  world.supernode_addresses = {address};
  caller.sign_in({address});
  callee.sign_in({address});
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  run_command(callee, CommandKind::answer);
  stream_audio(5s);
  EXPECT_EQ(count_reservations(), 1);
  ASSERT_FALSE(callee.audio_frames.empty());
  supernodes.erase(address);
  supernodes.try_emplace(address, world, address);
  callee.attach_to({address});
  stream_audio(5s);
  expect_gaps_below(2500ms);
}

TEST_F(MediaTest, SingleRelayPolicyLosesTheCallWithItsRelay) {
  world.config.policy.dual_relays = false;
  connect_call();
  EXPECT_EQ(count_reservations(), 1);
  supernodes.erase(caller.path.relays.front());
  EXPECT_EQ(wait_for_end(caller, peer::connection_timeout + 1s), CallEndReason::connection_lost);
}

struct NatRebindTest : CallTest, testing::WithParamInterface<std::tuple<bool, int>> {};

TEST_P(NatRebindTest, CallContinuesWhenTheNatChangesPortsMidCall) {
  const auto [is_direct, end_mask] = GetParam();
  can_punch = is_direct;
  connect_call();
  caller.host.address.port += end_mask & 1;
  callee.host.address.port += end_mask & 2;
  stream_audio(10s);
  expect_gaps_below(300ms);
  EXPECT_EQ(caller.path.is_direct, is_direct);
  EXPECT_EQ(callee.path.is_direct, is_direct);
}

TEST_P(NatRebindTest, AudioStartsInTimeWhenTheNatChangesPortsAtTheAnswer) {
  const auto [is_direct, end_mask] = GetParam();
  can_punch = is_direct;
  network.one_way_delay = 100ms;
  start_ringing();
  network.run_for(2s);
  caller.host.address.port += end_mask & 1;
  callee.host.address.port += end_mask & 2;
  run_command(callee, CommandKind::answer);
  stream_audio(1s);
  EXPECT_FALSE(caller.audio_frames.empty());
  EXPECT_FALSE(callee.audio_frames.empty());
}

INSTANTIATE_TEST_SUITE_P(Ends, NatRebindTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 2, 3)));

TEST_F(MediaTest, UsesTcpWhereUdpIsBlocked) {
  caller.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  callee.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  filter = [](const Packet& packet) { return packet.destination.protocol != Protocol::udp; };
  connect_call();
  supernodes.erase(caller.path.relays.front());
  stream_audio(2s);
  expect_gaps_below(30ms);
}

TEST_F(MediaTest, CalleeWhoseAttachmentsFellBackToTcpPunchesAHoleAtTheRing) {
  can_punch = true;
  callee.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  sign_in_both();
  callee.links.get_protocol_selector().set_preferred_protocol(Protocol::udp);
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  network.run_for(1s);
  EXPECT_TRUE(nat_permissions.contains({caller.host.address, callee.host.address}));
}

TEST_F(MediaTest, CallerThatReachesOnlyItsOwnAttachmentsPlacesACall) {
  caller.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  filter = [&](const Packet& packet) {
    return packet.source != caller.host.address ||
           (packet.destination.protocol == Protocol::tcp &&
            packet.destination.address < get_supernode_address(3));
  };
  connect_call();
  stream_audio(30s);
  expect_gaps_below(50ms);
}

TEST_F(MediaTest, FallsBackToTcpWhenThePreferredProtocolIsWrong) {
  filter = [](const Packet& packet) { return packet.destination.protocol != Protocol::udp; };
  connect_call();
  stream_audio(5s);
  supernodes.erase(caller.path.relays.front());
  stream_audio(2s);
  expect_gaps_below(200ms);
}

TEST_F(MediaTest, LeavesARelayThatSilentlyDrops) {
  connect_call();
  CallSupernode& relay = supernodes.at(caller.path.relays.front());
  relay.context.drops_forwarded_traffic = true;
  supernodes.at(get_supernode_address(4)).context.drops_forwarded_traffic = true;
  stream_audio(5s);
  expect_gaps_below(200ms);
  EXPECT_EQ(relay.relay.get_reservation_count(), 0);
  EXPECT_EQ(supernodes.at(get_supernode_address(5)).relay.get_reservation_count(), 1);
}

TEST_F(MediaTest, LeavesDrainingRelaysWithoutAGap) {
  connect_call();
  const overlay::AddressList relays = caller.path.relays;
  for (const Address& address : relays) {
    supernodes.at(address).has_started_drain = true;
    supernodes.at(address).relay.handle_drain_started(network.now);
    EXPECT_FALSE(supernodes.at(address).relay.is_ready_to_exit());
  }
  stream_audio(2s);
  for (const Address& address : relays) {
    EXPECT_TRUE(supernodes.at(address).relay.is_ready_to_exit());
  }
  expect_gaps_below(30ms);
}

TEST_F(MediaTest, FailsOverOnOneWayLossWhileTheReceiverIsMuted) {
  connect_call();
  is_callee_muted = true;
  stream_audio(2s);
  filter = [&, relay = caller.path.relays.front()](const Packet& packet) {
    return packet.source != relay || packet.destination.address != callee.host.address;
  };
  stream_audio(10s);
  EXPECT_LT(callee.get_audio_gap_max(), 250ms);
}

TEST_F(MediaTest, MutedCallStaysUpCheaplyAndFailsOver) {
  connect_call();
  network.run_for(2s);
  int sent_count = 0;
  filter = [&](const Packet& packet) {
    sent_count += packet.source == caller.host.address ? 1 : 0;
    return true;
  };
  network.run_for(60s);
  EXPECT_LT(sent_count, 90);
  for (const Address& relay : caller.path.relays) {
    supernodes.erase(relay);
  }
  network.run_for(5s);
  const std::size_t frame_count = callee.audio_frames.size();
  stream_audio(100ms);
  EXPECT_GT(callee.audio_frames.size(), frame_count);
}

TEST_F(MediaTest, ResumesAfterAPartition) {
  connect_call();
  filter = [&](const Packet& packet) { return packet.source != callee.host.address; };
  stream_audio(8s);
  filter = nullptr;
  stream_audio(8s);
  expect_gaps_below(8500ms);
}

TEST_F(MediaTest, CallContinuesWhenEveryAttachmentFallsSilent) {
  connect_call();
  caller.manager.handle_change(network.now, overlay::Change::attachments_silent);
  stream_audio(3s);
  expect_gaps_below(100ms);
}

TEST_F(MediaTest, EndsWhenTheOtherEndIsGone) {
  connect_call();
  callee.host.node = nullptr;
  EXPECT_EQ(wait_for_end(caller, peer::connection_timeout + 1s), CallEndReason::connection_lost);
  EXPECT_LT(world.hint_request_count, 20);
  network.run_for(2s);
  EXPECT_EQ(count_reservations(), 0);
}

TEST_F(MediaTest, ConnectsDirectlyWhenNoRelayHasUplink) {
  world.config.supernode.uplink_kbps = 100;
  can_punch = true;
  connect_call();
  stream_audio(30s);
  EXPECT_TRUE(caller.path.is_direct);
  EXPECT_EQ(count_reservations(), 0);
  expect_gaps_below(50ms);
}

/// The parameter is whether the call is direct.
struct RoundTripTest : CallTest, testing::WithParamInterface<bool> {};

TEST_P(RoundTripTest, BothEndsFollowThePathWhileStreamingAndWhileMuted) {
  can_punch = GetParam();
  network.one_way_delay = 75ms;
  connect_call();
  stream_audio(10s);
  const auto expect_round_trip = [&] {
    for (CallClient* client : {&caller, &callee}) {
      EXPECT_EQ(client->manager.get_call_quality().value().round_trip,
                (can_punch ? 2 : 4) * network.one_way_delay)
          << client->name;
    }
  };
  expect_round_trip();
  network.one_way_delay = 10ms;
  stream_audio(8s);
  expect_round_trip();
  network.one_way_delay = 30ms;
  network.run_for(8s);
  expect_round_trip();
}

TEST_P(RoundTripTest, StaysKnownDuringASearch) {
  can_punch = GetParam();
  connect_call();
  stream_audio(3s);
  const auto round_trip = caller.manager.get_call_quality().value().round_trip;
  filter = [](const Packet&) { return false; };
  stream_audio(500ms);
  ASSERT_TRUE(round_trip);
  EXPECT_EQ(caller.manager.get_call_quality().value().round_trip, round_trip);
}

INSTANTIATE_TEST_SUITE_P(IsDirect, RoundTripTest, testing::Bool());

TEST(CallFrames, BundleIsMalformedUnlessItHasTwoToSixWholeFrames) {
  const Bytes payload(20, 1);
  for (std::size_t count = 1; count <= 7; ++count) {
    const wire::Writer encoded = peer::encode_bundle(peer::AudioBundle(count, {7, payload}));
    const auto parsed = peer::parse_call_frame(encoded.get_view());
    ASSERT_EQ(parsed.has_value(), count >= 2 && count <= 6);
    if (parsed) {
      EXPECT_EQ(std::get<peer::AudioBundle>(*parsed).back().sequence, 6 + count);
    }
    EXPECT_FALSE(peer::parse_call_frame(encoded.get_view().first(encoded.size() - 1)));
  }
  EXPECT_FALSE(peer::parse_call_frame(peer::encode_bundle({{7, payload}, {8, {}}}).get_view()));
}

TEST(CallFrameTest, LargestStateHasThePaddedSize) {
  constexpr Address address{UINT32_MAX, UINT16_MAX};
  constexpr peer::PathId id{UINT32_MAX};
  constexpr peer::Probe probe{UINT64_MAX, UINT32_MAX};
  const peer::VersionedState state{call::EndState::ANSWERED, call::EndState::BLOCKED, id,
                                   peer::RelayOffers(peer::offers_per_end_max, {id, address, true}),
                                   address};
  const wire::Writer encoded = peer::encode_frame({UINT32_MAX,
                                                   state,
                                                   UINT32_MAX,
                                                   {address, address, address},
                                                   true,
                                                   probe,
                                                   probe,
                                                   true,
                                                   UINT32_MAX,
                                                   true,
                                                   UINT32_MAX},
                                                  true);
  EXPECT_EQ(encoded.size(), peer::encode_frame({}, true).size());
  EXPECT_EQ(std::get<peer::StateFrame>(*peer::parse_call_frame(encoded.get_view())).state, state);
}

TEST(CallFrames, AudioFrameWithoutAPayloadIsMalformed) {
  for (const bool follows_pause : {false, true}) {
    for (const Bytes& payload : {Bytes(), Bytes(1)}) {
      const wire::Writer encoded = peer::encode_frame(peer::AudioFrame{7, payload, follows_pause});
      EXPECT_EQ(peer::parse_call_frame(encoded.get_view()).has_value(), !payload.empty());
    }
  }
}

}  // namespace
}  // namespace cedarline::test
