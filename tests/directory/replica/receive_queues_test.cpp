#include "directory/replica/receive_queues.hpp"

#include <algorithm>
#include <deque>

#include <gtest/gtest.h>

#include "protocol/directory/tunnel.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::directory {
namespace {

constexpr Address loopback_address{0x7f000001, 0};

Bytes make_request(DatagramType type, const RequestHeader& header, bool is_tunnelled = false) {
  wire::Writer datagram;
  if (is_tunnelled) {
    write_tunnel_prefix(datagram, TunnelDirection::to_replica, {});
  }
  const RequestKey key{type,
                       type == DatagramType::password_request ? KeyId(ExchangeId{}) : KeyId()};
  datagram.write_bytes(encode_request(crypto::get_sodium_suite(), key, header, {}).get_view());
  return to_bytes(datagram.get_view());
}

class ReceiveQueuesTest : public testing::Test {
 protected:
  static constexpr QueueLayout layout{.front_end_count = 2, .shard_count = 2};
  static constexpr int flood_size = 200;

  ReceiveQueuesTest() {
    for (std::uint32_t index = 0; index < layout.front_end_count; ++index) {
      runtime::SocketTransport& server = servers.emplace_back(
          loop,
          runtime::TransportOptions{.address = address,
                                    .reuses_port = true,
                                    .extra_socket_count = layout.count_sockets_per_front_end() - 1,
                                    .priority_socket_count = layout.shard_count});
      address = server.get_local_address();
      server.set_receiver([this, index](TimePoint now, const runtime::ReceivedDatagram& datagram) {
        deliveries.push_back({now, index, to_bytes(datagram.bytes)});
        drop_count += datagram.drop_count;
      });
      for (std::uint32_t shard = 0; shard < layout.shard_count; ++shard) {
        server.set_receive_buffer_size(
            to_underlying(QueueClass::new_sign_in) * layout.shard_count + shard, 0);
      }
    }
    std::vector<sock_filter> program = build_steering_program(layout);
    EXPECT_TRUE(servers[0].steer_datagrams(program));
  }

  void wait_for_datagrams(std::size_t sent_count) {
    for (int step = 0; step < 5000 && deliveries.size() + drop_count < sent_count; ++step) {
      loop.run_for(1ms);
    }
    ASSERT_EQ(deliveries.size() + drop_count, sent_count);
  }

  bool is_delivered_after_flood(const Bytes& datagram) {
    deliveries.clear();
    drop_count = 0;
    runtime::SocketTransport client(loop, {.address = loopback_address});
    for (int count = 0; count < flood_size; ++count) {
      client.send({address, Protocol::udp}, make_request(DatagramType::resume_request, {}));
    }
    client.send({address, Protocol::udp}, datagram);
    wait_for_datagrams(flood_size + 1);
    return std::ranges::count(deliveries, datagram, &Delivery::datagram) == 1;
  }

  struct Delivery {
    TimePoint time;
    std::uint32_t front_end_index = 0;
    Bytes datagram;
  };

  runtime::EventLoop loop;
  Address address = loopback_address;
  std::deque<runtime::SocketTransport> servers;
  std::vector<Delivery> deliveries;
  std::size_t drop_count = 0;
};

TEST_F(ReceiveQueuesTest, FloodDropsOnlySignInsWithoutCookieOrToken) {
  using enum DatagramType;
  for (const bool is_tunnelled : {false, true}) {
    for (const auto type : {password_request, resume_request, session_request, probe_request}) {
      for (const RequestHeader& header : {RequestHeader{.nonce = 1}, RequestHeader{.cookie = 1},
                                          RequestHeader{.token = {.tag = 1}}}) {
        EXPECT_EQ(is_delivered_after_flood(make_request(type, header, is_tunnelled)),
                  type == session_request || type == probe_request || header.nonce != 1);
      }
    }
  }
  wire::Writer datagram;
  wire::write_header(datagram, wire::Family::directory, status_request);
  EXPECT_TRUE(is_delivered_after_flood(to_bytes(datagram.get_view())));
}

TEST_F(ReceiveQueuesTest, EachSourceKeepsToOneFrontEndAndAllFrontEndsAreUsed) {
  std::array<int, layout.front_end_count> source_counts{};
  for (int count = 0; count < 64; ++count) {
    deliveries.clear();
    runtime::SocketTransport client(loop, {.address = loopback_address});
    client.send({address, Protocol::udp}, make_request(DatagramType::resume_request, {}));
    client.send({address, Protocol::udp}, make_request(DatagramType::session_request, {}));
    ASSERT_NO_FATAL_FAILURE(wait_for_datagrams(2));
    EXPECT_EQ(deliveries[0].front_end_index, deliveries[1].front_end_index);
    ++source_counts.at(deliveries[0].front_end_index);
  }
  EXPECT_GT(std::ranges::min(source_counts), 0);
}

TEST_F(ReceiveQueuesTest, ConnectionsAreAcceptedAnIntervalApart) {
  constexpr Duration accept_interval = 100ms;
  std::deque<runtime::SocketTransport> clients;
  for (runtime::SocketTransport& server : servers) {
    server.limit_accepts(accept_interval, 16);
  }
  const TimePoint start_time = runtime::read_boot_clock();
  while (clients.size() <= servers.size()) {
    clients.emplace_back(loop, runtime::TransportOptions{.address = loopback_address})
        .send({address, Protocol::tcp}, make_request(DatagramType::resume_request, {}));
  }
  ASSERT_NO_FATAL_FAILURE(wait_for_datagrams(clients.size()));
  EXPECT_GE(deliveries.back().time - start_time, accept_interval);
}

TEST_F(ReceiveQueuesTest, DrainingConnectionCarriesALateReplyButNoFurtherRequest) {
  std::vector<std::pair<runtime::SocketTransport*, Endpoint>> requests;
  for (runtime::SocketTransport& server : servers) {
    server.set_receiver([&](TimePoint, const runtime::ReceivedDatagram& datagram) {
      requests.emplace_back(&server, datagram.source);
      server.drain_connection(datagram.source);
      deliveries.emplace_back();
    });
  }
  const Bytes datagram = make_request(DatagramType::resume_request, {});
  runtime::SocketTransport client(loop, {.address = loopback_address});
  client.set_receiver(
      [&](TimePoint, const runtime::ReceivedDatagram&) { deliveries.emplace_back(); });
  client.send({address, Protocol::tcp}, datagram);
  ASSERT_NO_FATAL_FAILURE(wait_for_datagrams(1));
  client.send({address, Protocol::tcp}, datagram);
  requests[0].first->send(requests[0].second, datagram);
  wait_for_datagrams(2);
  EXPECT_EQ(requests.size(), 1);
}

TEST(QueueLayoutTest, ShardsMakeUpForASmallBufferWithinALimitOfSockets) {
  EXPECT_EQ(plan_queues(4, QueueLayout::buffer_size).shard_count, 1);
  EXPECT_EQ(plan_queues(4, 212'992).shard_count, 19);
  EXPECT_EQ(plan_queues(256, 212'992).shard_count, 1);
}

}  // namespace
}  // namespace cedarline::directory
