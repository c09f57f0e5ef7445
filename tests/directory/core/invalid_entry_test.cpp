// No request and no committed entry stops a replica.
#include <gtest/gtest.h>

#include "directory/core/log_entry.hpp"
#include "directory/core/store_format.hpp"
#include "support/wire_session.hpp"

namespace cedarline::test {
namespace {

namespace proto = directory::proto;

/// Protobuf parses 100 levels, so this fits a message at depth 1, and none at depth 2.
void add_nested_unknown_fields(proto::RoleReport& report) {
  constexpr std::size_t depth = 99;
  constexpr char group_start_tag = 15 << 3 | 3;
  constexpr char group_end_tag = 15 << 3 | 4;
  ASSERT_TRUE(report.MergeFromString(std::string(depth, group_start_tag) +
                                     std::string(depth, group_end_tag)));
}

template <typename Command>
Bytes encode_command(const Command& command) {
  wire::Writer writer;
  directory::write_command(writer, command);
  return to_bytes(writer.get_view());
}

Bytes encode_batch(const Bytes& commands, const directory::BatchHeader& header = {}) {
  Bytes batch;
  directory::append_values(batch, directory::format_version, header,
                           static_cast<std::uint32_t>(commands.size()));
  directory::append_elements(batch, commands);
  return batch;
}

class InvalidEntryTest : public testing::Test, public DirectoryWorld {
 protected:
  proto::Command make_command() const {
    proto::Command command;
    command.set_user(to_underlying(session.get_credential().user));
    command.set_session_id(session.get_credential().id);
    command.set_sequence(1);
    return command;
  }

  /// Replica 2 finds the entry in the log when it starts.
  void commit_entry(const Bytes& entry) {
    cluster.kill_replica(2);
    cluster.replicas[0].append_entry(entry);
    network.run_for(100ms);
    cluster.restart_replica(2);
    network.run_for(permit_wait);
  }

  void expect_entry_is_ignored(const Bytes& entry) {
    const auto get_replicated_values = [](const DirectoryCluster::Replica& replica) {
      auto values = replica.store.values;
      std::erase_if(values, [](const auto& pair) {
        return pair.first.front() == to_underlying(directory::KeyPrefix::pool_snapshot);
      });
      return values;
    };
    const auto expected_values = get_replicated_values(cluster.replicas[0]);
    commit_entry(entry);
    for (const DirectoryCluster::Replica& replica : cluster.replicas) {
      EXPECT_EQ(get_replicated_values(replica), expected_values);
    }
    EXPECT_EQ(cluster.replicas[2].directory->get_statistics().ignored_command_count, 1);
    use_only_replica(2);
    EXPECT_FALSE(device.run_command({CommandKind::get_profile}).error);
    network.filter = nullptr;
  }

  /// Earlier releases left this state after a sign-in that spanned a restore.
  void erase_account() {
    const directory::StoreKey key = directory::encode_store_key(
        directory::KeyPrefix::account, to_underlying(session.get_credential().user));
    for (DirectoryCluster::Replica& replica : cluster.replicas) {
      replica.store.erase_value(key);
    }
  }

  SessionDevice& device = add_signed_in_device("ann");
  WireSession session{*this, device};
};

TEST_F(InvalidEntryTest, UnknownFieldsOfARequestDoNotEnterTheLog) {
  proto::SessionRequest request;
  request.mutable_report_role()->set_role(to_underlying(Role::supernode));
  add_nested_unknown_fields(*request.mutable_report_role());
  EXPECT_EQ(session.run_request(request).value().pool().supernode_count(), 1);
}

TEST_F(InvalidEntryTest, CommandThatDoesNotParseIsIgnored) {
  proto::Command command = make_command();
  add_nested_unknown_fields(*command.mutable_report_role()->mutable_report());
  expect_entry_is_ignored(encode_batch(encode_command(command)));
}

TEST_F(InvalidEntryTest, CommandAfterOneThatDoesNotParseIsApplied) {
  proto::Command command = make_command();
  Bytes commands = encode_command(command);
  command.set_update_profile("Ann");
  directory::append_elements(commands, encode_command(command));
  commit_entry(encode_batch(commands));
  EXPECT_EQ(device.run_command({CommandKind::get_profile}).display_name, "Ann");
}

TEST_F(InvalidEntryTest, TextsThatAnAccountCannotHoldAreIgnored) {
  proto::Command command = make_command();
  command.set_update_profile(std::string(300, 'a'));
  expect_entry_is_ignored(encode_batch(encode_command(command)));
  command.set_user(1);
  command.mutable_create_account()->set_user_name(std::string(300, 'a'));
  expect_entry_is_ignored(encode_batch(encode_command(command)));
}

TEST_F(InvalidEntryTest, MalformedBatchesAreIgnored) {
  Bytes sign_in = encode_command(directory::SignInCommand{
      .type = directory::CommandType::resume, .user = UserId{1}, .session_id = 1, .condition = 1});
  sign_in.pop_back();
  Bytes truncated_batch = encode_batch(sign_in);
  truncated_batch.pop_back();
  for (const Bytes& entry : {Bytes(), truncated_batch, encode_batch(sign_in), encode_batch({0xff}),
                             encode_batch({}, {.log_time_ns = INT64_MAX, .clock_era = 1})}) {
    expect_entry_is_ignored(entry);
  }
}

TEST_F(InvalidEntryTest, WriteOfASessionWithoutAccountIsIgnored) {
  erase_account();
  proto::Command command = make_command();
  command.set_update_profile("Ann");
  commit_entry(encode_batch(encode_command(command)));
  EXPECT_EQ(cluster.replicas[2].directory->get_statistics().ignored_command_count, 1);
  EXPECT_TRUE(can_ring(add_signed_in_device("bob")));
}

TEST_F(InvalidEntryTest, RequestsOfASessionWithoutAccountFail) {
  ASSERT_TRUE(change_list(device, CommandKind::block_user, "eve"));
  erase_account();
  std::vector<proto::SessionRequest> requests(5);
  requests[0].mutable_get_page();
  requests[1].mutable_get_profile();
  requests[2].set_get_access(to_underlying(crypto::derive_user_id("bob")));
  requests[3].mutable_change_lists();
  requests[3].set_sequence(1);
  requests[4].set_update_profile("Ann");
  requests[4].set_sequence(2);
  for (const proto::SessionRequest& request : requests) {
    EXPECT_EQ(get_error_code(session.run_request(request)), ErrorCode::unknown_user)
        << request.operation_case();
  }
  EXPECT_TRUE(fetch_location(add_signed_in_device("bob"), "ann"));
}

TEST_F(InvalidEntryTest, SessionWithoutAccountDoesNotOwnALaterAccountOfItsName) {
  erase_account();
  ASSERT_FALSE(add_device().run_command({CommandKind::create_account, "ann", "other"}).error);
  EXPECT_FALSE(change_list(device, CommandKind::add_contact, "bob"));
  EXPECT_FALSE(add_device().run_command(make_sign_in("ann", "other")).error);
}

}  // namespace
}  // namespace cedarline::test
