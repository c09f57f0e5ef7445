// The epochs of one history have to stay below the number of the next (journal/bugs/K8.md).
#include <gtest/gtest.h>

#include "directory/core/log_entry.hpp"
#include "directory/core/replicated_state.hpp"
#include "directory/core/store_format.hpp"
#include "directory/replica/history_ledger.hpp"
#include "support/directory_cluster.hpp"

namespace cedarline::directory {
namespace {

/// Returns the user's login epoch after `login_count` logins on an empty backup.
std::uint32_t apply_logins(std::uint32_t history_number, std::uint32_t login_count) {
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
    append_values(entry, format_version, BatchHeader{},
                  static_cast<std::uint32_t>(commands.size()));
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
  const std::uint32_t last_epoch = apply_logins(first_history_number, history_number_step);
  EXPECT_EQ(last_epoch, first_history_number + history_number_step);
  EXPECT_GT(get_first_epoch_of_next_history(), last_epoch);
}

TEST(EpochRangeTest, ExpectedFailureNextHistoryStartsAboveOneMoreLogin) {
  EXPECT_GT(get_first_epoch_of_next_history(),
            apply_logins(first_history_number, history_number_step + 1));
}

}  // namespace
}  // namespace cedarline::directory
