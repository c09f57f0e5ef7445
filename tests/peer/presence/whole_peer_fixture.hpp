#pragma once

#include <gtest/gtest.h>

#include "protocol/presence/lag_bound.hpp"
#include "support/directory_world.hpp"
#include "support/peer_device.hpp"

namespace cedarline::test {

/// Whole peers and a real directory. Ann is a mutual contact of Bob and of Eve.
struct WholePeerTest : testing::Test, DirectoryWorld {
  WholePeerTest() {
    for (int index = 0; index < 8; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_peer(name, SupernodeMode::always);
    }
    network.run_for(30s);
    ann = &add_peer("ann", SupernodeMode::never);
    bob = &add_peer("bob", SupernodeMode::never);
    eve = &add_peer("eve", SupernodeMode::never);
    for (const auto& [contact, name] : {std::pair(bob, "bob"), {eve, "eve"}}) {
      EXPECT_FALSE(ann->run_command({CommandKind::add_contact, name}).error);
      EXPECT_FALSE(contact->run_command({CommandKind::add_contact, "ann"}).error);
    }
    network.run_for(15s);
    EXPECT_EQ(get_shown_presence(*bob), Presence::online);
  }

  PeerDevice& add_peer(const std::string& user, SupernodeMode mode) {
    const auto index = static_cast<std::uint32_t>(peers.size());
    PeerDevice& peer = peers.emplace_back(cluster, Address{0x0c000001 + (index << 16), 5000}, mode);
    CEDARLINE_CHECK(!peer.run_command(make_sign_in(user)).error);
    return peer;
  }

  static Presence get_shown_presence(const PeerDevice& watcher) {
    return watcher.events.back().presence;
  }

  void start_outage() {
    network.filter = [this](const Packet& packet) {
      return !cluster.is_replica(packet.destination.address);
    };
  }

  void choose_presence(Presence presence) {
    EXPECT_FALSE(ann->run_command({.kind = CommandKind::set_presence, .presence = presence}).error);
    network.run_for(presence::bound::delivery);
  }

  std::deque<PeerDevice> peers;
  PeerDevice* ann = nullptr;
  PeerDevice* bob = nullptr;
  PeerDevice* eve = nullptr;
};

}  // namespace cedarline::test
