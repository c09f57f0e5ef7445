#include "harness/simulator/imported_accounts.hpp"

#include <gtest/gtest.h>

#include "crypto/user_name.hpp"
#include "harness/workload/test_workload.hpp"

namespace cedarline::harness {
namespace {

TEST(ImportedAccountsTest, PagesEqualTheStoredAccountsAfterWritesToo) {
  const Workload workload = make_test_workload();
  SimulatedStore store = import_accounts(workload, 2);
  ASSERT_NE(store.get_summary_index(), nullptr);
  directory::AccountStore accounts(store);
  for (UserIndex user = 0; user < 10'000; user += 7) {
    const UserId id = crypto::derive_user_id(format_user_name(user));
    directory::Account account = accounts.find_account(id).value();
    ++account.list_version;
    accounts.put_account(id, account);
  }
  std::array<int, 2> counts_by_access{};
  for (UserIndex user = 0; user < 10'000; user += 25) {
    const UserId reader = crypto::derive_user_id(format_user_name(user));
    const auto page = accounts.find_page(reader, {.size_max = 50}).value();
    for (const auto& entry : page.entries) {
      const auto expected = accounts.find_account(entry.user).value().summarize_for(reader);
      ASSERT_EQ(entry.summary, expected);
      ++counts_by_access.at(expected.grants_access ? 1 : 0);
    }
  }
  EXPECT_GT(std::ranges::min(counts_by_access), 100);
}

}  // namespace
}  // namespace cedarline::harness
