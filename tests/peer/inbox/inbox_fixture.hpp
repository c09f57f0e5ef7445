#pragma once

#include <gtest/gtest.h>

#include "peer/commands/command_world.hpp"
#include "support/admin_device.hpp"

namespace cedarline::test {

using Lines = std::vector<std::string>;

/// Ann, Bob and Carl are signed in, and nobody's contacts.
struct InboxTest : testing::Test, CommandWorld {
  explicit InboxTest(int supernode_count = 4) {
    for (int index = 0; index < supernode_count; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    network.run_for(30s);
    ann = &add_user("ann");
    bob = &add_user("bob");
    carl = &add_user("carl");
    network.run_for(15s);
  }

  static Reply run_successfully(WholePeer* peer, const Command& command) {
    Reply reply = peer->run_command(command);
    EXPECT_EQ(get_outcome(reply), ok) << to_string(command.kind);
    return reply;
  }

  static Outcome dial(WholePeer* caller, const std::string& user) {
    return get_outcome(caller->run_command({CommandKind::call, user}));
  }

  static Command make_policy(CallPolicy policy) {
    return {.kind = CommandKind::set_call_policy, .call_policy = policy};
  }

  /// Each is "user reason", the latest first.
  Lines list_calls(WholePeer* peer) {
    network.run_for(1s);
    Lines lines;
    for (const MissedCall& call :
         run_successfully(peer, {CommandKind::list_missed_calls}).missed_calls) {
      lines.push_back(call.user + " " + std::string(to_string(call.reason)));
    }
    return lines;
  }

  static Lines list_senders(WholePeer* peer) {
    Lines lines;
    for (const ContactRequest& request :
         run_successfully(peer, {CommandKind::list_contact_requests}).requests) {
      lines.push_back(request.user);
    }
    return lines;
  }

  static const Event& get_last_event(const WholePeer* peer, EventKind kind) {
    const auto event =
        std::ranges::find(peer->events.rbegin(), peer->events.rend(), kind, &Event::kind);
    CEDARLINE_CHECK(event != peer->events.rend());
    return *event;
  }

  void start_peer(WholePeer* peer) {
    peer->start_process();
    network.run_for(10s);
  }

  void kill_replicas() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  void register_again(WholePeer* peer, const std::string& user) {
    run_successfully(peer, {.kind = CommandKind::delete_account, .password = password});
    run_successfully(peer, {CommandKind::create_account, user, password});
    run_successfully(peer, make_sign_in(user));
    network.run_for(10s);
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
  WholePeer* carl = nullptr;
};

}  // namespace cedarline::test
