#include "directory/replica/connection_rejecter.hpp"

#include <gtest/gtest.h>

#include "base/constants.hpp"

namespace cedarline::directory {
namespace {

constexpr Address loopback_address{0x7f000001, 0};
constexpr ByteArray<1> served_request{1};
constexpr ByteArray<1> dropped_request{2};

class ConnectionRejecterTest : public testing::Test {
 protected:
  ConnectionRejecterTest() {
    server.set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
      source = datagram.source;
      last_request_time = now;
      ++request_count;
      if (datagram.bytes[0] == served_request[0]) {
        rejecter.add_request(now, source);
      } else {
        rejecter.reject_connection(source, 0ms);
      }
    });
    client.set_receiver([this](TimePoint, const runtime::ReceivedDatagram&) { ++reply_count; });
  }

  bool wait_until(const std::function<bool()>& condition) {
    for (int step = 0; step < 500 && !condition(); ++step) {
      loop.run_for(10ms);
    }
    return condition();
  }

  void send_requests(const std::vector<ByteArray<1>>& requests) {
    request_count = 0;
    for (const auto& request : requests) {
      client.send({server.get_local_address(), Protocol::tcp}, request);
    }
    ASSERT_TRUE(wait_until([&] { return request_count == requests.size(); }));
    loop.run_for(10ms);
  }

  /// Returns whether the connection was open.
  bool try_send_reply() {
    const std::uint64_t drop_count = server.get_counters().dropped_send_count;
    rejecter.send(source, served_request);
    return server.get_counters().dropped_send_count == drop_count;
  }

  runtime::EventLoop loop;
  runtime::SocketTransport server{loop, {.address = loopback_address}};
  runtime::SocketTransport client{loop, {.address = loopback_address}};
  ConnectionRejecter rejecter{loop, server};
  Endpoint source;
  TimePoint last_request_time;
  std::size_t request_count = 0;
  int reply_count = 0;
};

TEST_F(ConnectionRejecterTest, ConnectionIsClosedOnlyAfterItsLastPendingReply) {
  send_requests({served_request, served_request, dropped_request});
  EXPECT_TRUE(try_send_reply());
  send_requests({dropped_request});
  EXPECT_TRUE(try_send_reply());
  EXPECT_TRUE(wait_until([&] { return reply_count == 2; }));
  send_requests({dropped_request});
  EXPECT_FALSE(try_send_reply());
}

TEST_F(ConnectionRejecterTest, RequestThatIsReadWithADroppedOneIsAnswered) {
  send_requests({dropped_request, served_request});
  EXPECT_TRUE(try_send_reply());
}

TEST_F(ConnectionRejecterTest, UnansweredRequestKeepsItsConnectionOnlyUntilTheDeadline) {
  send_requests({served_request});
  rejecter.erase_expired_requests(last_request_time + reply_deadline);
  send_requests({dropped_request});
  EXPECT_FALSE(try_send_reply());
}

}  // namespace
}  // namespace cedarline::directory
