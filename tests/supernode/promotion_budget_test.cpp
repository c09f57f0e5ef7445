// How many candidates promote themselves when timeouts are the only evidence.
#include <set>

#include <gtest/gtest.h>

#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using test::Machine;
using test::Packet;

struct PromotionBudgetTest : testing::Test, test::AttachmentNetwork {
  /// Elects a pool of about 16 from 80 eligible peers, and returns those peers.
  Machines elect_pool() {
    config.supernode.capacity = 20;
    const Machines peers = add_stable_peers(80);
    network.run_for(20s);
    for (int round = 0; round < 16; ++round) {
      add_clients(10);
      network.run_for(4s);
    }
    network.run_for(90s);
    return peers;
  }

  /// Their timers do not fire for `duration`, and their datagrams are lost.
  void pause_machines(const Machines& paused, Duration duration) {
    for (Machine* machine : paused) {
      machine->host.node = nullptr;
    }
    network.run_for(duration);
    for (Machine* machine : paused) {
      machine->host.node = machine->peer.get();
    }
  }

  std::size_t measure_peak_pool_size(Duration duration) {
    std::size_t peak_size = 0;
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 500ms) {
      network.run_for(500ms);
      peak_size = std::max(peak_size, get_supernodes().size());
    }
    return peak_size;
  }
};

TEST_F(PromotionBudgetTest, PauseOfAllEligiblePeersGrowsThePoolByAtMostHalf) {
  const Machines peers = elect_pool();
  const std::size_t initial_size = get_supernodes().size();
  pause_machines(peers, 10s);
  // The peers work off their backlog.
  network.one_way_delay = 400ms;
  std::size_t peak_size = measure_peak_pool_size(10s);
  network.one_way_delay = 25ms;
  peak_size = std::max(peak_size, measure_peak_pool_size(30s));
  EXPECT_LE(peak_size, initial_size * 3 / 2) << "initial_size " << initial_size;
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

TEST_F(PromotionBudgetTest, PausedCandidatesReplaceAPoolThatDiedMeanwhile) {
  const Machines peers = elect_pool();
  for (Machine* supernode : get_supernodes()) {
    supernode->peer.reset();
  }
  pause_machines(peers, 10s);
  EXPECT_TRUE(network.run_until([&] { return !get_supernodes().empty(); }, 35s));
  EXPECT_TRUE(network.run_until([&] { return count_peers_without_primary() == 0; }, 60s));
}

TEST_F(PromotionBudgetTest, RepeatedPausesOfThePoolPromoteOneSetOfReplacements) {
  elect_pool();
  const std::size_t initial_size = get_supernodes().size();
  pause_machines(get_supernodes(), 10s);
  std::size_t peak_size = measure_peak_pool_size(3s);
  for (int round = 0; round < 2; ++round) {
    pause_machines(get_supernodes(), 6s);
    peak_size = std::max(peak_size, measure_peak_pool_size(3s));
  }
  EXPECT_LE(peak_size, 3 * initial_size) << "initial_size " << initial_size;
}

// journal/bugs/unknown-candidate-count-promotes-all.md
TEST_F(PromotionBudgetTest, OneClientPromotesFewAfterARestartInAnOutage) {
  Machines pool = add_supernodes(6);
  std::ranges::copy(add_stable_peers(24), std::back_inserter(pool));
  network.run_for(2min);
  const Machine& client = *add_clients(1).front();
  network.run_for(1min);
  is_cut_off = [](const Address&) { return true; };
  for (Machine* machine : pool) {
    machine->start_peer();
  }
  network.run_for(35s);
  ASSERT_EQ(count_peers_without_primary(), 0U);
  const std::size_t initial_count = get_supernodes().size();
  std::set<Address> serving_addresses;
  network.filter = [&](const Packet& packet) {
    for (const Machine* machine : get_supernodes()) {
      serving_addresses.insert(machine->host.address);
    }
    return packet.source != client.host.address ||
           !serving_addresses.contains(packet.destination.address);
  };
  network.run_for(55s);
  network.filter = nullptr;
  EXPECT_LE(serving_addresses.size() - initial_count, 4U);
}

}  // namespace
}  // namespace cedarline::supernode
