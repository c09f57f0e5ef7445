// A dated invite rings without the caller's first packet. mutants/ breaks each of its rules.
#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct DatedInviteTest : CallTest {
  DatedInviteTest() {
    sign_in_both();
    world.index_locations.clear();  // The caller then asks the directory, which dates the invite.
  }

  /// Dials, and withholds the invite and everything else that the caller sends.
  void capture_invite() {
    filter = [this](const Packet& packet) {
      if (invite.datagram.empty() &&
          has_type(packet, wire::Family::relay, call::RelayType::signal) &&
          packet.source == caller.host.address) {
        invite = packet;
      }
      return packet.source != caller.host.address;
    };
    dial_callee(caller);
    ASSERT_TRUE(network.run_until([this] { return !invite.datagram.empty(); }, 1s));
    invite.source = {50, 1};
    // The high byte of the age in milliseconds, which makes the ring overdue.
    invite.datagram.back() = to_milliseconds(peer::ring_delay_max).count() / 256 + 1;
  }

  /// Delivers the invite, and returns whether `client` rings.
  bool deliver_invite(CallClient& client) {
    client.events.clear();
    network.send_packet(invite);
    return wait_for_event(client, EventKind::ringing, 200ms);
  }

  Packet invite;
};

TEST_F(DatedInviteTest, RingsOnceHoweverOftenItIsDelivered) {
  capture_invite();
  ASSERT_TRUE(deliver_invite(callee));
  run_command(callee, CommandKind::reject);
  for (int index = 0; index < 50; ++index) {
    ASSERT_FALSE(deliver_invite(callee)) << index;
  }
}

TEST_F(DatedInviteTest, DoesNotRingAfterABusyReply) {
  world.directory_locations[crypto::derive_user_id("eve")] = {Epoch{1}};
  callee.send_command({.kind = CommandKind::call, .user = "eve", .call_id = call_id});
  capture_invite();
  ASSERT_FALSE(deliver_invite(callee));
  run_command(callee, CommandKind::hang_up);
  EXPECT_FALSE(deliver_invite(callee));
}

TEST_F(DatedInviteTest, DoesNotRingALaterSession) {
  capture_invite();
  ASSERT_TRUE(deliver_invite(callee));
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(3));
  network.run_for(200ms);
  EXPECT_FALSE(deliver_invite(new_device));
}

TEST_F(DatedInviteTest, DialWhoseRingTheCallerMissedRingsTheNextSessionWithTheSameId) {
  capture_invite();
  filter = [this](const Packet& packet) {
    return packet.destination.address != caller.host.address;
  };
  ASSERT_TRUE(deliver_invite(callee));
  callee.session.reset();
  callee.links.set_ticket(nullptr);
  callee.manager.handle_change(network.now, overlay::Change::superseded);
  EXPECT_EQ(wait_for_end(callee, 0s), CallEndReason::superseded);
  CallClient new_device(world, {3, 1}, "bob");
  new_device.sign_in(list_supernodes(3));
  filter = nullptr;
  ASSERT_TRUE(wait_for_event(new_device, EventKind::ringing, command_timeout));
  EXPECT_EQ(new_device.find_event(EventKind::ringing)->call_id, call_id);
  EXPECT_EQ(run_command(new_device, CommandKind::answer), std::nullopt);
  EXPECT_TRUE(wait_for_event(caller, EventKind::call_connected, command_timeout));
}

TEST_F(DatedInviteTest, DialWhoseRejectionTheCallerMissedIsRejectedWithoutASecondRing) {
  capture_invite();
  filter = [this](const Packet& packet) {
    return packet.destination.address != caller.host.address;
  };
  ASSERT_TRUE(deliver_invite(callee));
  EXPECT_EQ(run_command(callee, CommandKind::reject), std::nullopt);
  network.run_for(2s);
  callee.events.clear();
  filter = nullptr;
  EXPECT_EQ(wait_for_end(caller, command_timeout), CallEndReason::rejected);
  EXPECT_FALSE(wait_for_event(callee, EventKind::ringing, command_timeout));
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
  EXPECT_NE(callee.find_event(EventKind::ringing), nullptr) << "a new dial may reuse the call_id";
}

TEST_F(DatedInviteTest, DoesNotRingAfterItWasWithheld) {
  capture_invite();
  network.run_for(call::invite_age_max);
  EXPECT_FALSE(deliver_invite(callee));
}

TEST_F(DatedInviteTest, RingEndsIfTheCallerNeverConfirmsIt) {
  capture_invite();
  ASSERT_TRUE(deliver_invite(callee));
  EXPECT_EQ(wait_for_end(callee, command_timeout), CallEndReason::connection_lost);
}

TEST_F(DatedInviteTest, HangUpBeforeTheReplyEndsTheRingWithTheFirstPacket) {
  dial_callee(caller);
  network.run_for(5 * network.one_way_delay);
  run_command(caller, CommandKind::hang_up);
  EXPECT_EQ(wait_for_end(callee, 3 * network.one_way_delay), CallEndReason::remote_hung_up);
  network.run_for(10s);
  EXPECT_EQ(caller.poll_timeout(), no_deadline);
}

// At this distance the ring waits for the first packet.
TEST_F(CallTest, HangUpBeforeTheReplyReachesTheCallee) {
  network.one_way_delay = 100ms;
  sign_in_both();
  dial_callee(caller);
  network.run_for(5 * network.one_way_delay);
  run_command(caller, CommandKind::hang_up);
  EXPECT_TRUE(network.run_until([&] { return count_reservations() > 0; }, 1s));
  EXPECT_FALSE(wait_for_event(callee, EventKind::ringing, 10s));
  EXPECT_EQ(caller.poll_timeout(), no_deadline);
}

}  // namespace
}  // namespace cedarline::test
