#include "directory/core/choice_collector.hpp"

#include <set>

#include <gtest/gtest.h>

#include "protocol/directory/directive.hpp"

namespace cedarline::directory {
namespace {

class ChoiceCollectorTest : public testing::Test {
 protected:
  /// The members hold their choices for good. Returns the users that `round_count` rounds collect.
  std::set<std::uint64_t> collect_users(int round_count) {
    std::set<std::uint64_t> users;
    for (int round = 0; round < round_count; ++round) {
      for (std::uint32_t index = 0; index < witness::roster_size; ++index) {
        send_report(index);
      }
      const proto::WitnessedChoices collected = collector.finish_round({});
      for (const auto& choice : collected.choices()) {
        users.insert(choice.user());
      }
    }
    return users;
  }

  void send_report(std::uint32_t index) {
    proto::WitnessReport report;
    report.set_member_index(index);
    report.set_has_unstored_choices(!held_users[index].empty());
    const auto first_user = collector.take_request(index);
    for (const std::uint64_t user : held_users[index]) {
      if (first_user && UserId{user} >= *first_user &&
          std::cmp_less(report.unstored_choices_size(), report_choices_max)) {
        report.add_unstored_choices()->set_user(user);
      }
    }
    collector.handle_report(report);
  }

  ChoiceCollector collector;
  std::array<std::set<std::uint64_t>, witness::roster_size> held_users;
};

TEST_F(ChoiceCollectorTest, FaultyMembersNeitherInventNorHoldBackAChoice) {
  std::set<std::uint64_t> expected_users;
  for (std::uint64_t user = 10'000; user < 10'200; ++user) {
    expected_users.insert(user);
  }
  std::fill_n(held_users.rbegin(), witness::permit_quorum, expected_users);
  for (std::uint64_t user = 1; user < 5000; ++user) {
    held_users[0].insert(user);
    held_users[1].insert(user);
  }
  EXPECT_EQ(collect_users(9), expected_users);
}

TEST_F(ChoiceCollectorTest, ChoicesOfSingleMembersHideNoOthers) {
  for (std::uint64_t user = 0; user < 100 * witness::roster_size; ++user) {
    held_users[user % witness::roster_size].insert(user);
    held_users[user % witness::roster_size].insert(UINT64_MAX);
  }
  EXPECT_EQ(collect_users(6), std::set{UINT64_MAX});
}

}  // namespace
}  // namespace cedarline::directory
