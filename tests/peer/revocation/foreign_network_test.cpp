// A state directory that holds a login opens only under the file of that login's network.
#include "revocation_world.hpp"

namespace cedarline::test {
namespace {

class ForeignNetworkTest : public RevocationWorld {
 protected:
  ForeignNetworkTest() {
    device_.kill_process();
    device_.config.network.password_salt = 1;
    device_.start_process();
    CEDARLINE_CHECK(!device_.run_command(make_sign_in("ann")).error);
  }

  void use_foreign_network() {
    device_.kill_process();
    device_.config.network.password_salt = 2;
    device_.config.network.directory_key = {9};
  }

  void expect_start_to_be_refused() {
    const Records records = device_.records;
    EXPECT_THROW(device_.start_process(), InputError);
    EXPECT_EQ(device_.records, records);
  }

  WholePeer& device_ = add_peer();
};

TEST_F(ForeignNetworkTest, RefusesASession) {
  use_foreign_network();
  expect_start_to_be_refused();
}

TEST_F(ForeignNetworkTest, RefusesAPendingRevocation) {
  cut_off_peer(device_);
  ASSERT_FALSE(device_.run_command({CommandKind::sign_out}).error);
  use_foreign_network();
  expect_start_to_be_refused();
}

TEST_F(ForeignNetworkTest, RefusesASessionOfFormat5) {
  use_foreign_network();
  Bytes& record = device_.records.at(overlay::StateKey::session);
  record.erase(record.begin(), record.begin() + 9);
  record.front() = 5;
  expect_start_to_be_refused();
}

TEST_F(ForeignNetworkTest, AcceptsASignedOutDevice) {
  ASSERT_FALSE(device_.run_command({CommandKind::sign_out}).error);
  use_foreign_network();
  EXPECT_NO_THROW(device_.start_process());
}

TEST_F(ForeignNetworkTest, AcceptsARotatedKey) {
  device_.kill_process();
  device_.config.network.directory_key = {9};
  EXPECT_NO_THROW(device_.start_process());
}

}  // namespace
}  // namespace cedarline::test
