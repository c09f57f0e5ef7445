// The subcommands of `cedarline admin` that name an account.
#include "base/enum_names.hpp"
#include "cli/directory/admin_subcommand.hpp"
#include "config/values.hpp"
#include "crypto/secure_random.hpp"
#include "crypto/user_name.hpp"
#include "protocol/directory/token.hpp"

namespace cedarline::cli {
namespace {

namespace proto = directory::proto;
using Operation = proto::AdminOperation;

constexpr Duration token_lifetime_max = std::chrono::hours(30 * 24);

/// Returns a function that starts an operation for the argument.
std::function<Operation()> add_user_argument(CLI::App& command) {
  const auto user = std::make_shared<std::string>();
  command.add_option("user", *user, "The account's name")->required();
  return [user] {
    Operation operation;
    operation.set_user_name(require_argument("user", crypto::normalize_user_name(*user)));
    return operation;
  };
}

AdminOutput describe_account(const proto::AccountDescription& account) {
  const auto presence = static_cast<Presence>(account.chosen_presence());
  return {{"user", account.user_name()},
          {"display_name", account.display_name()},
          {"suspended", account.is_suspended()},
          {"has_password", account.has_password()},
          {"signed_in", account.is_signed_in()},
          {"login_epoch", account.login_epoch()},
          {"chosen_presence",
           presence != Presence::offline ? AdminOutput(to_string(presence)) : AdminOutput()},
          {"call_policy", account.blocks_strangers() ? "contacts" : "anyone"},
          {"contact_count", account.contact_count()},
          {"blocked_count", account.blocked_count()},
          {"token_expires", account.token_expiry_time() != 0
                                ? AdminOutput(format_unix_time(account.token_expiry_time()))
                                : AdminOutput()}};
}

std::vector<std::string> sort_names(const google::protobuf::RepeatedPtrField<std::string>& field) {
  std::vector<std::string> names(field.begin(), field.end());
  std::ranges::sort(names);
  return names;
}

/// The latest comes first.
AdminOutput describe_inbox(const proto::InboxPage& page) {
  constexpr std::array reasons{"offline", "busy", "no_answer"};
  AdminOutput entries = AdminOutput::array();
  for (const proto::InboxEntry& entry : page.entries() | std::views::reverse) {
    entries.push_back({{"user", entry.user_name()}, {"time", format_unix_time(entry.unix_time())}});
    if (entry.kind() != proto::CONTACT_REQUEST) {
      entries.back()["reason"] = reasons.at(entry.kind());
    }
  }
  return entries;
}

AdminOutput describe_response(const proto::AdminResponse& response) {
  const proto::AuditRecord& record = response.records().at(0);
  if (!response.has_account()) {
    return {{"user", record.operation().user_name()}, {"audit_record", record.number()}};
  }
  AdminOutput output = describe_account(response.account());
  if (record.operation().has_export_account()) {
    output["contacts"] = sort_names(response.account().contacts());
    output["blocked_users"] = sort_names(response.account().blocked_users());
    output["missed_calls"] = describe_inbox(response.account().missed_calls());
    output["contact_requests"] = describe_inbox(response.account().contact_requests());
  }
  return output;
}

/// `select_kind` is the `mutable_` function of an operation without further arguments.
auto configure_operation(proto::Empty* (Operation::*select_kind)()) {
  return [select_kind](CLI::App& command) -> AdminAction {
    return [=, start_operation = add_user_argument(command)](const AdminConnection& connection) {
      Operation operation = start_operation();
      (operation.*select_kind)();
      return describe_response(connection.run_operation(operation));
    };
  };
}

AdminAction configure_token_issue(CLI::App& command) {
  const auto lifetime_text = std::make_shared<std::string>("1h");
  command.add_option("--lifetime", *lifetime_text, "From 1s to 720h")->capture_default_str();
  return [=, start_operation = add_user_argument(command)](const AdminConnection& connection) {
    const auto lifetime = config::parse_duration(*lifetime_text);
    if (!lifetime || *lifetime < 1s || *lifetime > token_lifetime_max) {
      throw InputError("--lifetime: expected a duration from 1s to 720h");
    }
    crypto::SecureRandom random;
    const std::string token = directory::generate_token(random);
    Operation operation = start_operation();
    proto::TokenIssue& issue = *operation.mutable_issue_token();
    *issue.mutable_token_hash() =
        as_string_view(directory::hash_token(crypto::get_sodium_suite(), token));
    issue.set_lifetime_seconds(*lifetime / 1s);
    const proto::AdminResponse response = connection.run_operation(operation);
    AdminOutput output = describe_response(response);
    output["token"] = token;
    output["expires"] =
        format_unix_time(response.records().at(0).unix_time() + issue.lifetime_seconds());
    return output;
  };
}

}  // namespace

std::vector<AdminSubcommand> list_account_subcommands() {
  return {
      {"get-account", "Show an account", configure_operation(&Operation::mutable_get_account)},
      {"export-account", "Show an account with its lists",
       configure_operation(&Operation::mutable_export_account)},
      {"suspend-account", "End the user's session, and refuse sign-ins",
       configure_operation(&Operation::mutable_suspend_account)},
      {"reinstate-account", "End a suspension",
       configure_operation(&Operation::mutable_reinstate_account)},
      {"sign-out", "End the user's session", configure_operation(&Operation::mutable_sign_out)},
      {"delete-account", "End the user's session, and erase the account",
       configure_operation(&Operation::mutable_delete_account)},
      {"issue-token", "Print a token for one reset_password or sign_in", configure_token_issue},
  };
}

}  // namespace cedarline::cli
