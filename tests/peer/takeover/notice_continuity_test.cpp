// Seeded schedules in which devices are suspended, cut off and replaced while supernodes fail.
#include <map>
#include <set>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"
#include "support/peer_device.hpp"
#include "support/whole_peer.hpp"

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
      if (cut_addresses.contains(packet.source) ||
          cut_addresses.contains(packet.destination.address)) {
        return false;
      }
      return packet.destination.protocol != Protocol::udp ||
             !(tcp_only_addresses.contains(packet.source) ||
               tcp_only_addresses.contains(packet.destination.address));
    };
  }

  void add_supernodes(std::size_t count) {
    for (; count > 0; --count) {
      const std::size_t index = supernodes.size();
      supernodes.push_back(nullptr);
      cluster.import_account({.name = fmt::format("supernode{}", index)}, password);
      restart_supernode(index);
    }
    network.run_for(10s);
  }

  void add_clients() {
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

  void schedule_suspend(PeerDevice* device, TimePoint start_time, TimePoint end_time) {
    steps.emplace(start_time, [device] { device->host.node = nullptr; });
    steps.emplace(end_time, [device] { device->host.node = device; });
  }

  /// The new device is a SessionDevice, which tells the overlay nothing.
  void schedule_sign_in(std::size_t index, TimePoint time) {
    steps.emplace(
        time, [this, index] { add_device().start_command(make_sign_in(get_user_name(index))); });
  }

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
    schedule_suspend(client.device, network.now + suspend_delay, network.now + resume_delay);
    schedule_sign_in(index, network.now + takeover_delay);
  }

  void schedule_cut(const Address& address, TimePoint start_time, TimePoint end_time) {
    steps.emplace(start_time, [this, address] { cut_addresses.insert(address); });
    steps.emplace(end_time, [this, address] { cut_addresses.erase(address); });
  }

  /// The link is cut from the start of a suspend until up to 4 s after its end. Some devices keep
  /// running instead.
  void schedule_takeover_during_cut(std::size_t index) {
    Client& client = clients[index];
    const Duration resume_delay = random.draw_duration(schedule_duration, 12s);
    const Duration link_delay = random.draw_duration({}, random.draw_bernoulli(0.7) ? 1500ms : 4s);
    const bool is_suspended = random.draw_bernoulli(0.8);
    client.start_time = network.now + resume_delay + link_delay;
    client.description = fmt::format(
        "client {} (is_tcp_only {}, is_suspended {}): resumes at {:.2f} s, its link {:.2f} s later",
        index, tcp_only_addresses.contains(client.device->host.address), is_suspended,
        to_seconds(resume_delay), to_seconds(link_delay));
    schedule_cut(client.device->host.address, network.now, client.start_time);
    if (is_suspended) {
      schedule_suspend(client.device, network.now, network.now + resume_delay);
    }
    schedule_sign_in(index, network.now + random.draw_duration({}, 500ms));
  }

  /// Each supernode either restarts, or keeps its state but is cut off while the notices are sent.
  /// The first `hinted_count` mostly restart. Returns the time of the last fault.
  TimePoint schedule_restarts_and_cuts(std::size_t hinted_count) {
    const TimePoint restart_time = network.now + random.draw_duration(4500ms, 5500ms);
    for (std::size_t index = 0; index < supernodes.size(); ++index) {
      if (random.draw_bernoulli(index < hinted_count ? 0.8 : 0.2)) {
        steps.emplace(restart_time, [this, index] { restart_supernode(index); });
      } else {
        schedule_cut(supernodes[index]->host.address, network.now, restart_time + 500ms);
      }
    }
    return restart_time + 500ms;
  }

  void run_steps() {
    for (const auto& [time, step] : std::exchange(steps, {})) {
      network.run_for(time - network.now);
      step();
    }
  }

  void run_and_check_deadlines(TimePoint fault_end_time) {
    const TimePoint origin = network.now;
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

  SeededRandom random{static_cast<std::uint64_t>(GetParam())};
  std::set<Address> tcp_only_addresses;
  std::set<Address> cut_addresses;
  std::deque<PeerDevice> peers;
  std::vector<PeerDevice*> supernodes;
  std::vector<Client> clients;
  std::multimap<TimePoint, std::function<void()>> steps;
};

TEST_P(NoticeContinuityTest, ReplacedDeviceLearnsOfItInTime) {
  add_supernodes(3 + random.draw_below(random.draw_bernoulli(0.7) ? 4 : 10));
  add_clients();
  restart_pool(random.draw_below(5));
  network.run_for(random.draw_duration({}, 15s));
  const TimePoint fault_end_time = schedule_supernode_faults();
  for (std::size_t index = 0; index < clients.size(); ++index) {
    schedule_takeover(index);
  }
  run_and_check_deadlines(fault_end_time);
}

TEST_P(NoticeContinuityTest, ReplacedDeviceLearnsOfItAfterItsLinkReturns) {
  const std::size_t hinted_count = 1 + random.draw_below(random.draw_bernoulli(0.7) ? 2 : 6);
  add_supernodes(hinted_count);
  add_clients();
  add_supernodes(1 + random.draw_below(2));
  network.run_for(random.draw_duration(60s, 90s));
  for (std::size_t count = random.draw_below(5); count > 0; --count) {
    for (const Client& client : clients) {
      schedule_suspend(client.device, network.now, network.now + 3500ms);
    }
    run_steps();
    network.run_for(2500ms);
  }
  for (std::size_t index = 0; index < clients.size(); ++index) {
    schedule_takeover_during_cut(index);
  }
  run_and_check_deadlines(schedule_restarts_and_cuts(hinted_count));
}

TEST_P(NoticeContinuityTest, DeviceThatIsSuspendedDuringItsGrantLearnsOfItsReplacement) {
  add_supernodes(3);
  cluster.import_account({.name = "ann"}, password);
  WholePeer device(
      cluster, {0x0d000001, 5000},
      {.network = cluster.config.network, .supernode = {.mode = SupernodeMode::never}});
  const bool is_resume = GetParam() % 2 == 0;
  if (is_resume) {
    ASSERT_FALSE(device.run_command(make_sign_in("ann")).error);
    network.run_for(10s);
    device.kill_process();
    device.events.clear();
    device.start_process();
  } else {
    device.submit_command(make_sign_in("ann"));
  }
  // The grant waits in the socket of the suspended device. A challenge precedes that of a password.
  const Duration suspend_duration = random.draw_duration(3100ms, 4s);
  int remaining_reply_count = is_resume ? 1 : 2;
  network.filter = [&](Packet& packet) {
    if (packet.destination.address == device.host.address && cluster.is_replica(packet.source) &&
        directory::parse_answer(packet.datagram).value().type == directory::DatagramType::reply &&
        --remaining_reply_count == 0) {
      device.host.node = nullptr;
      packet.extra_delay = suspend_duration;
    }
    return true;
  };
  ASSERT_TRUE(network.run_until([&] { return device.host.node == nullptr; }, 1s));
  steps.emplace(network.now + 100ms, [this] { add_device().start_command(make_sign_in("ann")); });
  for (std::size_t index = 0; index < supernodes.size(); ++index) {
    steps.emplace(network.now + 2s, [this, index] { restart_supernode(index); });
  }
  steps.emplace(network.now + suspend_duration, [&] { device.host.node = &device; });
  run_steps();
  ASSERT_TRUE(network.run_until([&] { return device.get_status().is_signed_in; }, 100ms));
  EXPECT_TRUE(network.run_until([&] { return device.count_events(EventKind::superseded) > 0; },
                                takeover_deadline));
}

INSTANTIATE_TEST_SUITE_P(Seeds, NoticeContinuityTest, testing::Range(1, 25));

}  // namespace
}  // namespace cedarline::test
