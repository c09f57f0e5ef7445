// A CommandWorld with an operator, and the steps that the tests of revocations share.
#pragma once

#include <gtest/gtest.h>

#include "peer/commands/command_world.hpp"
#include "support/admin_device.hpp"

namespace cedarline::test {

struct RevocationWorld : testing::Test, CommandWorld {
  using Operation = AdminDevice::Operation;
  using Records = std::map<overlay::StateKey, Bytes>;

  bool has_login(const std::string& user) {
    return admin.run_operation(&Operation::mutable_export_account, user)
        .value()
        .account()
        .is_signed_in();
  }

  /// Starts a copy of a state directory on another machine, at a version that no minimum refuses.
  WholePeer& start_copy(const Records& records) {
    WholePeer& copy = add_peer();
    copy.kill_process();
    copy.records = records;
    copy.identity = {peers.size(), peers.size()};
    copy.config.application_version = ApplicationVersion::infrastructure;
    copy.start_process();
    return copy;
  }

  void set_minimum_version() {
    Operation operation;
    operation.set_set_minimum_version(to_underlying(parse_application_version("2").value()));
    ASSERT_TRUE(admin.run_operation(operation));
  }

  /// Returns the code of the last `sign_in_refused`.
  static Outcome get_last_refusal(const WholePeer& peer) {
    const auto match = std::ranges::find(peer.events.rbegin(), peer.events.rend(),
                                         EventKind::sign_in_refused, &Event::kind);
    return match != peer.events.rend() ? Outcome(match->error.code) : std::nullopt;
  }

  AdminDevice admin{cluster};
};

}  // namespace cedarline::test
