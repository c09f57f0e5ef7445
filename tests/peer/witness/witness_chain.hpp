// Whole peers and the real directory core, with one roster.
#pragma once

#include <gtest/gtest.h>

#include "directory/core/roster_world.hpp"
#include "support/whole_peer.hpp"

namespace cedarline::test {

/// The pool is exactly one roster, so every supernode is a member.
class WitnessChainTest : public testing::Test, public RosterWorld {
 protected:
  WitnessChainTest() : RosterWorld(0) {
    cluster.config.network.signing_key = signing_keys.public_key;
  }

  void SetUp() override {
    members = add_supernodes(witness::roster_size);
    ann = &add_signed_in_peer("ann");
    bob = &add_signed_in_peer("bob");
    ASSERT_TRUE(wait_for_coverage(2min));
  }

  WholePeer& add_peer(SupernodeMode mode = SupernodeMode::never) {
    const auto index = static_cast<std::uint32_t>(peers.size());
    WholePeer& peer = peers.emplace_back(
        cluster, Address{0x0c000001 + (index << 16), 5000},
        overlay::PeerConfig{.network = cluster.config.network, .supernode = {.mode = mode}});
    peer.identity.location = index + 1;
    return peer;
  }

  WholePeer& add_signed_in_peer(const std::string& user,
                                SupernodeMode mode = SupernodeMode::never) {
    WholePeer& peer = add_peer(mode);
    peer.submit_command(make_sign_in(user));
    EXPECT_TRUE(wait_for_event(peer, EventKind::signed_in, 30s));
    return peer;
  }

  std::vector<WholePeer*> add_supernodes(std::size_t count) {
    std::vector<WholePeer*> supernodes;
    while (supernodes.size() < count) {
      const std::string name = "supernode" + std::to_string(peers.size());
      cluster.import_account({.name = name}, password);
      supernodes.push_back(&add_signed_in_peer(name, SupernodeMode::always));
    }
    return supernodes;
  }

  bool wait_for_event(WholePeer& peer, EventKind kind, Duration timeout) {
    const std::ptrdiff_t count = peer.count_events(kind);
    return network.run_until([&] { return peer.count_events(kind) > count; }, timeout);
  }

  void kill_directory() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  static void restart_peer(WholePeer& peer) {
    peer.kill_process();
    peer.start_process();
  }

  /// Returns whether `callee` rang. The call has then ended.
  bool try_ring(WholePeer& caller, WholePeer& callee, const std::string& user) {
    const CommandId id = caller.submit_command({CommandKind::call, user});
    const bool has_rung = wait_for_event(callee, EventKind::ringing, 10s);
    network.run_until([&] { return caller.replies.contains(id); }, reply_deadline);
    caller.run_command({.kind = CommandKind::hang_up, .call_id = caller.replies.at(id).call_id});
    network.run_for(2s);
    return has_rung;
  }

  /// Puts `island` on one side of a split, and everything else on the other.
  void split_network(const std::vector<WholePeer*>& island) {
    std::set<Address> addresses;
    for (const WholePeer* peer : island) {
      addresses.insert(peer->host.address);
    }
    network.filter = [addresses](const Packet& packet) {
      return addresses.contains(packet.source) == addresses.contains(packet.destination.address);
    };
  }

  crypto::SigningKeyPair signing_keys = cluster.suite.derive_signing_keys({7});
  std::deque<WholePeer> peers;
  std::vector<WholePeer*> members;
  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

}  // namespace cedarline::test
