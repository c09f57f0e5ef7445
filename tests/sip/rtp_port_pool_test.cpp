#include "sip/rtp_port_pool.hpp"

#include <poll.h>

#include <fstream>

#include <gtest/gtest.h>

#include "runtime/sockets.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::sip {
namespace {

constexpr Duration silence = RtpPortPool::silence_duration_min;

class RtpPortPoolTest : public ::testing::Test {
 protected:
  /// Returns 0 if the phone gets no port.
  std::uint16_t take_port(Duration time) {
    const runtime::Descriptor socket =
        pool->take_socket(start_time + time, [](std::uint32_t ip) { return ip == phone_ip; });
    return socket.is_open() ? runtime::get_socket_address(socket).port : 0;
  }

  void send_datagrams(std::uint32_t source_ip, std::uint16_t port, int count = 1) const {
    const runtime::Descriptor socket = runtime::open_socket(SOCK_DGRAM);
    ASSERT_TRUE(runtime::bind_socket(socket, {source_ip, 0}));
    const Address own_address = runtime::get_socket_address(socket);
    const auto send_to = [&](const Address& address) {
      const sockaddr_in target = runtime::to_socket_address(address);
      sendto(socket.get(), "x", 1, 0, reinterpret_cast<const sockaddr*>(&target), sizeof(target));
    };
    for (int index = 0; index < count; ++index) {
      send_to({config.listen_address.ip, port});
    }
    // The kernel may defer the delivery, but keeps its order.
    send_to(own_address);
    pollfd entry{.fd = socket.get(), .events = POLLIN};
    ASSERT_EQ(poll(&entry, 1, 30'000), 1);
  }

  /// Takes the port before 20000, which is then the next one of a new pool.
  void restart_at_first_port() {
    pool.emplace(config, start_time);
    for (std::uint16_t port = 0; port != config.rtp_ports.max;) {
      port = take_port(silence);
      pool->confirm_end(pool->get_lease(port));
    }
    pool.emplace(config, start_time);
  }

  static constexpr std::uint32_t phone_ip = 0x7f000002;
  const test::TemporaryDirectory root;
  const TimePoint start_time{1h};
  /// Concurrent tests have different addresses.
  const GatewayConfig config{
      .state_directory = root.get_path(),
      .listen_address = {0x7fc00000 | static_cast<std::uint32_t>(getpid()), 5060},
      .rtp_ports = {20'000, 20'004}};
  std::optional<RtpPortPool> pool;
};

TEST_F(RtpPortPoolTest, PortIsObservedBeforeEachUse) {
  restart_at_first_port();
  EXPECT_EQ(take_port(silence - 1ms), 0);
  for (const int expected : {20'000, 20'002, 20'004, 0}) {
    EXPECT_EQ(take_port(silence), expected);
  }
  pool->handle_tick(start_time + silence);
  EXPECT_EQ(take_port(2 * silence - 1ms), 0);
  EXPECT_EQ(take_port(2 * silence), 20'000);
}

TEST_F(RtpPortPoolTest, PortIsSkippedWhileThePhonesHostSendsToIt) {
  restart_at_first_port();
  send_datagrams(phone_ip, 20'000);
  send_datagrams(phone_ip + 1, 20'002);
  pool->handle_tick(start_time + 1s);
  // A flood can hide the phone's datagram.
  send_datagrams(phone_ip + 1, 20'004, 100);
  EXPECT_EQ(take_port(1s), 20'002);
  EXPECT_EQ(take_port(1s + silence - 1ms), 0);
  EXPECT_EQ(take_port(1s + silence), 20'000);
}

TEST_F(RtpPortPoolTest, PortOfALongCallIsUsedLastAfterRestarts) {
  restart_at_first_port();
  runtime::Descriptor long_call =
      pool->take_socket(start_time + silence, [](std::uint32_t /*ip*/) { return false; });
  ASSERT_EQ(runtime::get_socket_address(long_call).port, 20'000);
  // Short calls advance the rotation to the long call's port.
  for (const std::uint16_t port : {20'002, 20'004}) {
    ASSERT_EQ(take_port(silence), port);
    pool->confirm_end(pool->get_lease(port));
  }
  pool->handle_tick(start_time + silence);

  long_call = {};
  pool.emplace(config, start_time);
  pool.emplace(config, start_time);
  for (const int expected : {20'002, 20'004, 20'000}) {
    EXPECT_EQ(take_port(silence), expected);
  }
}

TEST_F(RtpPortPoolTest, PortOfAnUnconfirmedEndIsTakenOnlyIfNoOtherIsReady) {
  restart_at_first_port();
  ASSERT_EQ(take_port(silence), 20'000);
  pool->store_source(pool->get_lease(20'000), {{phone_ip, 50}, 7, 100});
  for (int round = 1; round <= 10; ++round) {
    if (round == 5) {
      pool.emplace(config, start_time + round * 1s);
    }
    pool->handle_tick(start_time + round * 1s);
    const std::uint16_t port = take_port(round * 1s + silence);
    EXPECT_NE(port, 20'000);
    pool->confirm_end(pool->get_lease(port));
  }
  pool->handle_tick(start_time + 20s);
  const std::uint16_t second_port = take_port(21s);
  EXPECT_EQ(second_port + take_port(21s), 20'002 + 20'004);
  ASSERT_EQ(take_port(21s), 20'000);
  const RtpPortPool::Lease lease = pool->get_lease(20'000);
  EXPECT_EQ(lease.earlier_source.value().address, (Address{phone_ip, 50}));

  // The end of this call says nothing about the earlier one.
  pool->store_source(lease, {{phone_ip, 51}, 8, 1});
  pool->confirm_end(lease);
  pool.emplace(config, start_time);
  ASSERT_EQ(take_port(silence), 20'000);
  EXPECT_EQ(pool->get_lease(20'000).earlier_source.value().source_id, 7);
  EXPECT_EQ(take_port(silence), second_port);
}

TEST_F(RtpPortPoolTest, EarlierSourceIsExcludedOnlyForOtherPhones) {
  restart_at_first_port();
  const std::uint16_t port = take_port(silence);
  pool->store_source(pool->get_lease(port, 1), {{phone_ip, 50}, 7, 100});
  pool.emplace(config, start_time);
  EXPECT_FALSE(pool->get_lease(port, 1).earlier_source);
  EXPECT_TRUE(pool->get_lease(port, 2).earlier_source);
}

TEST_F(RtpPortPoolTest, PortThatVersion03HasFlaggedIsInQuarantine) {
  std::string content(2 + 20'001, 0);
  content[0] = 20'004 % 256;
  content[1] = 20'004 / 256;
  content.back() = 1;
  std::ofstream(root.get_path() / "@rtp-port") << content;
  pool.emplace(config, start_time);
  for (const int expected : {20'002, 20'004, 20'000}) {
    EXPECT_EQ(take_port(silence), expected);
  }
}

}  // namespace
}  // namespace cedarline::sip
