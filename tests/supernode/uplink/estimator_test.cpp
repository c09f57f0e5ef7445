#include "supernode/uplink/estimator.hpp"

#include <gtest/gtest.h>

#include "harness/emulator/uplink_queue.hpp"
#include "support/test_network.hpp"

namespace cedarline::uplink {
namespace {

constexpr std::uint32_t cap_kbps = 200'000;

struct Reflector final : Node {
  Reflector(test::TestNetwork::Host& host, double clock_drift)
      : host(host), clock_drift(clock_drift) {
    host.node = this;
  }
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    answer_probe(host, now + from_seconds(clock_drift * to_seconds(now.time_since_epoch())),
                 source.address, *parse_datagram(source, datagram));
  }
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }

  test::TestNetwork::Host& host;
  double clock_drift;
};

/// A serving peer behind a FIFO queue. Its paths have round trips of 50-250 ms, jitter and loss,
/// and the clocks differ by up to 2%.
struct MeasuredPeer final : Node {
  MeasuredPeer(std::uint32_t link_kbps, Duration queue_depth, std::uint32_t cap = cap_kbps)
      : queue({link_kbps, queue_depth}),
        estimator(scheduler, random, drops, [this] { return addresses; }, cap, 1000) {
    host.node = this;
    for (std::uint32_t index = 0; index < QueueMonitor::reflectors_max; ++index) {
      addresses.push_back({index, 1});
      reflectors.emplace_back(network.add_host(addresses.back()), 0.008 * index - 0.02);
    }
    network.filter = [this](test::Packet& packet) { return filter_packet(packet); };
    estimator.reset_capacity(network.now, 0);
    estimator.set_mode(network.now, Estimator::Mode::serving);
  }

  bool filter_packet(test::Packet& packet) {
    const bool is_outbound = packet.source == host.address;
    const std::uint32_t index = (is_outbound ? packet.destination.address : packet.source).ip;
    packet.extra_delay =
        index * 20ms + random.draw_duration({}, jitter) + get_extra_delay(index, is_outbound);
    if (is_outbound) {
      const auto delay =
          queue.enqueue_packet(network.now, packet.datagram.size() + link::udp_header_size, random);
      if (!delay) {
        return false;
      }
      queue_delay_max = std::max(queue_delay_max, *delay);
      packet.extra_delay += *delay;
    }
    return packet.destination.address.port == 1 && !random.draw_bernoulli(loss);
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    scheduler.advance_time(now);
    estimator.handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override {
    scheduler.advance_time(now);
    if (now - timer_delay >= estimator.poll_timeout()) {
      estimator.handle_timeout(now);
    }
    for (; load_time <= now; load_time += from_seconds(4 / offered_kbps)) {
      scheduler.send_in_class({}, Bytes(500 - link::udp_header_size), TrafficClass::presence);
    }
  }
  TimePoint poll_timeout() const override {
    return std::min({scheduler.poll_timeout(), estimator.poll_timeout() + timer_delay, load_time});
  }

  void offer_load(double kbps) {
    offered_kbps = kbps;
    load_time = network.now;
  }
  double get_estimate() const { return scheduler.get_uplink_kbps(); }
  bool wait_until_measured() {
    return network.run_until([&] { return estimator.get_capacity_kbps() > 0; }, 15s);
  }
  bool wait_until_below(double kbps, Duration timeout) {
    return network.run_until([&] { return get_estimate() < kbps; }, timeout);
  }
  void set_cross_traffic(double share) { queue.set_cross_traffic(network.now, share, random); }

  test::TestNetwork network;
  test::TestNetwork::Host& host = network.add_host({100, 1});
  std::list<Reflector> reflectors;
  std::vector<Address> addresses;
  SeededRandom random{1};
  DropCounters drops;
  harness::UplinkQueue queue;
  link::UplinkScheduler scheduler{host, cap_kbps};
  Estimator estimator;
  Duration jitter = 20ms;
  double loss = 0.01;
  std::function<Duration(std::uint32_t reflector_index, bool is_outbound)> get_extra_delay =
      [](std::uint32_t, bool) { return Duration{}; };
  Duration timer_delay{};
  double offered_kbps = 0;
  TimePoint load_time = no_deadline;
  Duration queue_delay_max{};
};

using LinkTest = testing::TestWithParam<std::tuple<std::uint32_t, int>>;

TEST_P(LinkTest, MeasuresTheLinkAndFillsItWithoutALongQueue) {
  const auto [link_kbps, queue_ms] = GetParam();
  MeasuredPeer peer(link_kbps, queue_ms * 1ms);
  ASSERT_TRUE(peer.wait_until_measured());
  EXPECT_NEAR(peer.get_estimate(), link_kbps, (queue_ms < 100 ? 0.25 : 0.1) * link_kbps);
  EXPECT_LT(peer.queue_delay_max / 1ms, 100);
  peer.offer_load(1.5 * link_kbps);
  const std::uint64_t initial_byte_count = peer.scheduler.get_sent_byte_count();
  peer.network.run_for(20s);
  EXPECT_NEAR(compute_kbps(peer.scheduler.get_sent_byte_count() - initial_byte_count, 20s),
              0.9 * link_kbps, 0.15 * link_kbps);
  EXPECT_LT(peer.queue_delay_max / 1ms, 100);
}

INSTANTIATE_TEST_SUITE_P(Links, LinkTest,
                         testing::Combine(testing::Values(256, 1000, 5000, 50'000),
                                          testing::Values(20, 1000)));

using FullQueueTest = testing::TestWithParam<std::tuple<std::uint32_t, int>>;

// scenarios/cases/thin-pool-presence.toml with seed 2
TEST_P(FullQueueTest, PeerThatFillsItsQueueBeforeTheFirstProbeFindsItsCapacity) {
  const auto [link_kbps, seed] = GetParam();
  MeasuredPeer peer(link_kbps, 870ms);
  peer.random = SeededRandom(seed);
  const std::vector<Address> addresses = std::exchange(peer.addresses, {});
  peer.offer_load(3000);
  peer.network.run_for(10s);
  peer.addresses = addresses;
  peer.network.run_for(40s);
  peer.queue_delay_max = {};
  peer.network.run_for(20s);
  EXPECT_NEAR(peer.get_estimate(), link_kbps, 0.3 * link_kbps);
  EXPECT_LT(peer.queue_delay_max / 1ms, 150);
}

INSTANTIATE_TEST_SUITE_P(Links, FullQueueTest,
                         testing::Combine(testing::Values(256, 440, 600, 800, 900),
                                          testing::Range(1, 9)));

TEST(EstimatorDrainTest, BusyPeerWithSilentReflectorsReturnsToItsPriorRate) {
  MeasuredPeer peer(5000, 1s);
  peer.loss = 1;
  peer.offer_load(800);
  peer.network.run_for(20s);
  EXPECT_FALSE(peer.wait_until_below(1000, 5min));
}

TEST(EstimatorCapTest, StaysAtTheOwnersCap) {
  MeasuredPeer peer(5000, 1s, 700);
  ASSERT_TRUE(peer.wait_until_measured());
  peer.offer_load(2000);
  EXPECT_FALSE(peer.network.run_until([&] { return peer.get_estimate() != 700; }, 2min));
}

TEST(EstimatorCapacityTest, SlightOverloadOfAMuchSlowerLinkLeavesNoQueue) {
  MeasuredPeer peer(20'000, 1s);
  ASSERT_TRUE(peer.wait_until_measured());
  peer.offer_load(540);
  peer.network.run_for(10s);
  peer.queue = harness::UplinkQueue({512, 1s});
  peer.network.run_for(10s);
  peer.queue_delay_max = {};
  peer.network.run_for(60s);
  EXPECT_LT(peer.queue_delay_max / 1ms, 150);
}

struct EstimatorTest : testing::Test {
  EstimatorTest() {
    EXPECT_TRUE(peer.wait_until_measured());
    peer.offer_load(1000);
    peer.network.run_for(20s);
  }

  void expect_no_decrease() { EXPECT_FALSE(peer.wait_until_below(1600, 2min)); }

  MeasuredPeer peer{2000, 1s};
};

TEST_F(EstimatorTest, YieldsToTheOwnerWithin2SecondsAndRecovers) {
  peer.set_cross_traffic(0.9);
  EXPECT_TRUE(peer.wait_until_below(200, 2s));
  peer.network.run_for(10s);
  peer.queue_delay_max = {};
  peer.network.run_for(60s);
  EXPECT_LT(peer.queue_delay_max / 1ms, 100);
  peer.set_cross_traffic(0);
  EXPECT_TRUE(peer.network.run_until([&] { return peer.get_estimate() > 1700; }, 20s));
}

TEST_F(EstimatorTest, FollowsALinkThatBecomesSlower) {
  peer.queue = harness::UplinkQueue({512, 1s});
  EXPECT_TRUE(peer.wait_until_below(512, 2s));
  EXPECT_TRUE(peer.network.run_until([&] { return peer.get_estimate() > 320; }, 20s));
  EXPECT_FALSE(peer.network.run_until([&] { return peer.get_estimate() > 560; }, 2min));
}

TEST_F(EstimatorTest, RememberedCapacityAppliesAtOnce) {
  peer.estimator.reset_capacity(peer.network.now, 1900);
  EXPECT_EQ(peer.get_estimate(), 1900);
}

TEST_F(EstimatorTest, IgnoresJitter) {
  peer.jitter = 60ms;
  expect_no_decrease();
}

TEST_F(EstimatorTest, IgnoresRandomLoss) {
  peer.loss = 0.3;
  expect_no_decrease();
}

TEST_F(EstimatorTest, LastingLossRaisesTheRateOfProbesByAtMostAThird) {
  peer.loss = 0.3;
  peer.network.run_for(10s);
  std::ptrdiff_t probe_count = 0;
  peer.network.filter = [&](test::Packet& packet) {
    probe_count += std::ranges::count(peer.addresses, packet.destination.address);
    return peer.filter_packet(packet);
  };
  peer.network.run_for(60s);
  constexpr int normal_count = 60 * 8;
  EXPECT_LE(probe_count, normal_count * 4 / 3);
}

TEST_F(EstimatorTest, IgnoresQueuesTowardHalfOfTheReflectors) {
  peer.get_extra_delay = [](std::uint32_t index, bool is_outbound) {
    return is_outbound && index < 3 ? 400ms : 0ms;
  };
  expect_no_decrease();
}

TEST_F(EstimatorTest, IgnoresAQueueInItsDownlink) {
  peer.get_extra_delay = [](std::uint32_t, bool is_outbound) { return is_outbound ? 0ms : 300ms; };
  expect_no_decrease();
}

TEST_F(EstimatorTest, IgnoresALongerRoute) {
  peer.get_extra_delay = [](std::uint32_t index, bool) { return index < 4 ? 200ms : 100ms; };
  expect_no_decrease();
  peer.get_extra_delay = [](std::uint32_t, bool) { return 0ms; };
  expect_no_decrease();
}

TEST_F(EstimatorTest, IgnoresTheLossOfEveryReflector) {
  for (Reflector& reflector : peer.reflectors) {
    reflector.host.node = nullptr;
  }
  expect_no_decrease();
}

TEST_F(EstimatorTest, IgnoresDatagramsThatItsOwnLateProcessDelays) {
  peer.timer_delay = 80ms;
  peer.get_extra_delay = [](std::uint32_t, bool is_outbound) { return is_outbound ? 80ms : 0ms; };
  expect_no_decrease();
}

TEST_F(EstimatorTest, AnswersAFloodOfProbesWithinATenthOfItsUplink) {
  std::size_t echo_size = 0;
  peer.network.filter = [&](const test::Packet& packet) {
    echo_size += packet.destination.address.ip == 200 ? packet.datagram.size() : 0;
    return true;
  };
  test::TestNetwork::Host& sender = peer.network.add_host({200, 1});
  for (int index = 0; index < 1000; ++index) {
    send_datagram(sender, peer.host.address, {DatagramType::probe});
  }
  sender.send({peer.host.address}, Bytes(probe_size_min - 1));
  peer.network.run_for(1s);
  EXPECT_GT(echo_size, 0U);
  EXPECT_LE(echo_size, 64 * probe_size_min);
  EXPECT_EQ(peer.drops.malformed, 1U);
}

}  // namespace
}  // namespace cedarline::uplink
