// One whole peer that several users share, and the steps that the tests of its commands share.
#pragma once

#include "crypto/user_name.hpp"
#include "directory/core/account.hpp"
#include "support/whole_peer.hpp"

namespace cedarline::test {

/// A reply's error code, or nothing for a success.
using Outcome = std::optional<ErrorCode>;
using Outcomes = std::vector<Outcome>;
inline constexpr Outcome ok = std::nullopt;

inline Outcome get_outcome(const Reply& reply) {
  return reply.error ? Outcome(reply.error->code) : ok;
}

struct CommandWorld {
  static constexpr const char* password = "correct password";

  explicit CommandWorld(std::uint64_t seed = 1, std::uint32_t replica_count = 3)
      : cluster(network, replica_count, crypto::get_sodium_suite(), seed) {
    for (const char* name : {"ann", "bob", "carl", "dora"}) {
      cluster.import_account({.name = name}, password);
    }
    network.run_for(permit_wait);
  }

  WholePeer& add_peer(SupernodeMode mode = SupernodeMode::never) {
    overlay::PeerConfig config = cluster.config;
    config.supernode.mode = mode;
    const auto index = static_cast<std::uint32_t>(peers.size());
    return peers.emplace_back(cluster, Address{0x0b000001 + (index << 16), 5000}, config);
  }

  WholePeer& add_user(const std::string& user, SupernodeMode mode = SupernodeMode::never) {
    WholePeer& peer = add_peer(mode);
    CEDARLINE_CHECK(!peer.run_command(make_sign_in(user)).error);
    return peer;
  }

  void add_supernode() {
    const std::string name = "supernode" + std::to_string(peers.size());
    cluster.import_account({.name = name}, password);
    add_user(name, SupernodeMode::always);
    network.run_for(30s);
  }

  static Command make_sign_in(const std::string& user, const std::string& guess = password) {
    return {CommandKind::sign_in, user, guess};
  }
  static Command make_password_change(const std::string& old_password,
                                      const std::string& new_password) {
    return {CommandKind::change_password, "", old_password, new_password};
  }
  static Command make_update(const std::string& display_name) {
    return {.kind = CommandKind::update_profile, .display_name = display_name};
  }

  /// Gives all commands at once. Each must be answered within reply_deadline.
  Outcomes run_together(WholePeer& peer, const std::vector<Command>& commands) {
    std::vector<CommandId> ids;
    ids.reserve(commands.size());
    for (const Command& command : commands) {
      ids.push_back(peer.submit_command(command));
    }
    network.run_until(
        [&] {
          return std::ranges::all_of(ids, [&](auto id) { return peer.replies.contains(id); });
        },
        reply_deadline);
    Outcomes outcomes;
    for (const CommandId id : ids) {
      outcomes.push_back(get_outcome(peer.replies.at(id)));
    }
    return outcomes;
  }

  static void restart_peer(WholePeer& peer) {
    peer.kill_process();
    peer.start_process();
  }

  bool wait_until_signed_in(const WholePeer& peer, Duration timeout = reply_deadline) {
    return network.run_until([&] { return peer.get_status().is_signed_in; }, timeout);
  }

  void cut_off_peer(const WholePeer& peer) {
    network.filter = [address = peer.host.address](const Packet& packet) {
      return packet.source != address && packet.destination.address != address;
    };
  }

  directory::Account get_account(std::string_view user) {
    return directory::AccountStore(cluster.replicas.back().store).find_account(user).value();
  }

  TestNetwork network;
  DirectoryCluster cluster;
  std::deque<WholePeer> peers;
};

}  // namespace cedarline::test
