#include "runtime/http_proxy.hpp"

#include <gmock/gmock.h>

#include "runtime/socket_transport.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::runtime {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using State = ProxyResponseParser::State;

State parse_response(const std::string& response) {
  ProxyResponseParser parser;
  State state = State::incomplete;
  for (std::size_t index = 0; index < response.size() && state == State::incomplete; ++index) {
    ByteView chunk = as_byte_view(response).subspan(index, 1);
    state = parser.parse_chunk(chunk);
  }
  return state;
}

TEST(ProxyResponseParser, OnlyAFinalSuccessEstablishesTheTunnel) {
  EXPECT_EQ(parse_response("HTTP/1.0 200 OK\r\nVia: x\r\n\r\n"), State::established);
  EXPECT_EQ(parse_response("HTTP/1.1 100 Continue\n\nHTTP/1.1 204\n\n"), State::established);
  EXPECT_EQ(parse_response("HTTP/1.1 100 Continue\r\n\r\n"), State::incomplete);
  EXPECT_EQ(parse_response("HTTP/1.1 302 Found\r\n\r\n"), State::failed);
  EXPECT_EQ(parse_response("HTTP/1.\n\n"), State::failed);
  EXPECT_EQ(parse_response("SSH-2.0-x 200\r\n\r\n"), State::failed);
  EXPECT_EQ(parse_response("HTTP/1.1 200 OK\r\n" + std::string(16 << 10, 'a')), State::failed);
}

/// The test plays the proxy on a socket of its own.
class HttpProxyTest : public ::testing::Test {
 protected:
  HttpProxyTest() {
    EXPECT_TRUE(bind_socket(listener, {INADDR_LOOPBACK, 0}) && listen(listener.get(), 16) == 0);
    transport.set_proxy(std::make_unique<HttpProxy>(get_socket_address(listener), "ann:secret"));
    transport.set_receiver([this](TimePoint, const ReceivedDatagram& datagram) {
      EXPECT_EQ(datagram.source, destination);
      received_text = as_string_view(datagram.bytes);
    });
  }

  void run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = read_boot_clock() + 30s;
    while (!condition()) {
      ASSERT_LT(read_boot_clock(), deadline);
      loop.run_for(1ms);
    }
  }

  bool try_accept() {
    connection = Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    return connection.is_open();
  }

  std::string read_text() {
    std::array<char, 4096> buffer{};
    ssize_t size = 0;
    run_until(
        [&] { return (size = recv(connection.get(), buffer.data(), buffer.size(), 0)) >= 0; });
    return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
  }

  std::string start_tunnel() {
    transport.send(destination, as_byte_view("ping"));
    run_until([&] { return try_accept(); });
    return read_text();
  }

  void write_text(const std::string& text) {
    ASSERT_EQ(send(connection.get(), text.data(), text.size(), 0), std::ssize(text));
  }

  std::string wait_for_failure() {
    run_until([&] { return !transport.get_proxy()->get_failure().empty(); });
    return transport.get_proxy()->get_failure();
  }

  EventLoop loop;
  Descriptor listener = open_socket(SOCK_STREAM);
  Descriptor connection;
  SocketTransport transport{loop, {.address = {INADDR_LOOPBACK, 0}}};
  SocketTransport server{loop, {.address = {INADDR_LOOPBACK, 0}}};
  Endpoint destination{server.get_local_address(), Protocol::tcp};
  std::string received_text;
};

TEST_F(HttpProxyTest, DatagramsFollowTheResponseInBothDirections) {
  destination.address = {transport.get_proxy()->assign_placeholder_ip("directory.test"), 443};
  EXPECT_EQ(start_tunnel(),
            "CONNECT directory.test:443 HTTP/1.1\r\nHost: directory.test:443\r\n"
            "Proxy-Authorization: Basic YW5uOnNlY3JldA==\r\n\r\n");
  write_text("HTTP/1.1 200 OK\r\n\r\n\0\4pong"s);
  EXPECT_EQ(read_text(), "\0\4ping"s);
  run_until([&] { return received_text == "pong"; });
}

TEST_F(HttpProxyTest, TunnelIsReplacedOnlyAfterRepeatedDatagramsWithoutAnAnswer) {
  start_tunnel();
  write_text("HTTP/1.1 200 OK\r\n\r\n");
  const Descriptor first_connection = std::move(connection);
  // The first datagram may have needed no answer.
  loop.run_for(5200ms);
  const TimePoint start_time = read_boot_clock();
  run_until([&] {
    transport.send(destination, as_byte_view("ping"));
    loop.run_for(100ms);
    return try_accept();
  });
  EXPECT_GE(read_boot_clock() - start_time, 4s);
}

TEST_F(HttpProxyTest, NothingBypassesTheProxy) {
  transport.send({destination.address, Protocol::udp}, as_byte_view("ping"));
  start_tunnel();
  loop.run_for(50ms);
  EXPECT_EQ(server.get_counters().received_datagram_count, 0);
}

TEST_F(HttpProxyTest, RefusedTunnelSendsNoDataAndIsRetriedLater) {
  start_tunnel();
  write_text("HTTP/1.1 403 secret\r\n\r\n");
  EXPECT_THAT(wait_for_failure(), ::testing::EndsWith(" with status 403"));
  EXPECT_EQ(read_text(), "");
  int send_count = 0;
  run_until([&] {
    transport.send(destination, as_byte_view("ping"));
    ++send_count;
    return try_accept();
  });
  EXPECT_GT(send_count, 1);
}

TEST_F(HttpProxyTest, RefusedCredentialsPauseEveryTunnel) {
  destination.address.port = 443;
  start_tunnel();
  write_text("HTTP/1.1 407 Proxy Authentication Required\r\n\r\n");
  EXPECT_THAT(wait_for_failure(), HasSubstr("refuses the Basic credentials"));
  for (const std::uint16_t port : {443, 8000}) {
    EXPECT_FALSE(transport.get_proxy()->may_connect(read_boot_clock(), port));
    EXPECT_TRUE(transport.get_proxy()->may_connect(read_boot_clock() + 10s, port));
  }
}

TEST(HttpProxy, RefusalOfOnePortPausesNoAllowedPort) {
  HttpProxy proxy({INADDR_LOOPBACK, 3128}, "ann:secret");
  const TimePoint now{1min};
  proxy.handle_response(now, {INADDR_LOOPBACK, 8443}, 200);
  proxy.handle_response(now, {INADDR_LOOPBACK, 8000}, 407);
  EXPECT_TRUE(proxy.may_connect(now, 443));
  EXPECT_TRUE(proxy.may_connect(now, 8443));
  EXPECT_FALSE(proxy.may_connect(now, 8001));
  proxy.handle_response(now, {INADDR_LOOPBACK, 443}, 407);
  EXPECT_FALSE(proxy.may_connect(now, 443));
  EXPECT_FALSE(proxy.may_connect(now, 8443));
}

TEST_F(HttpProxyTest, SilentOrClosedProxyIsReported) {
  start_tunnel();
  EXPECT_THAT(wait_for_failure(), HasSubstr("no valid response"));
  transport.get_proxy()->handle_response(read_boot_clock(), {}, 200);
  listener = {};
  transport.send({transport.get_local_address(), Protocol::tcp}, as_byte_view("ping"));
  EXPECT_THAT(wait_for_failure(), HasSubstr("unreachable"));
}

}  // namespace
}  // namespace cedarline::runtime
