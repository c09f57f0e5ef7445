// Seeded schedules in which devices are suspended and replaced while supernodes restart or die.
#include <map>
#include <set>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"
#include "support/peer_device.hpp"

namespace cedarline::test {
namespace {

constexpr Duration takeover_deadline = 5s;
constexpr std::size_t client_count = 12;
/// Every fault and takeover of a schedule starts within this time.
constexpr Duration schedule_duration = 6s;

class NoticeContinuityTest : public testing::TestWithParam<int>, public DirectoryWorld {
 protected:
  struct Client {
    PeerDevice* device = nullptr;
    /// From then on, the device runs and its session has been replaced.
    TimePoint start_time;
    std::string description;
  };

  NoticeContinuityTest() : DirectoryWorld(3, harness::get_model_suite(), GetParam()) {
    network.filter = [this](const Packet& packet) {
      return packet.destination.protocol != Protocol::udp ||
             !(tcp_only_addresses.contains(packet.source) ||
               tcp_only_addresses.contains(packet.destination.address));
    };
    supernodes.resize(3 + random.draw_below(random.draw_bernoulli(0.7) ? 4 : 10));
    for (std::size_t index = 0; index < supernodes.size(); ++index) {
      cluster.import_account({.name = fmt::format("supernode{}", index)}, password);
      restart_supernode(index);
    }
    network.run_for(10s);
    for (std::uint32_t index = 0; index < client_count; ++index) {
      const Address address{0x0d000001 + (index << 16), 5000};
      if (random.draw_bernoulli(0.3)) {
        tcp_only_addresses.insert(address);
      }
      cluster.import_account({.name = get_user_name(index)}, password);
      clients.push_back({&peers.emplace_back(cluster, address, SupernodeMode::never)});
      CEDARLINE_CHECK(!peers.back().run_command(make_sign_in(get_user_name(index))).error);
    }
    network.run_for(random.draw_duration(2s, 30s));
  }

  static std::string get_user_name(std::size_t index) { return fmt::format("user{}", index); }

  void kill_supernode(std::size_t index) {
    if (supernodes[index] != nullptr) {
      supernodes[index]->host.node = nullptr;
    }
  }

  void restart_supernode(std::size_t index) {
    kill_supernode(index);
    const Address address{static_cast<std::uint32_t>(0x0c000001 + (index << 16)), 5000};
    supernodes[index] = &peers.emplace_back(cluster, address, SupernodeMode::always);
    supernodes[index]->submit_command(make_sign_in(fmt::format("supernode{}", index)));
  }

  void restart_pool(std::size_t round_count) {
    for (; round_count > 0; --round_count) {
      for (std::size_t index = 0; index < supernodes.size(); ++index) {
        restart_supernode(index);
        network.run_for(300ms);
      }
      network.run_for(random.draw_duration(3s, 8s));
    }
  }

  /// Returns the time of the last fault. The first supernode never stays down.
  TimePoint schedule_supernode_faults() {
    const Duration window = random.draw_duration(100ms, schedule_duration / 2);
    const TimePoint start_time = network.now + random.draw_duration({}, schedule_duration - window);
    for (std::size_t index = 0; index < supernodes.size(); ++index) {
      const TimePoint time = start_time + random.draw_duration({}, window);
      if (index > 0 && random.draw_bernoulli(0.25)) {
        steps.emplace(time, [this, index] { kill_supernode(index); });
      } else if (random.draw_bernoulli(0.8)) {
        steps.emplace(time, [this, index] { restart_supernode(index); });
      }
    }
    return start_time + window;
  }

  /// The new device is a SessionDevice, which tells the overlay nothing.
  void schedule_takeover(std::size_t index) {
    Client& client = clients[index];
    const Duration takeover_delay = random.draw_duration({}, schedule_duration);
    const Duration suspend_delay = random.draw_duration({}, takeover_delay);
    const Duration resume_delay =
        suspend_delay + random.draw_duration({}, random.draw_bernoulli(0.5) ? 3s : 16s);
    client.start_time = network.now + std::max(takeover_delay, resume_delay);
    client.description = fmt::format(
        "client {} (is_tcp_only {}): suspended from {:.2f} s to {:.2f} s, replaced at {:.2f} s",
        index, tcp_only_addresses.contains(client.device->host.address), to_seconds(suspend_delay),
        to_seconds(resume_delay), to_seconds(takeover_delay));
    PeerDevice* device = client.device;
    steps.emplace(network.now + suspend_delay, [device] { device->host.node = nullptr; });
    steps.emplace(network.now + resume_delay, [device] { device->host.node = device; });
    steps.emplace(network.now + takeover_delay, [this, index] {
      add_device().start_command(make_sign_in(get_user_name(index)));
    });
  }

  void run_steps() {
    for (const auto& [time, step] : std::exchange(steps, {})) {
      network.run_for(time - network.now);
      step();
    }
  }

  SeededRandom random{static_cast<std::uint64_t>(GetParam())};
  std::set<Address> tcp_only_addresses;
  std::deque<PeerDevice> peers;
  std::vector<PeerDevice*> supernodes;
  std::vector<Client> clients;
  std::multimap<TimePoint, std::function<void()>> steps;
};

TEST_P(NoticeContinuityTest, ReplacedDeviceLearnsOfItInTime) {
  restart_pool(random.draw_below(5));
  network.run_for(random.draw_duration({}, 15s));
  const TimePoint origin = network.now;
  const TimePoint fault_end_time = schedule_supernode_faults();
  for (std::size_t index = 0; index < clients.size(); ++index) {
    schedule_takeover(index);
  }
  run_steps();
  network.run_for(20s);
  ASSERT_EQ(count_signed_in(), clients.size());
  for (const Client& client : clients) {
    SCOPED_TRACE(fmt::format("{}; faults until {:.2f} s", client.description,
                             to_seconds(fault_end_time - origin)));
    const auto event =
        std::ranges::find(client.device->events, EventKind::superseded, &Event::kind);
    const TimePoint end_time =
        event == client.device->events.end() ? network.now : TimePoint(event->time);
    EXPECT_LE(to_seconds(end_time - std::max(client.start_time, fault_end_time)),
              to_seconds(takeover_deadline));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, NoticeContinuityTest, testing::Range(1, 25));

}  // namespace
}  // namespace cedarline::test
