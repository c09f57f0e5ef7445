// A client that reaches both parts of a split pool must use the larger one.
#include <set>

#include "peer/presence/whole_peer_fixture.hpp"

namespace cedarline::test {
namespace {

struct SplitPoolTest : WholePeerTest {
  SplitPoolTest() {
    for (int index = 0; index < 4; ++index) {
      const std::string name = "late" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_peer(name, SupernodeMode::always);
    }
    network.run_for(1min);
  }

  /// The small part is Ann's three attachments, a quarter of the pool.
  void split_pool(bool is_directory_cut) {
    std::set<Address> small_part;
    std::set<Address> others;
    const std::vector<std::string> attachments = ann->get_status().supernodes;
    for (const PeerDevice& peer : peers) {
      if (peer.get_status().role == Role::supernode) {
        const bool is_attachment =
            std::ranges::count(attachments, to_string(peer.host.address)) > 0;
        (is_attachment ? small_part : others).insert(peer.host.address);
      }
    }
    ASSERT_EQ(small_part.size(), 3U);
    const auto is_cut = [=, this](const Address& first, const Address& second) {
      return small_part.contains(first) &&
             (others.contains(second) || (is_directory_cut && cluster.is_replica(second)));
    };
    network.filter = [is_cut](const Packet& packet) {
      return !is_cut(packet.source, packet.destination.address) &&
             !is_cut(packet.destination.address, packet.source);
    };
  }

  void expect_presence_crosses_split() {
    network.run_for(presence_lag_max);
    choose_presence(Presence::away);
    for (int second_count = 0; second_count < 120; ++second_count) {
      ASSERT_EQ(get_shown_presence(*bob), Presence::away);
      ASSERT_EQ(get_shown_presence(*eve), Presence::away);
      network.run_for(1s);
    }
  }
};

TEST_F(SplitPoolTest, ClientLeavesTheSmallPart) {
  split_pool(/*is_directory_cut=*/false);
  expect_presence_crosses_split();
}

TEST_F(SplitPoolTest, ClientLeavesASmallPartThatHasLostTheDirectoryToo) {
  for (int index = 0; index < 20; ++index) {
    const std::string name = "client" + std::to_string(index);
    cluster.import_account({.name = name}, password);
    add_peer(name, SupernodeMode::never);
  }
  network.run_for(15s);
  split_pool(/*is_directory_cut=*/true);
  expect_presence_crosses_split();
}

}  // namespace
}  // namespace cedarline::test
