// A supernode sees, and may change, delay or repeat, every datagram of the relay and media
// families.
#include "peer/call/call_fixture.hpp"
#include "protocol/call/handshake.hpp"

namespace cedarline::test {
namespace {

struct HostileSupernodeTest : CallTest {
  void record_packets() {
    filter = [this](const Packet& packet) {
      if (wire::parse_header(packet.datagram)->family != wire::Family::link) {
        packets.push_back(packet);
      }
      return true;
    };
  }

  void replay_packets() {
    filter = nullptr;
    for (const Packet& packet : packets) {
      network.send_packet(packet);
      network.run_for(5ms);
    }
    network.run_for(1s);
  }

  void send_invite(const crypto::SigningKeyPair& keys, const call::Invite& invite) {
    const Bytes payload = call::encode_invite_copy({call::sign_invite(world.suite, keys, invite)});
    const call::RelayDatagram signal{
        .type = call::RelayType::signal, .user = callee.user, .payload = payload};
    network.send_packet(
        {{50, 1}, {get_supernode_address(3)}, to_bytes(call::encode_datagram(signal).get_view())});
    network.run_for(1s);
  }

  std::vector<Packet> packets;
};

TEST_F(HostileSupernodeTest, CannotReadAudio) {
  record_packets();
  connect_call();
  for (const Packet& packet : packets) {
    EXPECT_EQ(as_string_view(packet.datagram).find(audio_text.substr(0, 8)),
              std::string_view::npos);
  }
}

TEST_F(HostileSupernodeTest, CannotReplayAudio) {
  record_packets();
  connect_call();
  network.run_for(1s);
  callee.audio_frames.clear();
  replay_packets();
  EXPECT_TRUE(callee.audio_frames.empty());
  EXPECT_GT(callee.drops.unauthenticated, 90);
}

TEST_F(HostileSupernodeTest, CannotForgeAudioOrSignals) {
  filter = [this](Packet& packet) {
    if (wire::parse_header(packet.datagram)->family == wire::Family::media &&
        packet.datagram.size() > call::notice_size && world.random.draw_bernoulli(0.3)) {
      const std::size_t size = packet.datagram.size() - call::notice_size;
      packet.datagram[call::notice_size + world.random.draw_below(size)] ^= 1;
    }
    return true;
  };
  connect_call();
  stream_audio(5s);
  for (const auto& [sequence, frame] : callee.audio_frames) {
    EXPECT_EQ(as_string_view(frame), audio_text);
  }
  EXPECT_EQ(callee.events.size(), 2);
  EXPECT_GT(callee.drops.unauthenticated, 50);
}

TEST_F(HostileSupernodeTest, ReplayOfAWholeCallRingsNoSession) {
  record_packets();
  connect_call();
  run_command(caller, CommandKind::hang_up);
  network.run_for(10s);
  callee.events.clear();
  replay_packets();
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(3));
  network.run_for(1s);
  replay_packets();
  EXPECT_TRUE(callee.events.empty());
  EXPECT_TRUE(new_device.events.empty());
}

TEST_F(HostileSupernodeTest, ReplayOfAnEarlierCallNeitherAnswersNorEndsALaterOne) {
  record_packets();
  connect_call();
  run_command(callee, CommandKind::hang_up);
  network.run_for(10s);
  filter = nullptr;
  ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  caller.events.clear();
  callee.events.clear();
  replay_packets();
  EXPECT_TRUE(caller.events.empty());
  EXPECT_TRUE(callee.events.empty());
}

TEST_F(HostileSupernodeTest, CannotImpersonateACaller) {
  CallClient owner(world, {3, 1}, "eve");
  owner.sign_in({});
  sign_in_both();
  const crypto::PublicKey key = owner.keys.exchange.public_key;
  send_invite(owner.keys.signing, {caller.session->ticket, call_id, callee.user, key, "ann"});
  send_invite(owner.keys.signing, {owner.session->ticket, call_id, callee.user, key, "ann"});
  crypto::Ticket forged = owner.session->ticket;
  forged.claims.user = caller.user;
  send_invite(owner.keys.signing, {forged, call_id, callee.user, key, "ann"});
  send_invite(caller.keys.signing, {caller.session->ticket, call_id, owner.user, key, "ann"});
  EXPECT_EQ(callee.drops.unauthenticated, 4);
  EXPECT_TRUE(callee.events.empty());
}

TEST_F(HostileSupernodeTest, CannotForgeABusyReply) {
  CallClient owner(world, {3, 1}, "eve");
  owner.sign_in({});
  sign_in_both();
  filter = [&](const Packet& packet) {
    if (!has_type(packet, wire::Family::relay, call::RelayType::signal) ||
        packet.destination.address != get_supernode_address(3)) {
      return true;
    }
    const auto signal = call::parse_relay_datagram(packet.datagram);
    const auto invite = call::verify_invite(world.suite, world.config.network.ticket_keys,
                                            call::parse_invite_copy(signal->payload).signed_invite);
    for (const CallClient* holder : {&owner, &callee}) {
      const Bytes reply = call::sign_invite_reply(world.suite, owner.keys.signing,
                                                  invite.value_or(call::Invite{}).ephemeral_key,
                                                  {holder->session->ticket, 1000, true});
      const call::MediaDatagram notice{
          .type = call::MediaType::signal_reply, .token = signal->token, .payload = reply};
      network.send_packet({packet.destination.address,
                           {packet.source},
                           to_bytes(call::encode_datagram(notice).get_view())});
    }
    return false;
  };
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  EXPECT_GE(caller.drops.unauthenticated, 2);
}

TEST_F(HostileSupernodeTest, CannotRingAnOldSessionByHidingTheNewOne) {
  world.config.policy.location_hints = false;
  sign_in_both();
  world.directory_locations[callee.user].epoch = Epoch{2};
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_TRUE(callee.events.empty());
}

TEST_F(HostileSupernodeTest, RelayThatDropsOnlyAudioIsAvoided) {
  connect_call();
  filter = [relay = caller.path.relays.front()](const Packet& packet) {
    return packet.source != relay ||
           packet.datagram.size() != call::prefix_size + call::packet_size_min +
                                         sizeof(std::uint32_t) + audio_text.size();
  };
  callee.audio_frames.clear();
  stream_audio(60s);
  expect_gaps_below(300ms);
  EXPECT_GT(callee.audio_frames.size(), 58 * 50);
}

}  // namespace
}  // namespace cedarline::test
