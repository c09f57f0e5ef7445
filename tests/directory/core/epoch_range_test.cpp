// The epochs of one history have to stay below the number of the next (journal/bugs/K8.md).
#include <gtest/gtest.h>

#include "directory/core/log_entry.hpp"
#include "directory/core/replicated_state.hpp"
#include "directory/core/store_format.hpp"
#include "directory/replica/history_ledger.hpp"
#include "support/admin_device.hpp"
#include "support/directory_world.hpp"

namespace cedarline::directory {
namespace {

/// Returns the user's login epoch after `login_count` logins on an empty backup.
std::uint32_t apply_logins(std::uint32_t history_number, std::uint32_t login_count,
                           LogRules rules = LogRules::latest) {
  constexpr UserId user{1};
  constexpr std::uint32_t batch_size = 4096;
  test::MemoryKeyValueStore store;
  raise_epoch_floor(store, history_number);
  ReplicatedState state({}, store, 0, 1);
  for (std::uint32_t generation = 0; generation < login_count;) {
    Bytes commands;
    for (const std::uint32_t end = std::min(generation + batch_size, login_count); generation < end;
         ++generation) {
      wire::Writer writer;
      write_command(writer, SignInCommand{.type = CommandType::password_sign_in,
                                          .user = user,
                                          .owner_id = 1,
                                          .session_id = generation + 1,
                                          .condition = generation});
      append_elements(commands, writer.get_view());
    }
    Bytes entry;
    append_values(entry, rules, BatchHeader{}, static_cast<std::uint32_t>(commands.size()));
    append_elements(entry, commands);
    state.apply_entry({}, Revision{generation}, entry);
    state.take_takeovers();
  }
  return state.get_sessions().find_row(user)->epoch;
}

std::uint32_t get_first_epoch_of_next_history() {
  return apply_logins(first_history_number + history_number_step, 1);
}

TEST(EpochRangeTest, NextHistoryStartsAboveAllLoginsOfOneStep) {
  const std::uint32_t last_epoch =
      apply_logins(first_history_number, history_number_step, LogRules::version_0_3);
  EXPECT_EQ(last_epoch, first_history_number + history_number_step);
  EXPECT_GT(get_first_epoch_of_next_history(), last_epoch);
}

TEST(EpochRangeTest, NextHistoryStartsAboveOneMoreLogin) {
  EXPECT_GT(get_first_epoch_of_next_history(),
            apply_logins(first_history_number, history_number_step + 1));
}

TEST(EpochRangeTest, LastLoginIsRevokedWithinTheRangeAndNoneFollows) {
  constexpr std::uint32_t epoch_max = first_history_number + history_number_step;
  const UserId user = crypto::derive_user_id("ann");
  test::DirectoryWorld world;
  test::AdminDevice admin(world.cluster);
  world.add_signed_in_device("ann");
  world.cluster.restore_backup(world.cluster.create_backup(), first_history_number);
  for (test::DirectoryCluster::Replica& replica : world.cluster.replicas) {
    SessionTable sessions(replica.store);
    SessionRow row = *sessions.find_row(user);
    row.epoch = epoch_max - 3;
    sessions.put_row(row);
    sessions.persist_changes();
  }
  world.cluster.restart_replicas();
  world.network.run_for(5s);
  test::SessionDevice& last_device = world.add_signed_in_device("ann");
  const auto expect_refused_login = [&] {
    test::SessionDevice& device = world.add_device();
    const Reply reply = device.run_command(world.make_sign_in("ann"));
    EXPECT_EQ(test::get_error_code(reply), ErrorCode::rate_limited);
  };
  expect_refused_login();
  EXPECT_TRUE(world.can_ring(last_device));
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(admin.run_operation(&proto::AdminOperation::mutable_sign_out, "ann"));
    EXPECT_EQ(SessionTable(world.cluster.replicas[0].store).find_row(user)->epoch, epoch_max);
  }
  EXPECT_FALSE(world.can_ring(last_device));
  expect_refused_login();
}

}  // namespace
}  // namespace cedarline::directory
