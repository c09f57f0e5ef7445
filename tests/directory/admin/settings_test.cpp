#include <fmt/format.h>

#include "directory/admin/admin_world.hpp"
#include "directory/core/network_settings.hpp"
#include "directory/core/stored_message.hpp"

namespace cedarline::test {
namespace {

using directory::NetworkSettings;

Operation make_ban(const std::string& target, bool is_removal = false) {
  Operation operation;
  *(is_removal ? operation.mutable_unban_supernode() : operation.mutable_ban_supernode()) =
      directory::parse_ban(target).value();
  return operation;
}

struct SettingsTest : AdminWorld {
  std::vector<std::string> list_supernodes() {
    std::vector<std::string> names;
    const auto response = admin.run_operation(&Operation::mutable_list_supernodes).value();
    for (const proto::SupernodeDescription& supernode : response.supernodes()) {
      names.push_back(supernode.user_name());
    }
    return names;
  }

  void set_minimum_version(std::string_view text) {
    Operation operation;
    operation.set_set_minimum_version(to_underlying(parse_application_version(text).value()));
    ASSERT_TRUE(admin.run_operation(operation));
  }

  void set_application_version(std::string_view text) {
    cluster.config.application_version = parse_application_version(text).value();
  }
};

TEST_F(SettingsTest, BannedSupernodeLeavesThePoolUntilItsBanIsRemoved) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  for (const char* target : {"Ann", "11.0.0.1", "11.0.0.0/16"}) {
    ASSERT_FALSE(report_role(ann, Role::supernode).value().is_evicted);
    ASSERT_TRUE(report_role(bob, Role::supernode));
    EXPECT_THAT(list_supernodes(), testing::UnorderedElementsAre("ann", "bob"));
    ASSERT_TRUE(admin.run_operation(make_ban(target)));
    EXPECT_THAT(list_supernodes(), testing::ElementsAre("bob"));
    cluster.restart_replicas();
    EXPECT_TRUE(report_role(ann, Role::supernode).value().is_evicted);
    EXPECT_TRUE(report_role(ann, Role::candidate).value().is_evicted);
    const overlay::PoolSample sample = report_role(bob, Role::supernode).value();
    EXPECT_THAT(sample.supernodes, testing::ElementsAre(bob.host.address));
    EXPECT_THAT(sample.partners, testing::IsEmpty());
    EXPECT_TRUE(can_ring(ann));
    ASSERT_TRUE(admin.run_operation(make_ban(target, true)));
    EXPECT_EQ(get_error_code(admin.run_operation(make_ban(target, true))),
              ErrorCode::invalid_argument);
  }
}

TEST_F(SettingsTest, RestartedReplicaDoesNotListASupernodeThatWasBannedAfterItsPoolSnapshot) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_TRUE(report_role(ann, Role::supernode));
  network.run_for(2s);
  ASSERT_TRUE(report_role(bob, Role::supernode));
  ASSERT_TRUE(admin.run_operation(make_ban("ann")));
  cluster.restart_replicas();
  EXPECT_THAT(list_supernodes(), testing::Not(testing::Contains("ann")));
}

TEST_F(SettingsTest, MinimumVersionRefusesOlderApplications) {
  set_minimum_version("2.10");
  cluster.restart_replicas();
  EXPECT_EQ(run_command(make_sign_in("ann")), ErrorCode::upgrade_required);
  set_application_version("2.9.99");
  EXPECT_EQ(run_command(make_sign_in("bob")), ErrorCode::upgrade_required);
  EXPECT_EQ(run_command(make_creation("dan")), ErrorCode::upgrade_required);
  const std::string token = issue_token("eve");
  EXPECT_EQ(run_command(make_reset("eve", token)), ErrorCode::upgrade_required);
  set_application_version("2.10.0");
  EXPECT_EQ(run_command(make_reset("eve", token)), std::nullopt);
  EXPECT_EQ(run_command(make_sign_in("eve", "new")), std::nullopt);
}

TEST_F(SettingsTest, OutdatedDeviceKeepsItsSessionForTheUpgradedProgram) {
  SessionDevice& ann = add_signed_in_device("ann");
  set_minimum_version("2");
  EXPECT_TRUE(can_ring(ann));
  ann.restart_process();
  network.run_for(10min);
  EXPECT_FALSE(ann.is_signed_in());
  EXPECT_EQ(ann.events.back().error.code, ErrorCode::upgrade_required);
  EXPECT_LE(ann.count_events(EventKind::sign_in_refused), 10);
  set_application_version("2");
  ann.restart_process();
  network.run_for(reply_deadline);
  EXPECT_TRUE(can_ring(ann));
}

TEST(NetworkSettings, OverlappingRangesBanExactlyTheirAddresses) {
  MemoryKeyValueStore store;
  NetworkSettings settings(store);
  for (const char* target : {"10.0.0.0/8", "10.1.0.0/16", "255.255.255.255", "192.0.2.8/30"}) {
    ASSERT_TRUE(settings.apply_operation(make_ban(target)));
  }
  for (const std::uint32_t ip : {0x0a000000U, 0x0affffffU, 0xc0000208U, 0xc000020bU, UINT32_MAX}) {
    EXPECT_TRUE(settings.is_banned({}, {ip, 1})) << ip;
  }
  for (const std::uint32_t ip : {0U, 0x09ffffffU, 0x0b000000U, 0xc0000207U, 0xc000020cU}) {
    EXPECT_FALSE(settings.is_banned({}, {ip, 1})) << ip;
  }
}

TEST(NetworkSettings, RefusesABanOrKeyBeyondItsLimit) {
  proto::Settings values;
  for (int index = 0; index < NetworkSettings::ban_count_max; ++index) {
    values.add_bans()->set_user_name(fmt::format("user{}", index));
  }
  MemoryKeyValueStore store;
  directory::put_message(
      store, directory::encode_store_key(directory::KeyPrefix::network_settings, 0), values);
  NetworkSettings settings(store);
  EXPECT_TRUE(settings.apply_operation(make_ban("user7")));
  EXPECT_EQ(get_error_code(settings.apply_operation(make_ban("ann"))), ErrorCode::limit_exceeded);
  for (int index = 0; index <= NetworkSettings::identity_key_count_max; ++index) {
    Operation operation;
    operation.mutable_add_identity_key()->set_issuer(std::to_string(index));
    EXPECT_EQ(settings.apply_operation(operation).has_value(),
              index < NetworkSettings::identity_key_count_max);
  }
}

TEST(Arguments, MistypedRangeIsNoUser) {
  for (const char* text : {"10.0.0", "10.0.0.256", "10.0.0.1/8", "10.0.0.0/33", "10.0.0.0/", "::1",
                           "10.0.0.1:7000", "10.0.0.1-10.0.0.9", "10.0.0.1-9", ""}) {
    EXPECT_FALSE(directory::parse_ban(text)) << text;
  }
  EXPECT_EQ(directory::parse_ban("@1.2.3.4").value().user_name(), "1.2.3.4");
  EXPECT_EQ(directory::format_ban(directory::parse_ban(" 0.0.0.0/0 ").value()), "0.0.0.0/0");
}

TEST(Arguments, VersionsCompareByNumber) {
  const auto parse = [](std::string_view text) { return parse_application_version(text).value(); };
  EXPECT_LT(parse("2.9"), parse("2.10"));
  EXPECT_LT(parse("2.10"), parse("2.10.0.1"));
  EXPECT_EQ(format_application_version(parse(" 2027.1 ")), "2027.1.0");
  for (const char* text : {"", "v1", "1.", ".1", "1..2", "1.2.3.4.5", "65536", "-1", "1.0-beta"}) {
    EXPECT_FALSE(parse_application_version(text)) << text;
  }
}

}  // namespace
}  // namespace cedarline::test
