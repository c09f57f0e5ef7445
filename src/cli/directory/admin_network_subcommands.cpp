// The subcommands of `cedarline admin` for the supernodes, the settings and the audit log.
#include <fmt/format.h>

#include "base/application_version.hpp"
#include "base/enum_names.hpp"
#include "base/ids.hpp"
#include "cli/directory/admin_subcommand.hpp"
#include "config/values.hpp"
#include "directory/identity/identity_token.hpp"
#include "runtime/files.hpp"
#include "wire/codec.hpp"

namespace cedarline::cli {
namespace {

namespace proto = directory::proto;
using Operation = proto::AdminOperation;

std::string format_key_id(std::uint64_t id) {
  wire::Writer bytes;
  return config::format_hex(bytes.write(id).get_view());
}

std::string_view format_sign_up(bool requires_token) { return requires_token ? "token" : "open"; }

AdminOutput describe_identity_key(const proto::IdentityKey& key) {
  return {{"key_id", format_key_id(directory::compute_identity_key_id(key))},
          {"issuer", key.issuer()},
          {"audience", key.audience()},
          {"algorithm", key.algorithm()},
          {"user_claim", key.user_claim()}};
}

/// Returns the subcommand's name and arguments.
AdminOutput describe_operation(const Operation& operation) {
  const auto name_user = [&](const char* command) {
    return AdminOutput{{"command", command}, {"user", operation.user_name()}};
  };
  switch (operation.kind_case()) {
    case Operation::kGetAccount:
      return name_user("get-account");
    case Operation::kExportAccount:
      return name_user("export-account");
    case Operation::kSuspendAccount:
      return name_user("suspend-account");
    case Operation::kReinstateAccount:
      return name_user("reinstate-account");
    case Operation::kSignOut:
      return name_user("sign-out");
    case Operation::kDeleteAccount:
      return name_user("delete-account");
    case Operation::kIssueToken:
      return name_user("issue-token");
    case Operation::kBanSupernode:
      return {{"command", "ban-supernode"},
              {"target", directory::format_ban(operation.ban_supernode())}};
    case Operation::kUnbanSupernode:
      return {{"command", "unban-supernode"},
              {"target", directory::format_ban(operation.unban_supernode())}};
    case Operation::kSetMinimumVersion:
      return {{"command", "set-minimum-version"},
              {"version",
               format_application_version(ApplicationVersion{operation.set_minimum_version()})}};
    case Operation::kAddIdentityKey: {
      AdminOutput output{{"command", "add-identity-key"}};
      output.update(describe_identity_key(operation.add_identity_key()));
      return output;
    }
    case Operation::kRemoveIdentityKey:
      return {{"command", "remove-identity-key"},
              {"key_id", format_key_id(operation.remove_identity_key())}};
    case Operation::kRequireSignUpToken:
      return {{"command", "set-sign-up"},
              {"sign_up", format_sign_up(operation.require_sign_up_token())}};
    case Operation::kEndLeaseWaits:
      return {{"command", "end-lease-wait"},
              {"rosters", operation.end_lease_waits().roster_positions_size()},
              {"history_wait", operation.end_lease_waits().has_history_wait()}};
    default:
      return {{"command", "unknown"}};
  }
}

AdminOutput describe_record(const proto::AuditRecord& record) {
  AdminOutput output{{"number", record.number()},
                     {"time", format_unix_time(record.unix_time())},
                     {"key", record.key_name()},
                     {"source", record.source()}};
  output.update(describe_operation(record.operation()));
  output["result"] =
      record.has_error() ? to_string(static_cast<ErrorCode>(record.error().code())) : "ok";
  return output;
}

AdminOutput run_change(const AdminConnection& connection, const Operation& operation) {
  AdminOutput output = describe_operation(operation);
  output.erase("command");
  output["audit_record"] = connection.run_operation(operation).records().at(0).number();
  return output;
}

/// For a change with one argument, which `set_argument` parses.
auto configure_change(const char* name, const char* description,
                      void (*set_argument)(Operation& operation, const std::string& text)) {
  return [=](CLI::App& command) -> AdminAction {
    const auto text = std::make_shared<std::string>();
    command.add_option(name, *text, description)->required();
    return [=](const AdminConnection& connection) {
      Operation operation;
      set_argument(operation, *text);
      return run_change(connection, operation);
    };
  };
}

void set_ban(Operation& operation, const std::string& text) {
  *operation.mutable_ban_supernode() = require_argument("target", directory::parse_ban(text));
}

void set_unban(Operation& operation, const std::string& text) {
  *operation.mutable_unban_supernode() = require_argument("target", directory::parse_ban(text));
}

void set_minimum_version(Operation& operation, const std::string& text) {
  operation.set_set_minimum_version(
      to_underlying(require_argument("version", parse_application_version(text))));
}

void set_removed_key(Operation& operation, const std::string& text) {
  ByteArray<sizeof(std::uint64_t)> id{};
  if (!config::parse_hex(config::trim_text(text), id)) {
    throw InputError("key_id: expected the 16 hexadecimal digits that get-settings shows");
  }
  operation.set_remove_identity_key(wire::Reader(id).read<std::uint64_t>());
}

void set_sign_up(Operation& operation, const std::string& text) {
  const std::string mode = CLI::detail::to_lower(config::trim_text(text));
  if (mode != format_sign_up(true) && mode != format_sign_up(false)) {
    throw InputError("mode: expected open or token");
  }
  operation.set_require_sign_up_token(mode == format_sign_up(true));
}

AdminAction configure_key_addition(CLI::App& command) {
  struct Arguments {
    std::filesystem::path key_file;
    std::string issuer;
    std::string audience;
    std::string algorithm;
    std::string user_claim = "sub";
  };
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("public_key", arguments->key_file, "A PEM public key or certificate")
      ->required();
  command.add_option("--issuer", arguments->issuer, "The tokens' iss")->required();
  command.add_option("--audience", arguments->audience, "The tokens' aud")->required();
  command.add_option("--algorithm", arguments->algorithm, "By default, RS256 or that of the curve");
  command.add_option("--user-claim", arguments->user_claim, "The claim that holds the user name")
      ->capture_default_str();
  return [arguments](const AdminConnection& connection) {
    const auto pem = runtime::read_file(arguments->key_file);
    if (!pem) {
      throw InputError(arguments->key_file.string() + " does not exist");
    }
    Operation operation;
    proto::IdentityKey& key = *operation.mutable_add_identity_key();
    key = require_argument(arguments->key_file.string(),
                           directory::parse_identity_key(*pem, arguments->algorithm));
    key.set_issuer(config::trim_text(arguments->issuer));
    key.set_audience(config::trim_text(arguments->audience));
    key.set_user_claim(config::trim_text(arguments->user_claim));
    if (key.issuer().empty() || key.audience().empty() || key.user_claim().empty()) {
      throw InputError("--issuer, --audience and --user-claim must not be empty");
    }
    return run_change(connection, operation);
  };
}

AdminOutput get_settings(const AdminConnection& connection) {
  Operation operation;
  operation.mutable_get_settings();
  const proto::Settings settings = connection.run_operation(operation).settings();
  AdminOutput output{{"minimum_version",
                      format_application_version(ApplicationVersion{settings.minimum_version()})},
                     {"sign_up", format_sign_up(settings.requires_sign_up_token())},
                     {"identity_keys", AdminOutput::array()},
                     {"bans", AdminOutput::array()}};
  for (const proto::IdentityKey& key : settings.identity_keys()) {
    output["identity_keys"].push_back(describe_identity_key(key));
  }
  for (const proto::Ban& ban : settings.bans()) {
    output["bans"].push_back(directory::format_ban(ban));
  }
  return output;
}

AdminOutput list_supernodes(const AdminConnection& connection) {
  Operation operation;
  operation.mutable_list_supernodes();
  proto::AdminResponse response = connection.run_operation(operation);
  std::sort(
      response.mutable_supernodes()->begin(), response.mutable_supernodes()->end(),
      [](const auto& left, const auto& right) { return left.user_name() < right.user_name(); });
  AdminOutput supernodes = AdminOutput::array();
  for (const proto::SupernodeDescription& supernode : response.supernodes()) {
    supernodes.push_back({{"user", supernode.user_name()},
                          {"address", supernode.address()},
                          {"primary_clients", supernode.primary_client_count()},
                          {"free_slots", supernode.free_slot_count()},
                          {"uptime_seconds", supernode.uptime_seconds()},
                          {"reachable", !supernode.is_unreachable()}});
  }
  return {{"supernodes", std::move(supernodes)}};
}

AdminOutput end_lease_waits(const AdminConnection& connection, bool is_confirmed) {
  Operation query;
  query.mutable_list_lease_waits();
  int roster_count = 0;
  bool had_history_wait = false;
  while (true) {
    Operation operation;
    const proto::LeaseWaits& waits = *operation.mutable_end_lease_waits() =
        connection.run_operation(query).lease_waits();
    if (waits.roster_positions().empty() && !waits.has_history_wait()) {
      return {{"rosters", roster_count}, {"history_wait", had_history_wait}};
    }
    if (!is_confirmed) {
      throw AdminRefusal(
          {ErrorCode::invalid_argument,
           fmt::format("nothing was changed: {:.2f}% of the users cannot sign in with a password "
                       "for up to {} min. If that wait ends early, then for the rest of it a "
                       "replaced device can ring and dial wherever it reaches the absent witnesses "
                       "but not the directory. Pass --accept-stale-rings to proceed",
                       waits.blocked_ppm() / 1e4, (waits.remaining_seconds() + 59) / 60)});
    }
    connection.run_operation(operation);
    roster_count += waits.roster_positions_size();
    had_history_wait |= waits.has_history_wait();
  }
}

AdminAction configure_lease_wait_end(CLI::App& command) {
  const auto is_confirmed = std::make_shared<bool>();
  command.add_flag("--accept-stale-rings", *is_confirmed, "Without it, only state the risk");
  return
      [=](const AdminConnection& connection) { return end_lease_waits(connection, *is_confirmed); };
}

AdminAction configure_audit_read(CLI::App& command) {
  const auto first_number = std::make_shared<std::int64_t>();
  const auto count = std::make_shared<std::uint32_t>(100);
  command.add_option("--from", *first_number, "The first record's number; by default, the latest")
      ->check(CLI::Range(std::int64_t{1}, std::numeric_limits<std::int64_t>::max()));
  command.add_option("--count", *count, "The most records to show")
      ->check(CLI::Range(1U, directory::audit_records_per_query_max))
      ->capture_default_str();
  return [=](const AdminConnection& connection) {
    Operation operation;
    operation.mutable_read_audit_log()->set_first_number(*first_number);
    operation.mutable_read_audit_log()->set_count(*count);
    const proto::AdminResponse response = connection.run_operation(operation);
    AdminOutput records = AdminOutput::array();
    for (const proto::AuditRecord& record : response.records()) {
      records.push_back(describe_record(record));
    }
    return AdminOutput{{"records", std::move(records)}};
  };
}

}  // namespace

std::vector<AdminSubcommand> list_network_subcommands() {
  constexpr const char* ban_target = "A user, an IPv4 address, or a range such as 192.0.2.0/24";
  return {
      {"list-supernodes", "List the serving supernodes", [](CLI::App&) { return list_supernodes; }},
      {"ban-supernode", "Keep a user or an address range out of the supernode pool",
       configure_change("target", ban_target, set_ban)},
      {"unban-supernode", "Remove a ban", configure_change("target", ban_target, set_unban)},
      {"set-minimum-version", "Refuse the sign-ins of older applications",
       configure_change("version", "Such as 2.10; 0 accepts all", set_minimum_version)},
      {"add-identity-key", "Accept the JSON Web Tokens that a key signs", configure_key_addition},
      {"remove-identity-key", "Stop accepting a key's tokens",
       configure_change("key_id", "As in get-settings", set_removed_key)},
      {"set-sign-up", "Say who may create an account",
       configure_change("mode", "open, or token: only with a JSON Web Token", set_sign_up)},
      {"get-settings", "Show the minimum version, the sign-up mode, the identity keys and the bans",
       [](CLI::App&) { return get_settings; }},
      {"end-lease-wait", "Let password sign-ins proceed without absent witnesses",
       configure_lease_wait_end},
      {"read-audit-log", "Show who has given which command", configure_audit_read},
  };
}

}  // namespace cedarline::cli
