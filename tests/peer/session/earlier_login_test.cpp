// A login of version 0.3 has the token nonce 0.
#include <gtest/gtest.h>

#include "directory/core/authority.hpp"
#include "directory/core/session_table.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class EarlierLoginTest : public testing::Test, public DirectoryWorld {
 protected:
  EarlierLoginTest() {
    peer::DeviceStore device_store(device_.get_context());
    peer::DeviceRecord record = device_store.get_record();
    record.token_nonce = 0;
    device_store.queue_record(record);
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      directory::SessionTable table(replica.store);
      directory::SessionRow row = *table.find_row(user_);
      row.owner_id =
          directory::Authority(cluster.suite, cluster.keys)
              .derive_owner_id(record.device.id, record.derive_resume_token(cluster.suite));
      table.put_row(row);
      table.persist_changes();
    }
    cluster.restart_replicas();
    device_.restart_process();
    CEDARLINE_CHECK(device_.wait_until_signed_in(30s));
  }

  const UserId user_ = crypto::derive_user_id("ann");
  SessionDevice& device_ = add_signed_in_device("ann");
};

TEST_F(EarlierLoginTest, SignOutOutlastsAKeyRotation) {
  network.filter = [](const Packet& /*packet*/) { return false; };
  ASSERT_FALSE(device_.run_command({CommandKind::sign_out}).error);
  cluster.keys.generations = {directory::derive_key_generation(cluster.suite, {2})};
  cluster.config.network.directory_key = cluster.keys.generations[0].exchange_keys.public_key;
  cluster.restart_replicas();
  network.filter = nullptr;
  device_.restart_process();
  network.run_for(30s);
  EXPECT_EQ(directory::SessionTable(cluster.replicas[0].store).find_row(user_)->owner_id, 0);
}

}  // namespace
}  // namespace cedarline::test
