#include "harness/swarm/delay_proxy.hpp"

#include <thread>

#include <gtest/gtest.h>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "base/random.hpp"

namespace cedarline::harness {
namespace {

using asio::ip::tcp;

TEST(DelayProxyTest, DelaysAStreamThatExceedsItsWindowAndThenItsEnd) {
  constexpr std::uint32_t target_ip = 0x7f00'0001;
  constexpr std::uint32_t proxy_ip = 0x7f0f'00ff;
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4(target_ip), 0});
  const std::uint16_t port = acceptor.local_endpoint().port();
  const DelayProxy proxy({DelayProxy::Route{{proxy_ip, port}, {target_ip, port}, 100ms}});
  Bytes expected(std::size_t{9} << 20);
  std::ranges::generate(expected, SeededRandom(1));

  const auto start_time = std::chrono::steady_clock::now();
  tcp::socket client(context);
  client.connect({asio::ip::address_v4(proxy_ip), port});
  const std::jthread server([&] {
    tcp::socket socket = acceptor.accept();
    asio::write(socket, asio::buffer(expected));
  });
  Bytes received;
  std::error_code error;
  asio::read(client, asio::dynamic_buffer(received), error);
  EXPECT_EQ(error, asio::error::eof);
  EXPECT_TRUE(received == expected);
  // The handshake, and half a round trip for each of three windows.
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 250ms);
}

}  // namespace
}  // namespace cedarline::harness
