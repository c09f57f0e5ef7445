// Whatever happens to messages and to soft state, every watcher is right within bound::recovery of
// the last fault. --gtest_repeat=N runs N times as many seeds.
#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "supernode/index/index_node.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using presence::RecordEntry;
using presence::RecordTable;

class FaultyNetwork : public PresenceNetwork {
 public:
  explicit FaultyNetwork(std::uint64_t seed) {
    random = SeededRandom(seed);
    network.one_way_delay = random.draw_duration(10ms, presence::bound::round_trip / 2);
    add_supernodes(3 + random.draw_below(34));
    add_users(user_count);
    network.run_for(20s);
  }

  void inject_faults() {
    const double fault_rate = 0.4 * random.draw_fraction();
    network.filter = [this, fault_rate](Packet& packet) {
      if (random.draw_bernoulli(fault_rate / 4)) {
        network.send_packet(packet);
      }
      if (random.draw_bernoulli(fault_rate)) {
        packet.extra_delay = random.draw_duration({}, extra_delay_max);
      }
      return !random.draw_bernoulli(fault_rate);
    };
    for (int step = 0; step < 300; ++step) {
      change_truth();
      corrupt_supernode(*draw_element(supernodes).index.node_);
      corrupt_client(draw_element(devices).client.book_);
      network.run_for(100ms);
    }
    network.filter = {};
    network.run_for(extra_delay_max);
    repair_attachments();
  }

  /// Returns a description of a wrong display, or an empty string.
  std::string find_wrong_display() {
    for (PresenceDevice& device : devices) {
      for (const PresenceDevice& contact : devices) {
        const Presence expected =
            contact.is_running() ? contact.client.get_presence() : Presence::offline;
        if (device.is_running() && accounts[device.name].contacts.contains(contact.name) &&
            device.shown_presence[contact.name] != expected) {
          return device.name + " does not show " + contact.name + " as " +
                 std::string(to_string(expected));
        }
      }
    }
    return {};
  }

 private:
  static constexpr int user_count = 24;
  static constexpr Duration extra_delay_max = 4s;

  template <typename Container>
  typename Container::reference draw_element(Container& elements) {
    return elements[random.draw_below(elements.size())];
  }

  void change_truth() {
    PresenceDevice& device = draw_element(devices);
    if (random.draw_bernoulli(0.02)) {
      device.host.node = nullptr;
      for (PresenceSupernode& supernode : supernodes) {
        if (random.draw_bernoulli(0.3)) {
          supernode.clients.erase(device.ticket.claims.user);  // The index is not told.
        }
      }
      detach_everywhere(device, overlay::DetachReason::timed_out);
    } else if (random.draw_bernoulli(0.005) && pool.size() > 2) {
      draw_element(supernodes).crash_process();
    } else if (device.is_running() && random.draw_bernoulli(0.3)) {
      std::array values{Presence::online, Presence::away, Presence::busy};
      device.client.handle_command(
          network.now, {}, {.kind = CommandKind::set_presence, .presence = draw_element(values)});
    }
  }

  /// Erases the record of `user`, or replaces it by any that was once seen, and tells nobody.
  void corrupt_table(RecordTable& table, UserId user) {
    std::vector<presence::SharedRecord>& history = old_records_[user];
    if (const RecordEntry* entry = table.find_entry(user)) {
      history.push_back(entry->record);
    }
    if (history.empty() || random.draw_bernoulli(0.4)) {
      table.erase_entry(user);
    } else {
      table.store_entry({.record = draw_element(history)});
    }
  }

  void corrupt_feed(presence::Feed& feed, UserId user) {
    if (feed.subscribers_.empty()) {
      return;
    }
    auto& subscriber = draw_element(feed.subscribers_);
    switch (random.draw_below(4)) {
      case 0:
        feed.subscriptions_.erase_entry(user);
        break;
      case 1:
        subscriber.updates.queues_.reset();
        break;
      case 2:
        subscriber.digest ^= 1;
        break;
      default:
        feed.close_stream(subscriber.key);
    }
  }

  void corrupt_supernode(presence::IndexNode& node) {
    const UserId user = draw_element(devices).ticket.claims.user;
    switch (random.draw_below(9)) {
      case 0:
        corrupt_table(node.member.store_.records_, user);
        break;
      case 1:
        for (PresenceSupernode& supernode : supernodes) {
          corrupt_table(supernode.index.node_->member.store_.records_, user);
        }
        break;
      case 2:
        corrupt_table(node.clients.watches_.records_, user);
        break;
      case 3:
        corrupt_table(node.clients.publications_.records_, user);
        break;
      case 4:
        corrupt_feed(node.member.feed_, user);
        break;
      case 5:
        corrupt_feed(node.clients.feed_, user);
        break;
      case 6:
        node.clients.publications_.scheduled_reports_.clear();
        node.clients.publications_.queued_users_.clear();
        node.member.recipients_.clear();
        break;
      case 7:
        node.clients.watches_.add_user(user);
        break;
      default:
        node.membership.set_lease(network.now, draw_element(pool), {});
    }
  }

  void corrupt_client(presence::ContactBook& book) {
    if (book.observations_.empty()) {
      return;
    }
    auto& observation = draw_element(book.observations_);
    const UserId user = observation.get_user();
    old_observations_[user].push_back(observation.record);
    observation.record = draw_element(old_observations_[user]);
    observation.is_detached = random.draw_bernoulli(0.5);
    book.evaluate_contact(network.now, book.get_contacts().find_contact(user).value(), observation);
    if (observation.is_detached && random.draw_bernoulli(0.5)) {
      std::erase_if(book.observations_,
                    [user](const auto& other) { return other.get_user() == user; });
    }
  }

  std::map<UserId, std::vector<presence::SharedRecord>> old_records_;
  std::map<UserId, std::vector<presence::Shared<presence::VerifiedRecord>>> old_observations_;
};

TEST(PresenceConvergenceTest, EveryWatcherIsRightWithinTheBoundAfterAnyFaults) {
  static std::uint64_t seed = 0;
  int disturbed_count = 0;
  for (int count = 0; count < 8; ++count) {
    FaultyNetwork world(++seed);
    world.inject_faults();
    disturbed_count += world.find_wrong_display().empty() ? 0 : 1;
    world.network.run_for(presence::bound::recovery);
    for (int second = 0; second < 30; ++second) {
      ASSERT_EQ(world.find_wrong_display(), "")
          << "seed " << seed << ", " << second << " s after the bound";
      world.network.run_for(1s);
    }
  }
  EXPECT_GE(disturbed_count, 6);
}

}  // namespace
}  // namespace cedarline::test
