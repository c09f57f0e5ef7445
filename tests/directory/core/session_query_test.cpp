// The takeover notices that a role report may ask for.
#include <gtest/gtest.h>

#include "crypto/user_name.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

struct SessionQueryTest : testing::Test, DirectoryWorld {};

TEST_F(SessionQueryTest, NoticeIsOnlyForAReplacedSessionOfAVisibleUser) {
  SessionDevice& reporter = add_signed_in_device("bob");
  const auto has_notice = [&](Epoch epoch) {
    const overlay::RoleReport report{.role = Role::supernode,
                                     .session_queries = {{crypto::derive_user_id("ann"), epoch}}};
    return !reporter.run_request<overlay::PoolSample>(&peer::Session::report_role, report)
                .value()
                .signed_notice.empty();
  };
  const Epoch epoch = add_signed_in_device("ann").get_session().get_session()->ticket.claims.epoch;
  EXPECT_FALSE(has_notice(epoch));
  SessionDevice& successor = add_signed_in_device("ann");
  EXPECT_TRUE(has_notice(epoch));
  successor.get_session().store_presence(network.now, Presence::invisible, {});
  network.run_for(5s);
  EXPECT_FALSE(has_notice(epoch));
}

}  // namespace
}  // namespace cedarline::test
