// What one call between whole peers sends to supernodes and replicas, and how long its ring takes.
// CEDARLINE_CALL_TRACE=1 prints each datagram of either end.
#include <cstdlib>
#include <set>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "link/messages.hpp"
#include "peer/commands/command_world.hpp"

namespace cedarline::test {
namespace {

constexpr CallId call_id{42};
constexpr Duration ring_duration = 10s;
/// Covers the setup, the ring, the answer and the release of the relays.
constexpr Duration measured_duration = ring_duration + 4s;

struct CallSettings {
  bool can_punch = false;
  bool is_contact = false;
  bool is_relay_only = false;
  Duration one_way_delay = 55ms;
};

/// Twelve supernodes, and two clients behind port-restricted NATs.
struct CallTrafficWorld : CommandWorld {
  explicit CallTrafficWorld(const CallSettings& settings) : settings(settings) {
    network.one_way_delay = settings.one_way_delay;
    for (int index = 0; index < 12; ++index) {
      const std::string name = fmt::format("supernode{}", index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    network.run_for(60s);
    cluster.config.allows_direct_media = !settings.is_relay_only;
    caller = &add_user("ann");
    callee = &add_user("bob");
    if (settings.is_contact) {
      EXPECT_EQ(get_outcome(caller->run_command({CommandKind::add_contact, "bob"})), ok);
      EXPECT_EQ(get_outcome(callee->run_command({CommandKind::add_contact, "ann"})), ok);
    }
    network.run_for(200s);
    network.filter = [this](const Packet& packet) { return filter_packet(packet); };
    start_time = network.now;
  }

  bool is_end(const Address& address) const {
    return address == caller->host.address || address == callee->host.address;
  }

  bool filter_packet(const Packet& packet) {
    const Address& destination = packet.destination.address;
    const wire::Header header = wire::parse_header(packet.datagram).value();
    const bool is_ping = header.family == wire::Family::link &&
                         (header.type == to_underlying(link::DatagramType::ping) ||
                          header.type == to_underlying(link::DatagramType::pong));
    if (is_ping || (!is_end(packet.source) && !is_end(destination))) {
      return true;
    }
    if (is_traced) {
      fmt::print("{:6} ms {:>6} > {:6} family {} type {} size {}\n",
                 (network.now - start_time) / 1ms, get_name(packet.source), get_name(destination),
                 to_underlying(header.family), header.type, packet.datagram.size());
    }
    if (is_end(packet.source) && is_end(destination)) {
      nat_permissions.insert(packet.source);
      return settings.can_punch && nat_permissions.contains(destination);
    }
    if (is_end(packet.source)) {
      ++(cluster.is_replica(destination) ? replica_datagram_count : supernode_datagram_count);
    }
    return true;
  }

  std::string get_name(const Address& address) const {
    if (is_end(address)) {
      return address == caller->host.address ? "caller" : "callee";
    }
    return cluster.is_replica(address) ? fmt::format("rep{}", address.ip & 0xff)
                                       : fmt::format("sn{}", (address.ip >> 16) & 0xff);
  }

  /// Returns the time from the dial to the ring.
  Duration dial_callee() {
    caller->submit_command({.kind = CommandKind::call, .user = "bob", .call_id = call_id});
    EXPECT_TRUE(network.run_until([this] { return callee->count_events(EventKind::ringing) > 0; },
                                  reply_deadline));
    return network.now - start_time;
  }

  void answer_and_hang_up() {
    EXPECT_EQ(get_outcome(callee->run_command({.kind = CommandKind::answer, .call_id = call_id})),
              ok);
    EXPECT_TRUE(network.run_until(
        [this] { return caller->count_events(EventKind::call_connected) > 0; }, 1s));
    EXPECT_EQ(get_outcome(caller->run_command({.kind = CommandKind::hang_up, .call_id = call_id})),
              ok);
  }

  int count_datagrams() {
    network.run_for(start_time + measured_duration - network.now);
    return supernode_datagram_count + replica_datagram_count;
  }

  CallSettings settings;
  WholePeer* caller = nullptr;
  WholePeer* callee = nullptr;
  TimePoint start_time;
  bool is_traced = std::getenv("CEDARLINE_CALL_TRACE") != nullptr;
  std::set<Address> nat_permissions;
  int supernode_datagram_count = 0;
  int replica_datagram_count = 0;
};

/// Returns the datagrams that the ends send to servers, beyond those of idle clients.
int count_call_datagrams(const CallSettings& settings, Duration answer_delay = ring_duration) {
  CallTrafficWorld idle(settings);
  idle.is_traced = false;
  const int idle_count = idle.count_datagrams();
  CallTrafficWorld world(settings);
  world.dial_callee();
  world.network.run_for(answer_delay);
  world.answer_and_hang_up();
  const int count = world.count_datagrams() - idle_count;
  EXPECT_EQ(world.callee->count_events(EventKind::call_ended), 1);
  fmt::print("{} datagrams, of which {} to replicas; idle clients send {}\n", count,
             world.replica_datagram_count - idle.replica_datagram_count, idle_count);
  return count;
}

double count_ring_delays(const CallSettings& settings) {
  return to_seconds(CallTrafficWorld(settings).dial_callee()) / to_seconds(settings.one_way_delay);
}

// The bounds allow for the periodic requests that fall into only one of the two runs.
TEST(CallTrafficTest, DirectCallToAContactThatRingsTenSeconds) {
  EXPECT_LE(count_call_datagrams({.can_punch = true, .is_contact = true}), 30);
}

TEST(CallTrafficTest, DirectCallToAStrangerThatRingsTenSeconds) {
  EXPECT_LE(count_call_datagrams({.can_punch = true}), 30);
}

TEST(CallTrafficTest, RelayedCallToAContactThatRingsTenSeconds) {
  EXPECT_LE(count_call_datagrams({.is_contact = true}), 78);
}

TEST(CallTrafficTest, RelayedCallToAStrangerThatRingsTenSeconds) {
  EXPECT_LE(count_call_datagrams({}), 78);
}

TEST(CallTrafficTest, RelayOnlyCallThatRingsTenSeconds) {
  EXPECT_LE(count_call_datagrams({.is_relay_only = true}), 90);
}

TEST(CallTrafficTest, LocalDirectCallThatIsAnsweredAtOnce) {
  EXPECT_LE(count_call_datagrams({.can_punch = true, .one_way_delay = 100us}, 0s), 10);
}

TEST(CallTrafficTest, LocalRelayOnlyCallThatIsAnsweredAtOnce) {
  EXPECT_LE(count_call_datagrams({.is_relay_only = true, .one_way_delay = 100us}, 0s), 16);
}

// The fraction covers the waits for the log.
TEST(RingDelayTest, ContactRingsAfterFourOneWayDelays) {
  EXPECT_LT(count_ring_delays({.is_contact = true}), 5);
}

TEST(RingDelayTest, StrangerRingsAfterSixOneWayDelays) { EXPECT_LT(count_ring_delays({}), 7); }

}  // namespace
}  // namespace cedarline::test
