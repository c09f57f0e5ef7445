// A DirectoryWorld with an operator.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/directory/token.hpp"
#include "support/admin_device.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {

namespace proto = directory::proto;
using Operation = proto::AdminOperation;

struct AdminWorld : testing::Test, DirectoryWorld {
  proto::AccountDescription export_account(const std::string& user) {
    return admin.run_operation(&Operation::mutable_export_account, user).value().account();
  }

  std::vector<proto::AuditRecord> read_audit_log(std::uint64_t first_number = 0,
                                                 std::uint32_t count = 100) {
    Operation operation;
    operation.mutable_read_audit_log()->set_first_number(first_number);
    operation.mutable_read_audit_log()->set_count(count);
    const proto::AdminResponse response = admin.run_operation(operation).value();
    return {response.records().begin(), response.records().end()};
  }

  std::string issue_token(const std::string& user, std::chrono::seconds lifetime = 1h) {
    const std::string token = directory::generate_token(cluster.random);
    Operation operation;
    operation.set_user_name(user);
    *operation.mutable_issue_token()->mutable_token_hash() =
        as_string_view(directory::hash_token(cluster.suite, token));
    operation.mutable_issue_token()->set_lifetime_seconds(lifetime.count());
    EXPECT_TRUE(admin.run_operation(operation));
    return token;
  }

  /// Runs `command` on a new device.
  std::optional<ErrorCode> run_command(const Command& command) {
    return get_error_code(add_device().run_command(command));
  }

  static Command make_creation(const std::string& user, const std::string& token = {}) {
    return {
        .kind = CommandKind::create_account, .user = user, .password = password, .token = token};
  }
  static Command make_token_sign_in(const std::string& user, const std::string& token) {
    return {.kind = CommandKind::sign_in, .user = user, .token = token};
  }
  static Command make_reset(const std::string& user, const std::string& token) {
    return {
        .kind = CommandKind::reset_password, .user = user, .new_password = "new", .token = token};
  }

  AdminDevice admin{cluster};
};

}  // namespace cedarline::test
