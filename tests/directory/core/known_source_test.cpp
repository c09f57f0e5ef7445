// The exemption of an account's known addresses from its guess limit, with several replicas.
#include <gtest/gtest.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

struct KnownSourceTest : testing::Test, DirectoryWorld {
  KnownSourceTest() : DirectoryWorld(3, harness::get_model_suite()) {}

  /// Signs in at replica 0. Then exhausts the account's limit at `replica_index`, and expects that
  /// a sign-in from the same IP succeeds there.
  void expect_exemption_at(std::size_t replica_index) {
    use_only_replica(0);
    const std::uint32_t ip = add_signed_in_device("ann").host.address.ip;
    use_only_replica(replica_index);
    for (int count = 0; get_error_code(add_device().run_command(make_sign_in("ann", "wrong"))) !=
                        ErrorCode::rate_limited;
         ++count) {
      ASSERT_LT(count, 200) << "wrong passwords did not exhaust the account's limit";
    }
    SessionDevice& device = devices.emplace_back(cluster, Address{ip, 6000});
    EXPECT_FALSE(device.run_command(make_sign_in("ann")).error);
  }
};

TEST_F(KnownSourceTest, ReplicaThatGrantedTheSignInExemptsItsAddress) { expect_exemption_at(0); }

// journal/bugs/K30.md
TEST_F(KnownSourceTest, ExpectedFailureEveryReplicaExemptsAKnownAddress) { expect_exemption_at(1); }

}  // namespace
}  // namespace cedarline::test
