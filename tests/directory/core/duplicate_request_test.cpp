// A write that fails with any error but outcome_unknown is never applied, whichever replica gets a
// copy of its request, and whenever.
#include <gtest/gtest.h>

#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class DuplicateRequestTest : public testing::Test, public DirectoryWorld {
 protected:
  void replay_to_all_replicas() {
    for (const DirectoryCluster::Replica& replica : cluster.replicas) {
      for (Packet& packet : packets) {
        packet.destination.address = replica.host.address;
      }
      replay_packets(packets);
    }
  }

  SessionDevice& device = add_signed_in_device("ann");
  std::vector<Packet> packets;
};

TEST_F(DuplicateRequestTest, CopiesThatExhaustTheRateLimitDoNotRefuseTheWrite) {
  record_packets(device, packets, false);
  const CommandId update =
      device.start_command({.kind = CommandKind::update_profile, .display_name = "Ann"});
  packets.resize(5001, packets.front());
  replay_packets(packets);
  EXPECT_EQ(get_error_code(device.replies.at(update)), std::nullopt);
  EXPECT_EQ(device.run_command({CommandKind::get_profile}).display_name, "Ann");
}

TEST_F(DuplicateRequestTest, RateLimitedPasswordChangeIsNeverApplied) {
  Command change{.kind = CommandKind::change_password, .password = "wrong", .new_password = "new"};
  for (int guess_count = 0; guess_count < 10; ++guess_count) {
    ASSERT_EQ(get_error_code(device.run_command(change)), ErrorCode::wrong_password);
  }
  change.password = password;
  record_packets(device, packets, true);
  ASSERT_EQ(get_error_code(device.run_command(change)), ErrorCode::rate_limited);
  replay_to_all_replicas();
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann")).error);
}

TEST_F(DuplicateRequestTest, AccountCreationThatOneReplicaShedsHasUnknownOutcome) {
  const auto set_queue_delay = [&](Duration delay) {
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.directory->set_queue_delay(delay);
    }
  };
  set_queue_delay(500ms);
  record_packets(device, packets, true);
  const Reply reply = device.run_command({CommandKind::create_account, "new", password});
  set_queue_delay({});
  replay_to_all_replicas();
  EXPECT_FALSE(add_device().run_command(make_sign_in("new")).error);
  EXPECT_EQ(get_error_code(reply), ErrorCode::outcome_unknown);
  EXPECT_GT(reply.error.value().retry_after, 0s);
}

}  // namespace
}  // namespace cedarline::test
