#include <gtest/gtest.h>

#include "link/uplink_scheduler.hpp"
#include "protocol/call/messages.pb.h"
#include "support/call_world.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

using call::MediaType;
using call::RelayType;
using call::Side;

constexpr Address supernode_address{100, 1};
constexpr Address guest_address{2, 1};
constexpr Address third_party_address{3, 1};
constexpr crypto::ShortKey secret{1};
constexpr ByteArray<125> payload{};

struct RelayTest : testing::Test {
  RelayTest() {
    owner.sign_in({supernode_address});
    network.run_for(1s);
    network.filter = [this](const Packet& packet) {
      if (packet.source == supernode_address) {
        received[packet.destination.address].push_back(packet.datagram);
      }
      return true;
    };
  }

  bool reserve_relay(CallClient& client, const crypto::ShortKey& key,
                     call::Reservation::Purpose purpose = call::Reservation::STANDBY,
                     call::Token rendezvous_token = {}) {
    call::Reservation request;
    request.set_rendezvous_token(to_underlying(rendezvous_token));
    request.set_purpose(purpose);
    request.set_secret(key.data(), key.size());
    std::optional<bool> is_granted;
    client.port.send_request(
        network.now, client.port.connect(network.now, supernode_address),
        link::Channel::relay_server, wire::serialize_message(request), 1s,
        [&](TimePoint, std::optional<ByteView> response) {
          is_granted =
              response && wire::parse_message<call::ReservationResult>(*response)->is_granted();
        });
    network.run_until([&] { return is_granted.has_value(); }, 2s);
    received.clear();
    return is_granted.value();
  }

  void send_datagram(const Address& source, call::RelayDatagram datagram) {
    datagram.payload = payload;
    supernode.handle_datagram(network.now, {source}, call::encode_datagram(datagram).get_view());
  }

  void send_data(const Address& source, Side side, const crypto::ShortKey& key = secret) {
    send_datagram(source, {.type = RelayType::data, .token = call::derive_token(key, side)});
  }

  void send_bind(const Address& source, call::Cookie cookie, const crypto::ShortKey& key = secret) {
    const call::Token token = call::derive_token(key, Side::guest);
    send_datagram(source,
                  {RelayType::bind, token, cookie, call::compute_bind_tag(key, token, cookie)});
  }

  call::Cookie fetch_cookie(const Address& source) {
    send_datagram(source, {.type = RelayType::signal});
    const call::Cookie cookie = call::parse_media_datagram(received[source].back())->cookie;
    received[source].pop_back();
    return cookie;
  }

  void start_call(std::uint8_t index) {
    send_bind(guest_address, fetch_cookie(guest_address), {index});
    send_data(owner.host.address, Side::owner, {index});
  }

  std::ptrdiff_t count_received(const Address& address, MediaType type) {
    return std::ranges::count_if(received[address], [type](const Bytes& datagram) {
      const auto header = wire::parse_header(datagram);
      return header->family == wire::Family::media && header->type == to_underlying(type);
    });
  }

  CallWorld world;
  TestNetwork& network = world.network;
  CallSupernode supernode{world, supernode_address};
  CallClient owner{world, {1, 1}, "ann"};
  std::map<Address, std::vector<Bytes>> received;
};

TEST_F(RelayTest, ForwardsOnlyBetweenValidatedEnds) {
  send_data(guest_address, Side::guest);
  EXPECT_EQ(count_received(guest_address, MediaType::unknown_reservation), 1);
  ASSERT_TRUE(reserve_relay(owner, secret));
  send_data(guest_address, Side::guest);
  send_data(owner.host.address, Side::owner);
  EXPECT_EQ(count_received(guest_address, MediaType::challenge), 1);
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 0);
  EXPECT_EQ(count_received(owner.host.address, MediaType::packet), 0);

  send_bind(guest_address, fetch_cookie(guest_address));
  send_data(owner.host.address, Side::owner);
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 1);
  EXPECT_EQ(count_received(owner.host.address, MediaType::packet), 1);
}

TEST_F(RelayTest, CannotBeUsedToReflectTrafficAtAThirdParty) {
  ASSERT_TRUE(reserve_relay(owner, secret));
  send_bind(third_party_address, fetch_cookie(guest_address));
  send_data(owner.host.address, Side::owner);
  ASSERT_EQ(received[third_party_address].size(), 1);
  EXPECT_EQ(received[third_party_address].front().size(), call::notice_size);
}

TEST_F(RelayTest, TokenWithoutTheSecretCannotMoveAnEnd) {
  ASSERT_TRUE(reserve_relay(owner, secret));
  send_bind(guest_address, fetch_cookie(guest_address));
  send_datagram(third_party_address, {RelayType::bind, call::derive_token(secret, Side::guest),
                                      fetch_cookie(third_party_address)});
  send_data(owner.host.address, Side::owner);
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 1);
  EXPECT_TRUE(received[third_party_address].empty());
}

TEST_F(RelayTest, RendezvousReachesOnlyTheOwnerAtABoundedRateWhileItsReservationLasts) {
  constexpr call::Token token{77};
  ASSERT_TRUE(reserve_relay(owner, secret, call::Reservation::RECOVERY, token));
  for (int index = 0; index < 100; ++index) {
    send_datagram(third_party_address, {RelayType::rendezvous, token});
  }
  EXPECT_EQ(count_received(owner.host.address, MediaType::rendezvous), 5);
  EXPECT_TRUE(received[third_party_address].empty());
  network.run_for(call::reservation_idle_timeout + 1s);
  received.clear();
  for (const call::Token unknown_token : {token, call::Token{}}) {
    send_datagram(third_party_address, {RelayType::rendezvous, unknown_token});
  }
  EXPECT_TRUE(received[owner.host.address].empty());
  EXPECT_EQ(count_received(third_party_address, MediaType::unknown_reservation), 2);
}

TEST_F(RelayTest, RefusesAClientWithoutATicket) {
  CallClient anonymous(world, guest_address, "eve");
  EXPECT_FALSE(reserve_relay(anonymous, secret));
}

TEST_F(RelayTest, LimitsTheRateOfOneEnd) {
  ASSERT_TRUE(reserve_relay(owner, secret));
  send_bind(guest_address, fetch_cookie(guest_address));
  for (int index = 0; index < 1000; ++index) {
    send_data(owner.host.address, Side::owner);
  }
  EXPECT_GT(count_received(guest_address, MediaType::packet), 100);
  EXPECT_LT(count_received(guest_address, MediaType::packet), 250);
}

TEST_F(RelayTest, ShortUplinkGoesToCallsInProgressThenToNewCallsThenToStandbys) {
  // Control traffic of 140 kbit/s leaves room for one call; a second must displace it.
  link::UplinkScheduler uplink(network.add_host({9, 1}), 380);
  supernode.context.uplink = &uplink;
  supernode.relay.set_pool_utilization(0.5);
  for (Duration elapsed{}; elapsed < 20s; elapsed += 20ms) {
    uplink.advance_time(network.now + elapsed);
    uplink.send_in_class({}, Bytes(322), TrafficClass::attachment);
  }
  for (std::uint8_t index = 0; index < 5; ++index) {
    EXPECT_EQ(reserve_relay(owner, {index}), index < 4);
  }
  EXPECT_EQ(supernode.utilization, 1);
  EXPECT_TRUE(reserve_relay(owner, {5}, call::Reservation::FIRST_PATH));
  start_call(5);
  EXPECT_FALSE(reserve_relay(owner, {6}, call::Reservation::FIRST_PATH));
  EXPECT_TRUE(reserve_relay(owner, {6}, call::Reservation::RECOVERY));
  supernode.relay.set_pool_utilization(1);
  EXPECT_TRUE(reserve_relay(owner, {7}, call::Reservation::FIRST_PATH));
  start_call(6);
  EXPECT_EQ(count_received(owner.host.address, MediaType::draining), 0);
  start_call(0);
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 2);
  EXPECT_GT(count_received(owner.host.address, MediaType::draining), 0);
}

TEST_F(RelayTest, BacklogOfPresenceHasTheUplinkBeforeNewCallsButEndsNone) {
  link::UplinkScheduler uplink(network.add_host({9, 1}), 1000);
  supernode.context.uplink = &uplink;
  supernode.relay.set_pool_utilization(1);
  ASSERT_TRUE(reserve_relay(owner, {0}, call::Reservation::FIRST_PATH));
  uplink.set_presence_demand_kbps(900);
  EXPECT_FALSE(reserve_relay(owner, {1}, call::Reservation::FIRST_PATH));
  EXPECT_TRUE(reserve_relay(owner, {1}, call::Reservation::RECOVERY));
  start_call(0);
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 1);
  uplink.set_presence_demand_kbps(0);
  EXPECT_TRUE(reserve_relay(owner, {2}, call::Reservation::FIRST_PATH));
}

TEST_F(RelayTest, RevokesAStandbyThatWouldExceedTheCeilingAtTheLowRate) {
  for (std::uint8_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(reserve_relay(owner, {index}));
  }
  world.config.supernode.uplink_kbps = 130;
  for (std::uint8_t index = 0; index < 4; ++index) {
    start_call(index);
    EXPECT_EQ(count_received(owner.host.address, MediaType::unknown_reservation), index / 3);
  }
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 3);
}

TEST_F(RelayTest, CallsMayUseTheUplinkThatControlTrafficLeaves) {
  world.config.supernode.uplink_kbps = 1000;
  for (std::uint8_t index = 0; index < 5; ++index) {
    ASSERT_TRUE(reserve_relay(owner, {index}, call::Reservation::FIRST_PATH));
    start_call(index);
  }
  EXPECT_FALSE(reserve_relay(owner, {5}, call::Reservation::RECOVERY));
}

TEST_F(RelayTest, CallThatCannotLowerItsRateRegainsTheFullRateFromOneThatCan) {
  for (std::uint8_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(reserve_relay(owner, {index}));
    start_call(index);
  }
  world.config.supernode.uplink_kbps = 390;
  const auto expect_limited_call = [&](std::uint8_t expected_index) {
    received.clear();
    network.run_for(1s);
    ASSERT_EQ(count_received(guest_address, MediaType::draining), 1);
    EXPECT_EQ(call::parse_media_datagram(received[guest_address].back())->token,
              call::derive_token({expected_index}, Side::guest));
  };
  const auto send_frames = [&](RelayType last_type) {
    send_data(owner.host.address, Side::owner, {0});
    send_data(owner.host.address, Side::owner, {1});
    send_datagram(owner.host.address, {last_type, call::derive_token({2}, Side::owner)});
    network.run_for(1s);
  };
  send_frames(RelayType::data);
  expect_limited_call(2);
  send_frames(RelayType::fixed_rate_data);
  expect_limited_call(1);
}

struct SmallerUplinkTest : RelayTest {
  /// Three calls keep sending at the full rate while the uplink falls to `uplink_kbps`.
  void expect_full_rate_calls(std::uint32_t uplink_kbps, std::uint8_t full_rate_count) {
    for (std::uint8_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(reserve_relay(owner, {index}));
      start_call(index);
    }
    world.config.supernode.uplink_kbps = uplink_kbps;
    send_data(owner.host.address, Side::owner, {0});
    EXPECT_EQ(count_received(guest_address, MediaType::draining), 3 - full_rate_count);
    EXPECT_EQ(count_received(owner.host.address, MediaType::draining), 3 - full_rate_count);
    count_forwarded_frames(1s);
    const std::array frame_counts = count_forwarded_frames(4s);
    for (std::uint8_t index = 0; index < 3; ++index) {
      // The low rate's allowance is 19 of these packets a second, and that of probes is 5.
      EXPECT_GE(frame_counts[index], index < full_rate_count ? 200 : 4 * 19) << +index;
      EXPECT_LE(frame_counts[index], index < full_rate_count ? 200 : 4 * (19 + 5)) << +index;
    }
  }

  std::array<std::ptrdiff_t, 3> count_forwarded_frames(Duration duration) {
    std::array<std::ptrdiff_t, 3> frame_counts{};
    for (const TimePoint end = network.now + duration; network.now < end;) {
      for (std::uint8_t index = 0; index < 3; ++index) {
        received.clear();
        send_data(owner.host.address, Side::owner, {index});
        frame_counts[index] += count_received(guest_address, MediaType::packet);
      }
      network.run_for(audio_frame_interval);
    }
    return frame_counts;
  }
};

// A call takes 135 kbit/s, or 30 at the low rate. Calls may take 306 of these 390.
TEST_F(SmallerUplinkTest, LimitsOneCallIfTwoFitBesideIt) { expect_full_rate_calls(390, 2); }

// Of these 360, they may take 282: two at the full rate would end the third.
TEST_F(SmallerUplinkTest, LimitsTwoCallsRatherThanEndingOne) { expect_full_rate_calls(360, 1); }

TEST_F(RelayTest, CopiesOfAudioOnAStandbyYieldToQueuedControlTraffic) {
  link::UplinkScheduler uplink(network.add_host({9, 1}), 5000);
  supernode.context.uplink = &uplink;
  ASSERT_TRUE(reserve_relay(owner, secret));
  send_bind(guest_address, fetch_cookie(guest_address));
  const auto count_forwarded_copies = [&] {
    received.clear();
    for (int frame = 0; frame < 100; ++frame) {
      send_datagram(owner.host.address,
                    {RelayType::standby_data, call::derive_token(secret, Side::owner)});
      network.run_for(audio_frame_interval);
    }
    return count_received(guest_address, MediaType::packet);
  };
  EXPECT_EQ(count_forwarded_copies(), 100);
  while (uplink.is_idle()) {
    uplink.send_in_class({}, Bytes(1000), TrafficClass::presence);
  }
  EXPECT_NEAR(count_forwarded_copies(), 10, 5);  // The allowance for probes.
}

TEST_F(RelayTest, StandbyFloodNeitherFillsTheUplinkNorHarmsACall) {
  world.config.supernode.uplink_kbps = 380;
  ASSERT_TRUE(reserve_relay(owner, secret));
  ASSERT_TRUE(reserve_relay(owner, {2}));
  send_bind(guest_address, fetch_cookie(guest_address));
  send_bind(third_party_address, fetch_cookie(third_party_address), {2});
  for (int frame = 0; frame < 500; ++frame) {
    for (int copy = 0; copy < 10; ++copy) {
      send_datagram(owner.host.address,
                    {RelayType::standby_data, call::derive_token({2}, Side::owner)});
    }
    send_data(owner.host.address, Side::owner);
    network.run_for(audio_frame_interval);
  }
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 500);
  EXPECT_LT(count_received(third_party_address, MediaType::packet), 1500);
}

TEST_F(RelayTest, BoundsAndExpiresTheReservationsOfOneUser) {
  for (std::uint8_t index = 0; index < 20; ++index) {
    EXPECT_TRUE(reserve_relay(owner, {index}));
  }
  EXPECT_EQ(supernode.relay.get_reservation_count(), supernode::reservations_per_user_max);
  network.run_for(call::reservation_idle_timeout + 1s);
  EXPECT_EQ(supernode.relay.get_reservation_count(), 0);
  EXPECT_EQ(supernode.utilization, 0);
  EXPECT_EQ(supernode.relay.poll_timeout(), no_deadline);
}

TEST_F(RelayTest, UnansweredInvitesReplaceNeitherACallNorItsStandby) {
  ASSERT_TRUE(reserve_relay(owner, {0}));
  ASSERT_TRUE(reserve_relay(owner, {1}));
  start_call(0);
  send_bind(guest_address, fetch_cookie(guest_address), {1});
  const link::Message reply{.source = {owner.host.address}, .session = link::SessionId{owner.user}};
  for (std::uint8_t index = 2; index < 20; ++index) {
    network.run_for(10ms);
    supernode.relay.reserve_provisionally(network.now, reply, {index});
  }
  // A callee reserves explicitly if its router has no room.
  for (std::uint8_t index = 20; index < 30; ++index) {
    ASSERT_TRUE(reserve_relay(owner, {index}));
  }
  supernode.relay.reserve_provisionally(network.now, reply, {30});
  for (const std::uint8_t index : {0, 1, 30}) {
    received.clear();
    send_data(owner.host.address, Side::owner, {index});
    EXPECT_EQ(count_received(guest_address, MediaType::packet), index < 2 ? 1 : 0);
    EXPECT_EQ(count_received(owner.host.address, MediaType::unknown_reservation),
              index < 2 ? 0 : 1);
  }
}

TEST_F(RelayTest, OnlyTheOwnersClosingDataReleasesTheReservation) {
  ASSERT_TRUE(reserve_relay(owner, secret));
  send_bind(guest_address, fetch_cookie(guest_address));
  for (const Side side : {Side::guest, Side::owner}) {
    EXPECT_EQ(supernode.relay.get_reservation_count(), 1);
    send_datagram(side == Side::owner ? owner.host.address : guest_address,
                  {.type = RelayType::closing_data, .token = call::derive_token(secret, side)});
    network.run_for(call::closing_linger + 1s);
  }
  EXPECT_EQ(count_received(guest_address, MediaType::packet), 1);
  EXPECT_EQ(supernode.relay.get_reservation_count(), 0);
}

TEST_F(RelayTest, CountsTruncatedDatagrams) {
  for (const RelayType type : {RelayType::data, RelayType::bind, RelayType::signal}) {
    supernode.handle_datagram(network.now, {guest_address},
                              call::encode_datagram(call::RelayDatagram{type}).get_view());
  }
  EXPECT_EQ(supernode.drops.malformed, 3);
  EXPECT_TRUE(received.empty());
}

struct CallRouterTest : RelayTest {
  void send_signal(const Address& source, call::Cookie cookie = {}) {
    send_datagram(source, {.type = RelayType::signal, .cookie = cookie, .user = owner.user});
  }

  void send_reply(CallClient& client, std::size_t size) {
    call::RoutedSignal reply;
    reply.set_return_id(1);
    reply.set_payload(std::string(size, 'x'));
    client.port.send_message(network.now, client.port.connect(network.now, supernode_address),
                             link::Channel::call_router, wire::serialize_message(reply));
    network.run_for(200ms);
  }
};

TEST_F(CallRouterTest, SignalAllowsOneReplyOfAtMostItsSizeFromItsRecipient) {
  CallClient other(world, guest_address, "eve");
  other.sign_in({supernode_address});
  send_signal(third_party_address);
  send_reply(other, payload.size());
  send_reply(owner, payload.size() + 1);
  EXPECT_TRUE(received[third_party_address].empty());
  send_reply(owner, payload.size());
  send_reply(owner, 1);
  ASSERT_EQ(received[third_party_address].size(), 1);
  EXPECT_LE(received[third_party_address].front().size(),
            call::signal_prefix_size + payload.size());
}

TEST_F(CallRouterTest, NoticeAndReplyOfAHeldSignalTogetherAreNoLargerThanIt) {
  CallClient callee(world, guest_address, "eve");
  send_datagram(third_party_address, {.type = RelayType::signal, .user = callee.user});
  callee.sign_in({supernode_address});
  network.run_for(500ms);
  send_reply(callee, payload.size());
  send_reply(callee, payload.size() - call::notice_size);
  const std::vector<Bytes>& answers = received[third_party_address];
  ASSERT_EQ(answers.size(), 2);
  EXPECT_LE(answers[0].size() + answers[1].size(), call::signal_prefix_size + payload.size());
}

TEST_F(CallRouterTest, NoticesForAbsentUsersTakeASmallShareOfTheUplink) {
  world.config.supernode.uplink_kbps = 1000;
  for (std::uint64_t index = 0; index < 3000; ++index) {
    send_datagram(third_party_address, {.type = RelayType::signal, .user = UserId{index}});
  }
  const auto notice_count = count_received(third_party_address, MediaType::not_attached);
  EXPECT_GT(notice_count, 0);
  EXPECT_LT(notice_count, 50);
  send_signal(guest_address);
  EXPECT_EQ(received[owner.host.address].size(), 1);
}

TEST_F(CallRouterTest, FloodDoesNotLockOutAValidatedCaller) {
  const call::Cookie flood_cookie = fetch_cookie(third_party_address);
  for (std::uint32_t index = 0; index < 5000; ++index) {
    send_signal({1000 + index, 1});
    send_signal(third_party_address, flood_cookie);
  }
  const std::size_t delivered_count = received[owner.host.address].size();
  EXPECT_LE(delivered_count, 30);
  send_signal(guest_address);
  ASSERT_EQ(count_received(guest_address, MediaType::challenge), 1);
  send_signal(guest_address, call::parse_media_datagram(received[guest_address].back())->cookie);
  EXPECT_EQ(received[owner.host.address].size(), delivered_count + 1);
}

}  // namespace
}  // namespace cedarline::test
