#include <fmt/format.h>

#include "directory/admin/admin_world.hpp"
#include "directory/core/audit_log.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

struct AdminRequestTest : AdminWorld {
  /// Runs the operation, and returns what the operator's host has sent.
  std::vector<Packet> record_operation(const Operation& operation) {
    std::vector<Packet> packets;
    network.filter = [&](const Packet& packet) {
      if (packet.source == admin.host.address) {
        packets.push_back(packet);
      }
      return true;
    };
    EXPECT_TRUE(admin.run_operation(operation));
    network.filter = nullptr;
    return packets;
  }

  const Operation suspension =
      AdminDevice::make_operation(&Operation::mutable_suspend_account, "ann");
};

TEST_F(AdminRequestTest, DescribesAnAccountAndRecordsWhoAsked) {
  SessionDevice& ann = add_signed_in_device("ann");
  ASSERT_TRUE(change_list(ann, CommandKind::add_contact, "bob"));
  ASSERT_TRUE(change_list(ann, CommandKind::block_user, "eve"));
  const proto::AccountDescription account = export_account("ann");
  EXPECT_TRUE(account.is_signed_in() && account.has_password() && !account.is_suspended());
  EXPECT_THAT(account.contacts(), testing::ElementsAre("bob"));
  EXPECT_THAT(account.blocked_users(), testing::ElementsAre("eve"));
  EXPECT_EQ(get_error_code(admin.run_operation(&Operation::mutable_get_account, "nobody")),
            ErrorCode::unknown_user);

  const auto records = read_audit_log();
  ASSERT_EQ(records.size(), 2U);
  EXPECT_EQ(records[0].key_name(), "operator1");
  EXPECT_EQ(records[0].source(), to_string(admin.host.address));
  EXPECT_NEAR(records[0].unix_time(), cluster.get_unix_time(), 2);
  EXPECT_TRUE(records[0].operation().has_export_account() && !records[0].has_error());
  EXPECT_EQ(records[1].error().code(), to_underlying(ErrorCode::unknown_user));
}

TEST_F(AdminRequestTest, RefusesAnUnknownKeyQuickly) {
  AdminDevice stranger(cluster, 2, /*is_trusted=*/false);
  cluster.kill_replica(2);
  const TimePoint start_time = network.now;
  EXPECT_EQ(get_error_code(stranger.run_operation(suspension)), ErrorCode::unauthorized);
  EXPECT_LT(network.now - start_time, reply_deadline);
  EXPECT_THAT(read_audit_log(), testing::IsEmpty());
}

TEST_F(AdminRequestTest, KeyThatOnlyOneReplicaListsHasTheWholeTimeout) {
  directory::DirectoryKeys keys = cluster.keys;
  keys.admin_keys.clear();
  cluster.replicas[0].directory->set_keys(keys);
  cluster.replicas[1].directory->set_keys(keys);
  SessionDevice& ann = add_signed_in_device("ann");
  ASSERT_TRUE(can_ring(ann));
  EXPECT_EQ(get_error_code(admin.run_operation(suspension)), std::nullopt);
}

// The replicas know the public key, so it must authorize nothing.
TEST_F(AdminRequestTest, IgnoresARequestThatNamesTheKeyWithoutItsSignature) {
  TestNetwork::Host& host = network.add_host({0x0c000009, 4000});
  crypto::SigningKeyPair keys = cluster.suite.derive_signing_keys(crypto::Key{9});
  keys.public_key = admin.keys.public_key;
  admin::AdminClient forger(cluster.suite, cluster.random, host, cluster.config.network, keys);
  host.node = &forger;
  forger.start_operation(network.now, suspension, network.now + 3s);
  network.run_for(4s);
  host.node = nullptr;
  EXPECT_EQ(get_error_code(forger.get_outcome().value()), ErrorCode::unavailable);
  EXPECT_FALSE(export_account("ann").is_suspended());
}

TEST_F(AdminRequestTest, ReplayedRequestChangesNothing) {
  const std::vector<Packet> packets = record_operation(suspension);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_reinstate_account, "ann"));
  replay_packets(packets);
  cluster.restart_replicas();
  replay_packets(packets);
  EXPECT_EQ(read_audit_log().size(), 2U);
  EXPECT_FALSE(export_account("ann").is_suspended());
}

TEST_F(AdminRequestTest, RequestOfALostHistoryChangesNothing) {
  const DirectoryCluster::Backup backup = cluster.create_backup();
  const std::vector<Packet> packets = record_operation(suspension);
  cluster.restore_backup(backup);
  replay_packets(packets);
  EXPECT_FALSE(export_account("ann").is_suspended());
}

TEST_F(AdminRequestTest, WithheldRequestExpires) {
  std::vector<Packet> withheld;
  bool has_position = false;
  network.filter = [&](const Packet& packet) {
    has_position |= packet.destination.address == admin.host.address;
    if (has_position && packet.source == admin.host.address) {
      withheld.push_back(packet);
      return false;
    }
    return true;
  };
  EXPECT_EQ(get_error_code(admin.run_operation(suspension, 2s)), ErrorCode::outcome_unknown);
  network.run_for(directory::admin_request_lifetime);
  replay_packets(withheld);
  EXPECT_FALSE(export_account("ann").is_suspended());
}

TEST_F(AdminRequestTest, EachOperationAppliesOnceUnderLossAndDuplication) {
  cluster.log_faults = {.loss_probability = 0.3, .duplicate_probability = 0.5, .delay_max = 400ms};
  cluster.kill_replica(0);
  network.filter = [&](const Packet&) { return cluster.random.draw_bernoulli(0.7); };
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(admin.run_operation(suspension));
    ASSERT_TRUE(admin.run_operation(&Operation::mutable_reinstate_account, "ann"));
  }
  network.run_for(5s);
  EXPECT_EQ(read_audit_log().size(), 20U);
  EXPECT_FALSE(export_account("ann").is_suspended());
}

TEST_F(AdminRequestTest, ExportsTheLongestListsOverALossyNetwork) {
  directory::ImportedAccount owner{.name = "owner"};
  std::set<std::string> names;
  for (std::size_t index = 0; index < contacts_max; ++index) {
    const std::string name = fmt::format("{:032}", index);
    cluster.import_account({.name = name}, password);
    names.insert(name);
    owner.contacts.push_back(crypto::derive_user_id(name));
    owner.blocked.push_back(crypto::derive_user_id(name));
  }
  cluster.import_account(owner, password);
  network.filter = [&](const Packet&) { return cluster.random.draw_bernoulli(0.95); };
  const TimePoint start_time = network.now;
  const proto::AccountDescription account = export_account("owner");
  EXPECT_LT(network.now - start_time, reply_deadline);
  EXPECT_EQ(std::set(account.contacts().begin(), account.contacts().end()), names);
  EXPECT_EQ(account.blocked_users_size(), blocked_users_max);
}

TEST_F(AdminRequestTest, IsServedWhileSignInsAreRefused) {
  cluster.set_sign_in_capacity(0.5);
  for (int index = 0; index < 30; ++index) {
    add_device().start_command(make_sign_in("bob"));
  }
  network.run_for(1s);
  EXPECT_TRUE(admin.run_operation(suspension, 3s));
}

TEST_F(AdminRequestTest, ReadsARangeOfTheAuditLog) {
  for (int index = 0; index < 5; ++index) {
    export_account("ann");
  }
  const auto has_number = [](int number) {
    return testing::Property(&proto::AuditRecord::number, number);
  };
  EXPECT_THAT(read_audit_log(0, 2), testing::ElementsAre(has_number(4), has_number(5)));
  EXPECT_THAT(read_audit_log(2, 2), testing::ElementsAre(has_number(2), has_number(3)));
  EXPECT_THAT(read_audit_log(UINT64_MAX, 2), testing::IsEmpty());
}

TEST_F(AdminRequestTest, RestoreReusesNoNumberOfTheAuditLog) {
  export_account("ann");
  const DirectoryCluster::Backup backup = cluster.create_backup();
  for (const std::uint32_t history_number : {1000, 2000}) {
    export_account("ann");
    const std::uint64_t lost_number = read_audit_log().back().number();
    cluster.restore_backup(backup, history_number);
    network.run_for(5s);
    EXPECT_THAT(read_audit_log(lost_number + 1), testing::IsEmpty());
    export_account("ann");
    export_account("ann");
    const auto records = read_audit_log(lost_number + 1);
    ASSERT_EQ(records.size(), 2U);
    EXPECT_EQ(records[1].number(), records[0].number() + 1);
    EXPECT_EQ(read_audit_log(records[1].number()).size(), 1U);
    EXPECT_EQ(read_audit_log(1).size(), 3U);
  }
}

TEST(AuditLog, KeepsItsLimitAndNeverTakesAnErasedRequestForNew) {
  constexpr std::uint64_t limit = directory::AuditLog::record_count_max;
  MemoryKeyValueStore store;
  directory::AuditLog log(store);
  for (std::uint64_t id = 1; id <= limit + 2; ++id) {
    ASSERT_TRUE(log.is_new_request(id, id - 1));
    proto::AuditRecord record;
    record.set_request_id(id);
    log.append_record(record);
  }
  const directory::AuditLog reopened(store);
  EXPECT_EQ(reopened.get_first_index(), 3U);
  EXPECT_EQ(store.values.size(), 2 * limit + 1);
  for (std::uint64_t id = 1; id <= 4; ++id) {
    EXPECT_FALSE(reopened.is_new_request(id, id - 1)) << id;
  }
}

}  // namespace
}  // namespace cedarline::test
