#include "link/link_table.hpp"

#include <gtest/gtest.h>

#include "link/oversized_payloads.hpp"
#include "support/test_network.hpp"
#include "support/tickets.hpp"

namespace cedarline::link {
namespace {

using test::Packet;

constexpr Address client_address{1, 100};
constexpr Address server_address{2, 200};
constexpr Address third_party_address{3, 300};
constexpr SessionId client_session{UserId{7}, Epoch{3}};

struct World {
  const crypto::Suite& suite = crypto::get_sodium_suite();
  SeededRandom random{1};
  crypto::SigningKeyPair directory_keys = suite.derive_signing_keys({1});
  test::TestNetwork network;
};

/// Records messages and echoes requests.
struct EchoNode final : Handler {
  EchoNode(World& world, test::TestNetwork::Host& host, Channel channel)
      : keys(crypto::generate_session_keys(world.suite, world.random)),
        table({host,
               world.random,
               world.suite,
               keys.exchange,
               {&world.directory_keys.public_key, 1},
               drops}),
        port(table, channel, *this) {
    host.node = &table;
  }

  void handle_message(TimePoint now, const Message& message) override {
    payloads.emplace_back(as_string_view(message.payload));
    last_session = message.session;
    last_source = message.source;
    if (message.request) {
      port.send_response(now, *message.request, message.payload);
    }
  }

  Bytes handle_preview(TimePoint /*now*/, ByteView preview) override {
    last_preview = as_string_view(preview);
    return to_bytes(as_byte_view(early_response));
  }

  std::string early_response;
  std::string last_preview;
  crypto::SessionKeys keys;
  DropCounters drops;
  LinkTable table;
  Port port;
  std::vector<std::string> payloads;
  std::optional<SessionId> last_session;
  Endpoint last_source;
};

struct LinkTest : testing::Test, World {
  LinkTest() { install_ticket(directory_keys, client.keys.exchange.public_key); }

  void install_ticket(const crypto::SigningKeyPair& signer, const crypto::PublicKey& exchange_key) {
    const crypto::TicketClaims claims{client_session.user, client_session.epoch, exchange_key};
    ticket = crypto::issue_tickets(suite, signer, random, {&claims, 1}).front();
    client.table.set_ticket(&ticket);
  }

  /// Returns whether the server echoed `text` within 3 s.
  bool exchange_request(const std::string& text) {
    std::optional<bool> is_echoed;
    client.port.send_request(network.now, client.port.connect(network.now, server_address),
                             server_channel, as_byte_view(text), 3s,
                             [&](TimePoint, std::optional<ByteView> response) {
                               is_echoed = response && as_string_view(*response) == text;
                             });
    EXPECT_TRUE(network.run_until([&] { return is_echoed.has_value(); }, 3s));
    return is_echoed.value_or(false);
  }

  void capture_packets() {
    network.filter = [this](Packet& packet) {
      packets.push_back(packet);
      return true;
    };
  }

  Channel server_channel = Channel::attachment_server;
  test::TestNetwork::Host& client_host = network.add_host(client_address);
  test::TestNetwork::Host& server_host = network.add_host(server_address);
  EchoNode client{*this, client_host, Channel::attachment_client};
  std::optional<EchoNode> server{std::in_place, *this, server_host, server_channel};
  crypto::Ticket ticket;
  std::vector<Packet> packets;
};

struct PreviewTest : LinkTest {
  /// Returns the response to "request".
  std::string exchange_with_preview() {
    std::optional<std::string> result;
    client.port.send_request(
        network.now, client.port.connect(network.now, server_address), server_channel,
        as_byte_view("request"), 3s,
        [&](TimePoint, std::optional<ByteView> response) {
          result = as_string_view(response.value_or(ByteView()));
        },
        as_byte_view("preview"));
    if (sends_message) {
      client.port.send_message(network.now, client.port.connect(network.now, server_address),
                               server_channel, as_byte_view("message"));
    }
    network.run_until([&] { return result.has_value(); }, 3s);
    return result.value_or("");
  }

  bool sends_message = false;
};

TEST_F(PreviewTest, EarlyResponseTakesOneRoundTripAndIsNoLargerThanTheHello) {
  server->early_response = std::string(early_response_size_max, 'x');
  capture_packets();
  EXPECT_EQ(exchange_with_preview(), server->early_response);
  network.run_for(5s);
  EXPECT_EQ(server->last_preview, "preview");
  EXPECT_TRUE(server->payloads.empty());
  ASSERT_EQ(packets.size(), 2);
  EXPECT_LE(packets[1].datagram.size(), packets[0].datagram.size());
  EXPECT_TRUE(exchange_request("later"));
}

TEST_F(PreviewTest, EmptyOrOversizedEarlyResponseLeadsToTheHandshake) {
  EXPECT_EQ(exchange_with_preview(), "request");
  client.table.set_ticket(&ticket);
  server->early_response = std::string(early_response_size_max + 1, 'x');
  EXPECT_EQ(exchange_with_preview(), "request");
}

TEST_F(PreviewTest, EstablishedLinkSendsNoPreview) {
  server->early_response = "refused";
  ASSERT_TRUE(exchange_request("first"));
  EXPECT_EQ(exchange_with_preview(), "request");
  EXPECT_EQ(server->last_preview, "");
}

TEST_F(PreviewTest, OtherTransmissionGetsItsLinkWithoutATimeout) {
  server->early_response = "refused";
  sends_message = true;
  EXPECT_EQ(exchange_with_preview(), "refused");
  network.run_for(80ms);
  EXPECT_EQ(server->payloads, std::vector<std::string>{"message"});
}

TEST_F(PreviewTest, EarlyResponseAnswersNoRequestWithoutAPreview) {
  network.filter = [](Packet& packet) {
    if (packet.datagram.at(2) == to_underlying(DatagramType::cookie)) {
      packet.datagram.at(2) = to_underlying(DatagramType::early_response);
    }
    return true;
  };
  bool has_response = false;
  client.port.send_request(
      network.now, client.port.connect(network.now, server_address), server_channel, {}, 1s,
      [&](TimePoint, std::optional<ByteView> response) { has_response = response.has_value(); });
  network.run_for(2s);
  EXPECT_FALSE(has_response);
}

TEST_F(LinkTest, OversizedPayloadIsDropped) {
  const std::string oversized(payload_size_max + 1, 'x');
  const LinkId link = client.port.connect(network.now, server_address);
  client.port.send_message(network.now, link, server_channel, as_byte_view(oversized));
  client.port.send_response(network.now, {link, 1}, as_byte_view(oversized));
  EXPECT_FALSE(exchange_request(oversized));
  EXPECT_TRUE(server->payloads.empty());
  EXPECT_TRUE(exchange_request(oversized.substr(1)));
  EXPECT_EQ(oversized_payload_count.exchange(0), 3);
}

// The cookie has waited in the socket, and is read before any timer runs.
TEST_F(LinkTest, PauseOfAnyLengthDuringAHandshakeEndsInAWorkingLink) {
  for (Duration pause = 500ms; pause < 2min; pause += 500ms) {
    network.run_for(10min);
    client.table.handle_timeout(network.now);
    packets.clear();
    capture_packets();
    client.port.send_request(network.now, client.port.connect(network.now, server_address),
                             server_channel, {}, 3s, {});
    client_host.node = nullptr;
    network.run_for(pause);
    client_host.node = &client.table;
    const Packet cookie = packets.at(1);
    client.table.handle_datagram(network.now, {server_address, Protocol::udp}, cookie.datagram);
    ASSERT_TRUE(exchange_request("after the pause")) << pause / 1ms << " ms";
  }
}

TEST_F(LinkTest, FirstRequestTakesTwoRoundTripsAndNamesTheSession) {
  const TimePoint start_time = network.now;
  ASSERT_TRUE(exchange_request("first"));
  EXPECT_EQ(network.now - start_time, 100ms);
  EXPECT_EQ(server->last_session, client_session);
  EXPECT_EQ(client.port.get_rtt(client.port.connect(network.now, server_address)), 50ms);
}

/// The responses to one request are lost.
struct LinkBacklogTest : LinkTest {
  void SetUp() override {
    ASSERT_TRUE(exchange_request("first"));
    server->payloads.clear();
    network.filter = [this](Packet& packet) {
      const bool is_request = packet.destination.address == server_address;
      request_count += is_request ? 1 : 0;
      return is_request;
    };
  }

  /// `table` reads datagrams that have waited for `delay` throughout.
  void run_request(LinkTable& table, Duration delay, Duration duration) {
    client.port.send_request(network.now, client.port.connect(network.now, server_address),
                             server_channel, as_byte_view("second"), 5s, {});
    for (; duration > 0s; duration -= 10ms) {
      table.set_queue_delay(network.now, delay);
      network.run_for(10ms);
    }
  }

  int request_count = 0;
};

TEST_F(LinkBacklogTest, CopyThatWaitedBehindItsOriginalIsNotHandled) {
  run_request(server->table, 1s, 600ms);
  EXPECT_GT(request_count, 2);
  EXPECT_EQ(server->payloads.size(), 1);
  network.run_for(2s);
  EXPECT_GT(server->payloads.size(), 1);
}

TEST_F(LinkBacklogTest, RequestIsNotRepeatedWhileItsResponseMayBeUnread) {
  run_request(client.table, 1s, 900ms);
  EXPECT_EQ(request_count, 1);
  network.run_for(400ms);
  EXPECT_GT(request_count, 1);
}

TEST_F(LinkTest, HandshakeBeforeTheTicketSavesTheFirstRequestARoundTrip) {
  client.table.set_ticket(nullptr);
  client.table.start_handshake(network.now, server_address);
  network.run_for(1s);
  client.table.set_ticket(&ticket);
  const TimePoint start_time = network.now;
  ASSERT_TRUE(exchange_request("first"));
  EXPECT_EQ(network.now - start_time, 50ms);
  EXPECT_EQ(server->last_session, client_session);
}

TEST_F(LinkTest, EstablishedLinkOutlivesTheRetirementAndTheRenewalOfItsTicket) {
  ASSERT_TRUE(exchange_request("first"));
  for (const bool is_retired : {true, false}) {
    client.table.set_ticket_retired(is_retired);
    const TimePoint start_time = network.now;
    ASSERT_TRUE(exchange_request("next"));
    EXPECT_EQ(network.now - start_time, 50ms);
    EXPECT_EQ(server->last_session, client_session);
  }
}

TEST_F(LinkTest, NewLinkHasNoSessionUntilItsRetiredTicketIsRenewed) {
  client.table.set_ticket_retired(true);
  EXPECT_FALSE(exchange_request("retired"));
  EXPECT_TRUE(server->payloads.empty());
  client.table.set_ticket_retired(false);
  ASSERT_TRUE(exchange_request("renewed"));
  EXPECT_EQ(server->last_session, client_session);
}

TEST_F(LinkTest, LargestPayloadOpensALinkAndIsEncrypted) {
  capture_packets();
  ASSERT_TRUE(exchange_request(std::string(payload_size_max, 'x')));
  for (const Packet& packet : packets) {
    EXPECT_EQ(as_string_view(packet.datagram).find("xxxxxxxx"), std::string_view::npos);
  }
}

TEST_F(LinkTest, LargestRequestAndResponseCrossAPathThatDropsLargeDatagrams) {
  network.filter = [](Packet& packet) { return packet.datagram.size() <= 900; };
  std::string text(payload_size_max, 'x');
  std::ranges::generate(text, [&] { return static_cast<char>(random()); });
  EXPECT_TRUE(exchange_request(text));
  EXPECT_TRUE(exchange_request(text.substr(1)));
  EXPECT_EQ(server->drops.malformed + client.drops.malformed, 0);
}

TEST(FrameReassembler, JoinsOnlyTheHalvesOfOneFrameAndDropsTheOldest) {
  FrameReassembler reassembler;
  EXPECT_FALSE(reassembler.add_half({LinkId{1}, 0, false, {2}}));
  EXPECT_FALSE(reassembler.add_half({LinkId{2}, 0, true, {3}}));
  EXPECT_FALSE(reassembler.add_half({LinkId{1}, 1, true, {4}}));
  EXPECT_EQ(reassembler.add_half({LinkId{1}, 0, true, {1}}), Bytes({1, 2}));
  for (std::uint32_t id = 1; id < FrameReassembler::halves_max; ++id) {
    EXPECT_FALSE(reassembler.add_half({LinkId{3}, id, true, {}}));
  }
  EXPECT_EQ(reassembler.add_half({LinkId{1}, 1, false, {5}}), Bytes({4, 5}));
  EXPECT_FALSE(reassembler.add_half({LinkId{2}, 0, false, {6}}));
}

TEST_F(LinkTest, OnlyALinkOfThePresenceIndexAloneExpiresEarly) {
  const auto measure_exchange_after_pause = [&] {
    EXPECT_TRUE(exchange_request("first"));
    network.run_for(2 * index_link_idle_timeout);
    const TimePoint start_time = network.now;
    EXPECT_TRUE(exchange_request("second"));
    return network.now - start_time;
  };
  server_channel = Channel::presence_index;
  server.emplace(*this, server_host, server_channel);
  EXPECT_EQ(measure_exchange_after_pause(), 100ms);
  client.port.send_message(network.now, client.port.connect(network.now, server_address),
                           Channel::call_router, {});
  EXPECT_EQ(measure_exchange_after_pause(), 50ms);
}

TEST_F(LinkTest, RequestsSurviveLoss) {
  network.filter = [&](Packet&) { return !random.draw_bernoulli(0.15); };
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(exchange_request(std::to_string(index)));
  }
}

TEST_F(LinkTest, FallsBackToTcpWhereUdpIsBlocked) {
  network.filter = [](Packet& packet) { return packet.destination.protocol != Protocol::udp; };
  ASSERT_TRUE(exchange_request("text"));
  EXPECT_EQ(server->last_source.protocol, Protocol::tcp_accepted);
}

TEST_F(LinkTest, SilentResponderDrawsNoTcpConnectionWhileUdpWorks) {
  ASSERT_TRUE(exchange_request("text"));
  capture_packets();
  client.port.send_request(network.now, client.port.connect(network.now, third_party_address),
                           server_channel, {}, 4s, {});
  network.run_for(4s);
  ASSERT_GT(packets.size(), 3U);
  for (const Packet& packet : packets) {
    EXPECT_EQ(packet.destination.protocol, Protocol::udp);
  }
}

struct SendBudgetTest : LinkTest {
  /// Sends a request to a new silent address every 100 ms, for 20 s.
  void send_unanswered_requests(Channel channel) {
    capture_packets();
    for (std::uint32_t ip = 100; ip < 300; ++ip) {
      client.port.send_request(network.now, client.port.connect(network.now, {ip, 1}), channel, {},
                               4s, {});
      network.run_for(100ms);
    }
  }

  std::ptrdiff_t count_packets(Protocol protocol) const {
    return std::ranges::count(packets, protocol,
                              [](const Packet& packet) { return packet.destination.protocol; });
  }
};

TEST_F(SendBudgetTest, BoundsTheHellosAndTcpConnectionsOfAllDestinations) {
  send_unanswered_requests(Channel::tunnel_server);
  EXPECT_LE(count_packets(Protocol::udp), 10 + 3 * 20);
  EXPECT_GE(count_packets(Protocol::udp), 3 * 20);
  EXPECT_LE(count_packets(Protocol::tcp), 8);
}

TEST_F(SendBudgetTest, EmptyBudgetDelaysNoRequestOfACall) {
  send_unanswered_requests(Channel::attachment_server);
  server.emplace(*this, server_host, server_channel = Channel::relay_server);
  const TimePoint start_time = network.now;
  ASSERT_TRUE(exchange_request("reservation"));
  EXPECT_EQ(network.now - start_time, 100ms);
}

TEST_F(SendBudgetTest, AnswersRefillIt) {
  ASSERT_TRUE(exchange_request("text"));
  send_unanswered_requests(Channel::attachment_server);
  network.run_for(4s);
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(exchange_request("text"));
  }
  EXPECT_LE(client.table.get_send_budget().get_available_time(
                SendBudget::connected_limits.burst_size - 1),
            network.now);
}

TEST_F(LinkTest, FollowsTheInitiatorToANewAddress) {
  ASSERT_TRUE(exchange_request("before"));
  client_host.address = third_party_address;
  ASSERT_TRUE(exchange_request(""));
  EXPECT_EQ(server->last_source.address, third_party_address);
}

TEST_F(LinkTest, RepeatsTheHandshakeAfterTheResponderRestarts) {
  ASSERT_TRUE(exchange_request("before"));
  server.emplace(*this, server_host, server_channel);
  EXPECT_TRUE(exchange_request("after"));
}

TEST_F(LinkTest, RejectsATicketFromAnotherSigner) {
  install_ticket(suite.derive_signing_keys({2}), client.keys.exchange.public_key);
  EXPECT_FALSE(exchange_request("text"));
  EXPECT_GT(server->drops.unauthenticated, 0U);
}

TEST_F(LinkTest, CopiedTicketDoesNotImpersonateItsUser) {
  install_ticket(directory_keys, suite.derive_exchange_keys({9}).public_key);
  EXPECT_FALSE(exchange_request("text"));
  EXPECT_TRUE(server->payloads.empty());
}

TEST_F(LinkTest, InitiatorWithoutATicketReachesOnlyTheTunnel) {
  client.table.set_ticket(nullptr);
  EXPECT_FALSE(exchange_request("text"));
  server_channel = Channel::tunnel_server;
  server.emplace(*this, server_host, server_channel);
  EXPECT_TRUE(exchange_request("text"));
  EXPECT_EQ(server->last_session, std::nullopt);
}

TEST_F(LinkTest, ReplayedDatagramsAreNotDeliveredAgain) {
  capture_packets();
  ASSERT_TRUE(exchange_request("first"));
  ASSERT_TRUE(exchange_request("second"));
  network.filter = nullptr;
  for (const Duration delay : {Duration(1s), Duration(20s), 2 * link_idle_timeout}) {
    network.run_for(delay);
    for (const Packet& packet : packets) {
      network.send_packet(packet);
    }
    network.run_for(1s);
    EXPECT_EQ(server->payloads.size(), 2U);
  }
}

TEST_F(LinkTest, ReflectedOrRenumberedPacketIsDropped) {
  ASSERT_TRUE(exchange_request("first"));
  capture_packets();
  ASSERT_TRUE(exchange_request("second"));
  network.filter = nullptr;
  const Bytes response = packets.back().datagram;
  const auto modify_response = [&](DatagramType type, std::uint8_t top_number_byte) {
    Bytes datagram = response;
    datagram[wire::header_size - 1] = to_underlying(type);
    datagram[prefix_size + sizeof(std::uint64_t) - 1] = top_number_byte;
    return datagram;
  };
  client.table.handle_datagram(network.now, {server_address},
                               modify_response(DatagramType::to_initiator, 0x80));
  EXPECT_EQ(client.drops.malformed, 1U);
  server->table.handle_datagram(network.now, {client_address},
                                modify_response(DatagramType::to_responder, 0x80));
  EXPECT_EQ(server->drops.malformed, 1U);

  // The client's replay window has not seen the number of this packet, so only its nonce differs.
  capture_packets();
  client.port.send_message(network.now, client.port.connect(network.now, server_address),
                           server_channel, {});
  network.run_for(1s);
  Bytes message = packets.back().datagram;
  message[wire::header_size - 1] = to_underlying(DatagramType::to_initiator);
  client.table.handle_datagram(network.now, {server_address}, message);
  EXPECT_EQ(client.drops.unauthenticated, 1U);
}

TEST_F(LinkTest, SpoofedSourceReceivesNoMoreBytesThanWereSentInItsName) {
  ASSERT_TRUE(exchange_request("before"));
  std::size_t spoofed_size = 0;
  std::size_t reflected_size = 0;
  network.filter = [&](Packet& packet) {
    if (packet.source == client_address) {
      packet.source = third_party_address;
      spoofed_size += packet.datagram.size();
    } else if (packet.destination.address == third_party_address) {
      reflected_size += packet.datagram.size();
      EXPECT_LE(reflected_size, spoofed_size);
    }
    return true;
  };
  exchange_request("");
  EXPECT_EQ(server->last_source.address, client_address);
  client.table.set_ticket(&ticket);
  EXPECT_FALSE(exchange_request("new handshake"));
  EXPECT_GT(reflected_size, 0U);
}

/// Another peer opens as many links to the server as it can.
struct LinkQuotaTest : LinkTest {
  LinkQuotaTest() { network.one_way_delay = 50us; }

  /// `flood_ticket` may be null.
  void open_links(std::size_t count, Duration interval, const crypto::Ticket* flood_ticket) {
    for (std::size_t index = 0; index < count; ++index) {
      flooder.table.set_ticket(flood_ticket);
      flooder.port.send_message(network.now, flooder.port.connect(network.now, server_address),
                                server_channel, {}, network.now + interval);
      network.run_for(interval);
    }
  }

  /// Fills the table past `links_max` while the client is silent, and checks that it is served.
  void expect_client_is_served(std::size_t links_max, const crypto::Ticket* flood_ticket) {
    ASSERT_TRUE(exchange_request("before"));
    open_links(links_max + 100, 1100us, flood_ticket);
    EXPECT_GT(server->payloads.size(), links_max + 100);
    capture_packets();
    EXPECT_TRUE(exchange_request("on the old link"));
    EXPECT_EQ(packets.size(), 2);
    client.table.set_ticket(flood_ticket != nullptr ? &ticket : nullptr);
    EXPECT_TRUE(exchange_request("on a new link"));
  }

  test::TestNetwork::Host& flooder_host = network.add_host(third_party_address);
  EchoNode flooder{*this, flooder_host, Channel::attachment_client};
};

TEST_F(LinkQuotaTest, OneAccountTakesNoLinkOfAnotherAtTheSameIpAddress) {
  flooder_host.address.ip = client_address.ip;
  const crypto::TicketClaims claims{UserId{8}, Epoch{1}, flooder.keys.exchange.public_key};
  const auto tickets = crypto::issue_tickets(suite, directory_keys, random, {&claims, 1});
  expect_client_is_served(accepted_links_max, &tickets.front());
}

TEST_F(LinkQuotaTest, OneAddressTakesNoAnonymousLinkOfAnother) {
  client.table.set_ticket(nullptr);
  server_channel = Channel::tunnel_server;
  server.emplace(*this, server_host, server_channel);
  expect_client_is_served(anonymous_links_max, nullptr);
}

TEST_F(LinkQuotaTest, OneAddressDoesNotTakeAllHandshakes) {
  for (const float hello_rate : {100'000.0F, 100.0F}) {
    server->table.set_hello_rate(hello_rate);
    open_links(2000, 200us, nullptr);
    for (int count = 0; count < 5; ++count) {
      client.table.set_ticket(&ticket);
      const TimePoint start_time = network.now;
      ASSERT_TRUE(exchange_request("text"));
      ASSERT_EQ(network.now - start_time, 4 * network.one_way_delay) << hello_rate;
    }
  }
}

TEST_F(LinkTest, DestroyedPortGetsNoCallback) {
  int callback_count = 0;
  {
    Port port(client.table, Channel::call_client, client);
    port.send_request(network.now, port.connect(network.now, server_address), server_channel, {},
                      1s, [&](TimePoint, std::optional<ByteView>) { ++callback_count; });
  }
  network.run_for(2s);
  EXPECT_EQ(callback_count, 0);
  EXPECT_EQ(client.table.poll_timeout(), no_deadline);
}

}  // namespace
}  // namespace cedarline::link
