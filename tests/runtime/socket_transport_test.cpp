#include "runtime/socket_transport.hpp"

#include <deque>
#include <thread>

#include <gmock/gmock.h>

#include "runtime/frame_decoder.hpp"
#include "runtime/process.hpp"
#include "runtime/sockets.hpp"
#include "wire/datagram.hpp"

namespace cedarline::runtime {
namespace {

constexpr Address first_host{INADDR_LOOPBACK, 0};
constexpr Address second_host{INADDR_LOOPBACK + 1, 0};

/// A transport that records what it receives.
struct Host {
  Host(EventLoop& loop, const TransportOptions& options) : transport(loop, options) {
    transport.set_receiver([this](TimePoint now, const ReceivedDatagram& datagram) {
      messages.emplace_back(as_string_view(datagram.bytes));
      last_source = datagram.source;
      last_queue_delay = now - datagram.arrival_time;
    });
  }
  Endpoint get_endpoint(Protocol protocol) const {
    return {transport.get_local_address(), protocol};
  }
  void send_text(const Endpoint& destination, std::string_view text) {
    transport.send(destination, as_byte_view(text));
  }

  SocketTransport transport;
  std::vector<std::string> messages;
  Endpoint last_source;
  Duration last_queue_delay{};
};

class SocketTransportTest : public ::testing::Test {
 protected:
  void run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = read_boot_clock() + 30s;
    while (!condition()) {
      ASSERT_LT(read_boot_clock(), deadline);
      loop.run_for(1ms);
    }
  }
  void wait_for_messages(const Host& host, std::size_t count) {
    run_until([&] { return host.messages.size() >= count; });
  }

  EventLoop loop;
};

Descriptor connect_raw_socket(int type, const Host& host) {
  Descriptor raw_socket(socket(AF_INET, type, 0));
  const sockaddr_in target = to_socket_address(host.transport.get_local_address());
  EXPECT_EQ(connect(raw_socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)),
            0);
  return raw_socket;
}

TEST_F(SocketTransportTest, CoalescingSocketAnswersEveryDatagramOfALongExchange) {
  constexpr std::size_t round_trip_count = 100;
  SocketTransport server(
      loop, {.address = first_host, .batches_sends = true, .coalesces_receives = true});
  server.set_receiver([&](TimePoint, const ReceivedDatagram& datagram) {
    server.send(datagram.source, datagram.bytes);
  });
  Host client(loop, {.address = second_host});
  for (std::size_t index = 0; index < round_trip_count; ++index) {
    for (int copy = 0; copy < 8; ++copy) {
      client.send_text({server.get_local_address()}, std::to_string(index));
    }
    wait_for_messages(client, 8 * (index + 1));
    ASSERT_EQ(client.messages.back(), std::to_string(index));
  }
}

TEST_F(SocketTransportTest, ExchangesDatagramsOverBothProtocols) {
  for (const Protocol protocol : {Protocol::udp, Protocol::tcp}) {
    Host server(loop, {.address = first_host});
    Host client(loop, {.address = second_host, .accepts_tcp = false, .batches_sends = true});
    std::vector<std::string> expected{std::string(datagram_size_max, 'x')};
    while (expected.size() < 100) {
      expected.push_back(std::to_string(expected.size()));
    }
    for (const std::string& message : expected) {
      client.send_text(server.get_endpoint(protocol), message);
    }
    wait_for_messages(server, expected.size());
    EXPECT_EQ(server.messages, expected);
    EXPECT_EQ(server.last_source.address.ip, second_host.ip);
    EXPECT_EQ(server.last_source.protocol,
              protocol == Protocol::udp ? protocol : Protocol::tcp_accepted);
    server.send_text(server.last_source, "reply");
    wait_for_messages(client, 1);
    EXPECT_EQ(client.last_source, server.get_endpoint(protocol));
  }
}

TEST_F(SocketTransportTest, WildcardSocketRepliesFromTheAddressThatWasContacted) {
  Host server(loop, {});
  Host client(loop, {.address = first_host});
  const Endpoint alias{{INADDR_LOOPBACK + 7, server.transport.get_local_address().port}};
  client.send_text(alias, "request");
  wait_for_messages(server, 1);
  server.send_text(server.last_source, "reply");
  wait_for_messages(client, 1);
  EXPECT_EQ(client.last_source, alias);
}

TEST_F(SocketTransportTest, FailedSendDoesNotDropTheRestOfItsBatch) {
  Host host(loop, {.address = first_host, .batches_sends = true});
  host.send_text(host.get_endpoint(Protocol::udp), "before");
  host.send_text({first_host}, "to port 0");
  host.send_text(host.get_endpoint(Protocol::udp), "after");
  wait_for_messages(host, 2);
  EXPECT_EQ(host.transport.get_counters().dropped_send_count, 1);
}

TEST_F(SocketTransportTest, KernelTimestampShowsTheQueueDelay) {
  Host host(loop, {.address = first_host, .uses_kernel_timestamps = true});
  // The kernel turns timestamping on asynchronously.
  run_until([&] {
    host.send_text(host.get_endpoint(Protocol::udp), "queued");
    std::this_thread::sleep_for(30ms);
    return host.last_queue_delay > 20ms;
  });
}

TEST_F(SocketTransportTest, RestartedServerRebindsAndIsDialledAgain) {
  std::optional<Host> server(std::in_place, loop, TransportOptions{.address = second_host});
  Host client(loop, {.address = first_host});
  const Endpoint endpoint = server->get_endpoint(Protocol::tcp);
  client.send_text(endpoint, "first");
  wait_for_messages(*server, 1);
  server.emplace(loop, TransportOptions{.address = endpoint.address});
  run_until([&] {
    client.send_text(endpoint, "second");
    return !server->messages.empty();
  });
  EXPECT_EQ(server->messages.at(0), "second");
}

TEST_F(SocketTransportTest, PortIsSharedOnlyOnRequest) {
  const Host first(loop, {.address = first_host, .reuses_port = true});
  const Address address = first.transport.get_local_address();
  EXPECT_NO_THROW(Host(loop, {.address = address, .reuses_port = true}));
  EXPECT_THROW(Host(loop, {.address = address}), std::system_error);
}

TEST_F(SocketTransportTest, CountsOversizedDatagramsAndClosesTheirConnection) {
  Host server(loop, {.address = first_host});
  Bytes stream;
  append_frame(stream, Bytes(datagram_size_max + 1));
  const Descriptor udp_socket = connect_raw_socket(SOCK_DGRAM, server);
  const Descriptor tcp_socket = connect_raw_socket(SOCK_STREAM, server);
  send(udp_socket.get(), stream.data(), stream.size(), 0);
  send(tcp_socket.get(), stream.data(), stream.size(), 0);
  run_until([&] { return server.transport.get_counters().oversized_datagram_count == 2; });
  EXPECT_LE(recv(tcp_socket.get(), stream.data(), 1, 0), 0);
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(SocketTransportTest, SlowReaderLosesWholeDatagramsOnly) {
  Host server(loop, {.address = first_host});
  Host client(loop, {.address = second_host});
  const std::string message(1001, 'm');
  constexpr std::size_t send_count = 20'000;
  for (std::size_t index = 0; index < send_count; ++index) {
    client.send_text(server.get_endpoint(Protocol::tcp), message);
  }
  const std::size_t dropped_count = client.transport.get_counters().dropped_send_count;
  EXPECT_GT(dropped_count, send_count / 2);
  wait_for_messages(server, send_count - dropped_count);
  EXPECT_THAT(server.messages, ::testing::Each(message));
}

TEST_F(SocketTransportTest, BackloggedConnectionDropsOnlyDatagramsToARelay) {
  Host server(loop, {.address = first_host});
  Host client(loop, {.address = second_host});
  const Endpoint endpoint = server.get_endpoint(Protocol::tcp);
  const auto try_send = [&](wire::Family family) {
    wire::Writer datagram;
    wire::write_header(datagram, family, 0);
    datagram.pad_to(1000);
    const std::size_t dropped_count = client.transport.get_counters().dropped_send_count;
    client.transport.send(endpoint, datagram.get_view());
    return client.transport.get_counters().dropped_send_count == dropped_count;
  };
  // The loop does not run, so the server reads nothing and its receive window closes.
  std::size_t sent_count = 0;
  while (try_send(wire::Family::relay)) {
    ++sent_count;
  }
  for (int index = 0; index < 100; ++index, ++sent_count) {
    ASSERT_TRUE(try_send(wire::Family::link)) << index;
  }
  wait_for_messages(server, sent_count);
  EXPECT_TRUE(try_send(wire::Family::relay));
}

TEST_F(SocketTransportTest, OneHostCannotOccupyEveryConnection) {
  Host server(loop, {.address = first_host, .tcp_connections_max = 4});
  std::deque<Host> occupants;
  while (occupants.size() < 8) {
    occupants.emplace_back(loop, TransportOptions{.address = first_host})
        .send_text(server.get_endpoint(Protocol::tcp), "occupant");
  }
  wait_for_messages(server, 4);
  Host newcomer(loop, {.address = second_host});
  newcomer.send_text(server.get_endpoint(Protocol::tcp), "newcomer");
  wait_for_messages(server, 5);
  EXPECT_EQ(server.messages.at(4), "newcomer");
}

TEST_F(SocketTransportTest, TenThousandTransportsShareALoop) {
  const std::size_t host_count = std::min<std::size_t>(10'000, raise_open_file_limit() - 100);
  std::deque<Host> hosts;
  for (std::uint32_t index = 0; index < host_count; ++index) {
    Host& host = hosts.emplace_back(
        loop, TransportOptions{.address = {0x7ffe0001 + index, 0}, .accepts_tcp = false});
    host.send_text(host.get_endpoint(Protocol::udp), "hello");
  }
  run_until([&] {
    return std::ranges::all_of(hosts, [](const Host& host) { return host.messages.size() == 1; });
  });
}

TEST(FrameDecoder, ResultDoesNotDependOnChunkBoundaries) {
  const std::vector<Bytes> expected{Bytes(300, 1), {}, Bytes(datagram_size_max, 2), {3}};
  Bytes stream;
  for (const Bytes& datagram : expected) {
    append_frame(stream, datagram);
  }
  for (std::size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size) {
    FrameDecoder decoder;
    std::vector<Bytes> actual;
    for (std::size_t offset = 0; offset < stream.size(); offset += chunk_size) {
      const ByteView chunk =
          ByteView(stream).subspan(offset, std::min(chunk_size, stream.size() - offset));
      ASSERT_TRUE(decoder.decode_chunk(
          chunk, [&](ByteView datagram) { actual.push_back(to_bytes(datagram)); }));
    }
    ASSERT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace cedarline::runtime
