// What a subcommand of `cedarline admin` is made of.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "overlay/config.hpp"
#include "protocol/directory/admin.hpp"

namespace cedarline::cli {

/// The command line prints it as `{"ok":false,...}` with --json, and exits with status 1.
struct AdminRefusal : std::runtime_error {
  explicit AdminRefusal(const Error& error) : std::runtime_error(error.message), code(error.code) {}
  ErrorCode code;
};

/// The options before the subcommand.
struct AdminConnection {
  /// Blocks until the operation is complete. Throws AdminRefusal.
  directory::proto::AdminResponse run_operation(
      const directory::proto::AdminOperation& operation) const;

  /// The IP of a replica whose host name does not resolve is 0.
  overlay::NetworkConfig network;
  crypto::SigningKeyPair keys;
  Duration timeout{};
};

using AdminOutput = nlohmann::ordered_json;
/// Returns an object. It follows `"ok":true` with --json, and is printed as text without.
using AdminAction = std::function<AdminOutput(const AdminConnection& connection)>;

struct AdminSubcommand {
  std::string_view name;
  std::string_view description;
  /// Adds the subcommand's arguments to `command`, and returns what runs once they are parsed.
  std::function<AdminAction(CLI::App& command)> configure;
};

/// Each file of subcommands has one such table. admin_command.cpp lists them.
std::vector<AdminSubcommand> list_account_subcommands();
std::vector<AdminSubcommand> list_network_subcommands();
std::vector<AdminSubcommand> list_replica_subcommands();

/// Returns RFC 3339, in UTC.
std::string format_unix_time(std::int64_t unix_time);

/// Throws InputError, with `name` before the cause, for a bad argument.
template <typename Value>
Value require_argument(std::string_view name, Result<Value> result) {
  if (!result) {
    throw InputError(std::string(name) + ": " + result.error().message);
  }
  return std::move(*result);
}

}  // namespace cedarline::cli
