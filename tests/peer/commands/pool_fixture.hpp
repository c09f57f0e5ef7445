// Two whole peers beside a pool of supernodes.
#pragma once

#include <gtest/gtest.h>

#include "command_world.hpp"

namespace cedarline::test {

/// Steps of the set-up use CEDARLINE_CHECK, because ctest accepts no crash as the expected failure.
struct PoolFixture : testing::Test, CommandWorld {
  static constexpr int roster_pool_size = 36;

  void start_network(int pool_size, SupernodeMode mode = SupernodeMode::always) {
    add_pool_peers(pool_size, mode);
    ann = &add_user("ann");
    bob = &add_user("bob");
    network.run_for(2min);
  }

  void add_pool_peers(int peer_count, SupernodeMode mode) {
    for (int index = 0; index < peer_count; ++index) {
      const std::string name = "supernode" + std::to_string(peers.size());
      cluster.import_account({.name = name}, password);
      add_user(name, mode);
    }
  }

  void kill_replicas() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  static Reply run_successfully(WholePeer& peer, const Command& command) {
    Reply reply = peer.run_command(command);
    CEDARLINE_CHECK(!reply.error);
    return reply;
  }

  static Command make_choice(Presence presence) {
    return {.kind = CommandKind::set_presence, .presence = presence};
  }
  static Command make_call_to_ann(CallId id = CallId{1}) {
    return {.kind = CommandKind::call, .user = "ann", .call_id = id};
  }

  std::size_t count_contact_requests() {
    return run_successfully(*ann, {CommandKind::list_contact_requests}).requests.size();
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

}  // namespace cedarline::test
