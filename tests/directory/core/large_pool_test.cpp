#include <gtest/gtest.h>

#include "directory/core/supernode_pool.hpp"
#include "roster_world.hpp"

namespace cedarline::test {
namespace {

using directory::large_pool_size_min;

class LargePoolTest : public testing::Test, public RosterWorld {
 protected:
  LargePoolTest() : RosterWorld(0) {}

  /// They expire after 15 s.
  void add_supernodes(std::size_t count) {
    Bytes commands;
    for (const UserId user : add_rows(count)) {
      directory::proto::Command command;
      command.set_user(to_underlying(user));
      command.set_session_id(1);
      command.mutable_report_role()->set_address(to_underlying(user) >> 20);
      command.mutable_report_role()->mutable_report()->set_role(to_underlying(Role::supernode));
      wire::Writer writer;
      directory::write_command(writer, command);
      directory::append_elements(commands, writer.get_view());
    }
    append_commands(commands);
    network.run_for(1s);
    ASSERT_EQ(count_supernodes(), count);
  }

  std::uint32_t count_supernodes() {
    return cluster.replicas[2].directory->get_status(network.now).supernode_count;
  }

  SessionDevice& device = add_signed_in_device("ann");
};

TEST_F(LargePoolTest, ReportIsAnsweredWhileTheLogStallsAndIsAppliedAfterwards) {
  add_supernodes(large_pool_size_min);
  cluster.log_faults.loss_probability = 1;
  const TimePoint start_time = network.now;
  EXPECT_TRUE(report_role(device, Role::supernode));
  EXPECT_LT(network.now - start_time, peer::background_schedule[0].delay_min);
  EXPECT_EQ(count_supernodes(), large_pool_size_min);
  cluster.log_faults.loss_probability = 0;
  network.run_for(2s);
  EXPECT_EQ(count_supernodes(), large_pool_size_min + 1);
}

TEST_F(LargePoolTest, ReportOfASmallerPoolWaitsForTheLog) {
  add_supernodes(large_pool_size_min - 1);
  cluster.log_faults.loss_probability = 1;
  EXPECT_FALSE(report_role(device, Role::supernode));
}

TEST_F(LargePoolTest, ReportIsNotAnsweredDuringAnOutage) {
  add_supernodes(large_pool_size_min);
  cluster.log_faults.loss_probability = 1;
  network.run_for(3s);
  EXPECT_FALSE(report_role(device, Role::supernode));
}

TEST_F(LargePoolTest, ReportOfAReplacedSessionIsRefused) {
  add_signed_in_device("ann");
  add_supernodes(large_pool_size_min);
  EXPECT_EQ(get_error_code(report_role(device, Role::supernode)), ErrorCode::superseded);
  EXPECT_EQ(count_supernodes(), large_pool_size_min);
}

TEST(WitnessOfferTest, IsOmittedFromMostCommandsAndKeepsTheCandidateAvailable) {
  directory::SupernodePool pool;
  SeededRandom random(1);
  const UserId user{1};
  directory::proto::PoolMember report;
  report.set_address(Address{0x0b000001, 7}.to_integer());
  report.mutable_report()->set_role(to_underlying(Role::supernode));
  report.mutable_report()->set_witness_key(std::string(sizeof(crypto::PublicKey), 'a'));
  report.mutable_report()->set_uplink_kbps(5000);
  report.mutable_report()->set_state_location(9);
  pool.add_report(user, report);
  int omission_count = 0;
  for (int index = 0; index < 80; ++index) {
    directory::proto::PoolMember command = report;
    pool.abbreviate_report(random, user, command);
    omission_count += command.ByteSizeLong() < report.ByteSizeLong() / 2 ? 1 : 0;
    pool.advance_time(4s);
    pool.add_report(user, command);
    const directory::WitnessCandidate* candidate =
        pool.get_witness_candidates().find_candidate(user);
    ASSERT_TRUE(candidate != nullptr && pool.is_available(*candidate));
    EXPECT_EQ(as_string_view(candidate->key), report.report().witness_key());
    EXPECT_EQ(candidate->uplink_kbps, 5000);
    EXPECT_EQ(candidate->state_location, 9);
  }
  EXPECT_GT(omission_count, 60);
  EXPECT_LT(omission_count, 80);

  report.mutable_report()->set_witness_key(std::string(sizeof(crypto::PublicKey), 'b'));
  for (int index = 0; index < 80; ++index) {
    pool.abbreviate_report(random, user, report);
    ASSERT_FALSE(report.omits_witness_offer());
  }
}

}  // namespace
}  // namespace cedarline::test
