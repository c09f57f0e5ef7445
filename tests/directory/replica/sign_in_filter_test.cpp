#include "directory/replica/sign_in_filter.hpp"

#include <deque>

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "directory/protocol/tunnel.hpp"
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

class SignInFilterTest : public testing::Test {
 protected:
  SignInFilterTest() {
    server.set_receiver([this](TimePoint, const runtime::ReceivedDatagram&) { ++received_count; });
  }

  int count_passed(double pass_share, const Bytes& datagram, int sent_count) {
    std::vector<sock_filter> program = build_sign_in_filter(pass_share);
    EXPECT_TRUE(server.set_udp_filter(program));
    for (int index = 0; index < sent_count; ++index) {
      client.send({server.get_local_address(), Protocol::udp}, datagram);
    }
    do {
      loop.run_for(5ms);
    } while (server.measure_udp_buffer_use() > 0);
    return std::exchange(received_count, 0);
  }

  runtime::EventLoop loop;
  runtime::SocketTransport server{loop, {.address = loopback_address}};
  runtime::SocketTransport client{loop, {.address = loopback_address}};
  int received_count = 0;
};

TEST_F(SignInFilterTest, DropsOnlyProbesAndSignInsWithoutCookieOrToken) {
  using enum DatagramType;
  for (const bool is_tunnelled : {false, true}) {
    for (const auto type : {password_request, resume_request, session_request, probe_request}) {
      for (const RequestHeader& header : {RequestHeader{.nonce = 1}, RequestHeader{.cookie = 1},
                                          RequestHeader{.token = {.tag = 1}}}) {
        const Bytes datagram = make_request(type, header, is_tunnelled);
        const bool is_drop_expected = type != session_request && header.nonce == 1;
        EXPECT_EQ(is_filterable(datagram), is_drop_expected);
        EXPECT_EQ(count_passed(0, datagram, 1), is_drop_expected ? 0 : 1);
        EXPECT_EQ(count_passed(1, datagram, 1), 1);
      }
    }
  }
}

TEST_F(SignInFilterTest, PassesStatusRequests) {
  wire::Writer datagram;
  wire::write_header(datagram, wire::Family::directory, DatagramType::status_request);
  EXPECT_EQ(count_passed(0, to_bytes(datagram.get_view()), 1), 1);
}

TEST_F(SignInFilterTest, PassesTheShareOfSignInsAndNoProbeWithoutACookie) {
  // The kernel's random numbers have no seed, so the tolerance is six standard deviations.
  EXPECT_NEAR(count_passed(0.1, make_request(DatagramType::resume_request, {}), 1000), 100, 57);
  EXPECT_EQ(count_passed(0.1, make_request(DatagramType::probe_request, {}), 1000), 0);
}

TEST_F(SignInFilterTest, RejectedConnectionIsClosedAndDelaysTheNextOne) {
  constexpr Duration accept_delay = 200ms;
  std::vector<TimePoint> delivery_times;
  server.set_receiver([&](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    delivery_times.push_back(now);
    server.reject_connection(datagram.source, accept_delay);
  });
  const Bytes datagram = make_request(DatagramType::resume_request, {});
  for (int step = 0; step < 500 && delivery_times.size() < 2; ++step) {
    if (step == 0 || !delivery_times.empty()) {
      client.send({server.get_local_address(), Protocol::tcp}, datagram);
    }
    loop.run_for(10ms);
  }
  ASSERT_GE(delivery_times.size(), 2);
  EXPECT_GE(delivery_times[1] - delivery_times[0], accept_delay);
}

/// A front end that answers 20,000 datagrams a second, behind the filter and a bounded socket.
class PassShareControllerTest : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration service_duration = 50us;
  static constexpr std::size_t queue_size_max = 8000;

  /// Returns the share of `duration` that went to answers.
  double offer_load(int capacity_multiple, Duration duration) {
    Duration service_time{};
    for (const TimePoint end_time = now + duration; now < end_time; now += service_duration) {
      for (int index = 0; index < capacity_multiple; ++index) {
        if (random.draw_bernoulli(controller.get_pass_share()) && queue.size() < queue_size_max) {
          queue.push_back(now);
        }
      }
      for (; !queue.empty() && idle_time < now + service_duration; queue.pop_front()) {
        const bool is_nearly_full = queue.size() > queue_size_max * 3 / 4;
        const bool is_shed =
            is_nearly_full ||
            now - queue.front() > (controller.is_heavily_filtered() ? 300ms : 150ms);
        controller.record_datagram(now, queue.front(), is_shed);
        if (is_nearly_full) {
          controller.record_overflow(now);
        }
        idle_time = std::max(idle_time, now) + service_duration / (is_shed ? 8 : 1);
        service_time += is_shed ? 0us : service_duration;
      }
    }
    return to_seconds(service_time) / to_seconds(duration);
  }

  SeededRandom random{1};
  PassShareController controller;
  TimePoint now;
  TimePoint idle_time;
  std::deque<TimePoint> queue;
};

TEST_P(PassShareControllerTest, KeepsTheFrontEndAnsweringAndOpensAfterTheFlood) {
  offer_load(GetParam(), 1s);
  EXPECT_GT(offer_load(GetParam(), 3s), 0.9);
  EXPECT_LT(controller.get_pass_share(), 3.0 / GetParam());
  for (int step = 0; step < 10; ++step) {
    controller.relax_filter(now += 100ms);
  }
  EXPECT_EQ(controller.get_pass_share(), 1);
}

TEST_F(PassShareControllerTest, DoesNotFilterWhileTheFrontEndAnswersMuchOfTheLoad) {
  offer_load(2, 3s);
  EXPECT_EQ(controller.get_pass_share(), 1);
}

TEST_F(PassShareControllerTest, SurgeIsFilteredBeforeAnythingIsShed) {
  offer_load(8, 45ms);
  EXPECT_TRUE(controller.is_heavily_filtered());
  offer_load(20, 1s);
  EXPECT_GT(offer_load(20, 2s), 0.98);
  EXPECT_NEAR(to_seconds(controller.get_service_duration()), to_seconds(service_duration), 2e-6);
}

TEST_F(PassShareControllerTest, FilterOpensAfterItsFirstSampleIfTheSurgeHasEnded) {
  offer_load(8, 45ms);
  offer_load(1, 400ms);
  EXPECT_EQ(controller.get_pass_share(), 1);
}

TEST_F(PassShareControllerTest, FilterOpensUnderATrickleThatLeavesTheFrontEndIdle) {
  offer_load(100, 2s);
  ASSERT_TRUE(controller.is_heavily_filtered());
  // These are too frequent for relax_filter, and each is read at once.
  for (const TimePoint end_time = now + 10s; now < end_time;) {
    now += 150ms;
    controller.relax_filter(now);
    controller.record_datagram(now, now - 20us, false);
  }
  EXPECT_EQ(controller.get_pass_share(), 1);
}

TEST_F(PassShareControllerTest, SingleStallIsNoSurge) {
  offer_load(1, 20ms);
  idle_time = now + 400ms;
  offer_load(1, 2s);
  EXPECT_EQ(controller.get_pass_share(), 1);
}

TEST_F(PassShareControllerTest, EarlierBacklogDoesNotAffectTheNextOne) {
  for (const int shed_count : {1, 200}) {
    for (int index = 0; index < shed_count; ++index) {
      now += 100us;
      controller.record_datagram(now, now - 200ms, true);
    }
    now += 10min;
    controller.record_datagram(now, now - 30ms, false);
    EXPECT_EQ(controller.get_pass_share(), 1);
    EXPECT_EQ(controller.get_service_duration(), 0s);
  }
}

INSTANTIATE_TEST_SUITE_P(CapacityMultiples, PassShareControllerTest,
                         testing::Values(1, 4, 20, 100));

}  // namespace
}  // namespace cedarline::directory
