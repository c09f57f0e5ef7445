#include "peer/call/call_fixture.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

/// The caller's supernodes stand for addresses that it controls. Only the caller names them.
struct AddressPrivacyTest : CallTest {
  AddressPrivacyTest() {
    std::erase_if(world.supernode_addresses, is_of_caller);
    filter = [this](const Packet& packet) {
      leaked_datagram_count +=
          packet.source == callee.host.address && is_of_caller(packet.destination.address) ? 1 : 0;
      return !is_lost(packet);
    };
  }

  static bool is_of_caller(const Address& address) { return address < get_supernode_address(3); }

  /// Leaves the ends only the call routers.
  static bool is_relayed(const Packet& packet) {
    return wire::parse_header(packet.datagram).value().family == wire::Family::relay &&
           !has_type(packet, wire::Family::relay, call::RelayType::signal);
  }

  std::function<bool(const Packet&)> is_lost = [](const Packet&) { return false; };
  int leaked_datagram_count = 0;
};

TEST_F(AddressPrivacyTest, BlockedCallerNamesItsAddressesInVain) {
  world.blocked_callers.insert(caller.user);
  sign_in_both();
  is_lost = is_relayed;
  world.is_directory_up = false;
  const CommandId dial = dial_callee(caller);
  network.run_for(2s);
  world.is_directory_up = true;
  EXPECT_EQ(wait_for_reply(caller, dial), ErrorCode::blocked);
  network.run_for(5s);
  EXPECT_EQ(leaked_datagram_count, 0);
}

/// The caller names addresses of a third party as its attachments, and acknowledges nothing.
struct ThirdPartyTest : CallTest {
  int count_reflected_signals(Duration duration) {
    start_ringing();
    int datagram_count = 0;
    filter = [&](const Packet& packet) {
      datagram_count += packet.source == callee.host.address &&
                                has_type(packet, wire::Family::relay, call::RelayType::signal) &&
                                packet.destination.address.ip == third_party_ip
                            ? 1
                            : 0;
      return packet.destination.address != caller.host.address &&
             packet.destination.address.ip != third_party_ip;
    };
    run_command(callee, CommandKind::answer);
    std::uint16_t port = 0;
    for (const TimePoint end = network.now + duration; network.now < end; network.run_for(20ms)) {
      for (Address& attachment : caller.attachments) {
        attachment = {third_party_ip, ++port};
      }
      caller.manager.handle_change(network.now, overlay::Change::route_changed);
    }
    filter = nullptr;
    return datagram_count;
  }

  std::uint32_t third_party_ip = 500;
};

struct LocalThirdPartyTest : ThirdPartyTest, testing::WithParamInterface<const char*> {
  LocalThirdPartyTest() { third_party_ip = parse_address(GetParam()).value().ip; }
};

TEST_P(LocalThirdPartyTest, ReceivesNoSignal) { EXPECT_EQ(count_reflected_signals(5s), 0); }

// The caller advertises the address at which its supernodes see it.
TEST_P(LocalThirdPartyTest, ReceivesNoProbeOfTheDirectPath) {
  caller.host.address.ip = third_party_ip;
  int probe_count = 0;
  filter = [&](const Packet& packet) {
    const bool is_to_caller = packet.destination.address == caller.host.address;
    probe_count += packet.source == callee.host.address && is_to_caller ? 1 : 0;
    return packet.source != caller.host.address ||
           packet.destination.address != callee.host.address;
  };
  connect_call();
  stream_audio(5s);
  EXPECT_EQ(probe_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Scopes, LocalThirdPartyTest,
                         testing::Values("127.0.0.1:1", "192.168.1.1:1", "169.254.1.1:1",
                                         "224.0.0.1:1"));

TEST_F(ThirdPartyTest, ReceivesFewSignalsHoweverManyStatesNameIt) {
  EXPECT_LT(count_reflected_signals(15s), 250);
}

// Only a datagram to an address can show whether it is a supernode's.
TEST_F(ThirdPartyTest, ExpectedFailureReceivesNothing) {
  EXPECT_EQ(count_reflected_signals(5s), 0);
}

struct RelayOnlyCalleeTest : AddressPrivacyTest {
  RelayOnlyCalleeTest() { callee.is_relay_only = true; }
  ~RelayOnlyCalleeTest() override { EXPECT_EQ(leaked_datagram_count, 0); }
};

/// The callee may run any supernode that it names, so only the caller's attachments may see it.
struct RelayOnlyCallerTest : RelayOnlyCalleeTest {
  RelayOnlyCallerTest() {
    caller.is_relay_only = true;
    is_lost = [this](const Packet& packet) {
      exposed_datagram_count +=
          packet.source == caller.host.address && !is_of_caller(packet.destination.address) ? 1 : 0;
      return false;
    };
  }
  ~RelayOnlyCallerTest() override { EXPECT_EQ(exposed_datagram_count, 0); }

  int exposed_datagram_count = 0;
};

TEST_F(RelayOnlyCallerTest, SendsNothingToTheCalleesSupernodes) {
  connect_call();
  stream_audio(20s);
  expect_gaps_below(50ms);
}

TEST_F(RelayOnlyCallerTest, ConnectsAtRoundTripsOf400Milliseconds) {
  network.one_way_delay = 200ms;
  start_ringing();
  run_command(callee, CommandKind::answer);
  stream_audio(20s);
  expect_gaps_below(50ms);
}

TEST_F(RelayOnlyCallerTest, ConnectsAtRoundTripsOf700Milliseconds) {
  network.one_way_delay = 350ms;
  start_ringing();
  EXPECT_EQ(run_command(callee, CommandKind::answer), std::nullopt);
  stream_audio(20s);
  EXPECT_GT(caller.audio_frames.size(), 850);
  EXPECT_GT(callee.audio_frames.size(), 850);
  expect_gaps_below(50ms);
}

TEST_F(RelayOnlyCallerTest, SurvivesTheLossOfOneRelayAfterAnother) {
  connect_call();
  for (int index = 0; index < 3; ++index) {
    supernodes.erase(caller.path.relays.front());
    stream_audio(4s);
  }
  expect_gaps_below(250ms);
}

TEST_F(RelayOnlyCallerTest, HidesFromACalleeThatIsNotRelayOnly) {
  callee.is_relay_only = false;
  can_punch = true;
  world.supernode_addresses.clear();  // Or the caller would choose spares of its own among them.
  connect_call();
  stream_audio(10s);
  expect_gaps_below(50ms);
  leaked_datagram_count = 0;  // This callee may use the caller's relay.
}

TEST_F(RelayOnlyCallerTest, ProxySendsLittleToAnAddressThatNeverAnswers) {
  sign_in_both();
  const Address third_party{500, 1};
  std::size_t byte_count = 0;
  is_lost = [&](const Packet& packet) {
    byte_count += packet.destination.address == third_party ? packet.datagram.size() : 0;
    return false;
  };
  const Bytes payload(200, 0);
  const wire::Writer datagram =
      call::encode_datagram(call::RelayDatagram{.token = call::Token{7}, .payload = payload});
  call::Reservation message;
  message.mutable_proxied()->set_relay(third_party.to_integer());
  message.mutable_proxied()->set_datagram(datagram.get_view().data(), datagram.size());
  for (int index = 0; index < 500; ++index) {
    caller.port.send_message(network.now,
                             caller.port.connect(network.now, get_supernode_address(0)),
                             link::Channel::relay_server, wire::serialize_message(message));
    network.run_for(20ms);
  }
  EXPECT_GT(byte_count, 0);
  EXPECT_LT(byte_count, 10'000);
}

TEST_F(RelayOnlyCallerTest, LossOfEitherProxyCostsNoLongGap) {
  connect_call();
  for (std::uint32_t index = 0; index < 2; ++index) {
    stream_audio(10s);
    supernodes.erase(get_supernode_address(index));
  }
  stream_audio(10s);
  expect_gaps_below(1s);
}

TEST_F(RelayOnlyCalleeTest, KeepsAStandbyWhileOneRelayAfterAnotherIsLost) {
  connect_call();
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(count_reservations(), 2);
    supernodes.erase(caller.path.relays.front());
    stream_audio(4s);
  }
  EXPECT_EQ(count_reservations(), 2);
  expect_gaps_below(200ms);
}

TEST_F(RelayOnlyCalleeTest, MeetsTheCallerAtASpareWhenAllItsAttachmentsAreLost) {
  std::ranges::reverse(world.supernode_addresses);
  connect_call();
  for (std::uint32_t index = 3; index < 6; ++index) {
    supernodes.erase(get_supernode_address(index));
  }
  stream_audio(5s);
  expect_gaps_below(650ms);
}

TEST_F(RelayOnlyCalleeTest, HangsUpThroughItsOwnAttachments) {
  connect_call();
  is_lost = [&](const Packet& packet) {
    return packet.source == caller.host.address || is_relayed(packet);
  };
  run_command(callee, CommandKind::hang_up);
  EXPECT_EQ(wait_for_end(caller), CallEndReason::remote_hung_up);
}

TEST_F(RelayOnlyCalleeTest, DistantCallerReleasesItsUnusedRelay) {
  network.one_way_delay = 350ms;
  start_ringing();
  run_command(callee, CommandKind::answer);
  stream_audio(20s);
  EXPECT_EQ(count_reservations(), 2);
  expect_gaps_below(50ms);
}

/// The callee is relay-only, and the caller is limited to TCP port 443.
struct FilteredCallerTest : RelayOnlyCalleeTest {
  static constexpr Address relay{200, 443};

  void start_peers() {
    const Address attachment{100, 443};
    for (const Address& address : world.supernode_addresses) {
      supernodes.try_emplace(address, world, address);
    }
    supernodes.try_emplace(relay, world, relay);
    supernodes.try_emplace(attachment, world, attachment);
    filter = [&, count_leaks = filter](Packet& packet) {
      count_leaks(packet);
      return packet.source != caller.host.address || packet.destination.address.port == 443;
    };
    caller.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
    caller.sign_in({attachment});
    callee.sign_in(list_supernodes(3));
    callee.publish_location();
    network.run_for(2s);
  }

  void expect_audio() {
    ASSERT_EQ(wait_for_reply(caller, dial_callee(caller)), std::nullopt);
    run_command(callee, CommandKind::answer);
    stream_audio(1s);
    EXPECT_FALSE(caller.audio_frames.empty());
    EXPECT_FALSE(callee.audio_frames.empty());
  }
};

TEST_F(FilteredCallerTest, CalleeUsesACachedRelayOnPort443) {
  for (std::uint32_t index = 8; index < 30; ++index) {
    world.supernode_addresses.push_back(get_supernode_address(index));
  }
  world.supernode_addresses.push_back(relay);
  start_peers();
  expect_audio();
}

TEST_F(FilteredCallerTest, CalleeAsksTheDirectoryForARelayOnPort443) {
  world.sampled_addresses = {get_supernode_address(6), get_supernode_address(7), relay};
  start_peers();
  expect_audio();
}

TEST_F(FilteredCallerTest, CallWithoutAReachableRelayFailsWithoutARing) {
  start_peers();
  EXPECT_EQ(wait_for_reply(caller, dial_callee(caller)), ErrorCode::unreachable);
  EXPECT_FALSE(wait_for_event(callee, EventKind::ringing, 10s));
  EXPECT_LE(world.sample_request_count, 13);
}

TEST_F(RelayOnlyCalleeTest, TcpCallerThatReachesEveryPortCostsTheDirectoryNoSample) {
  caller.links.get_protocol_selector().set_preferred_protocol(Protocol::tcp);
  connect_call();
  stream_audio(20s);
  EXPECT_EQ(world.sample_request_count, 0);
}

}  // namespace
}  // namespace cedarline::test
