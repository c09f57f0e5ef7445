// `cedarline admin`: its options, its connection and its output.
#include <absl/time/time.h>
#include <fmt/format.h>

#include "admin/admin_client.hpp"
#include "api/quoting.hpp"
#include "cli/directory/admin_subcommand.hpp"
#include "cli/directory/commands.hpp"
#include "config/network_file.hpp"
#include "config/values.hpp"
#include "console/output.hpp"
#include "crypto/secure_random.hpp"
#include "crypto/user_name.hpp"
#include "directory/replica/admin_key.hpp"
#include "directory/replica/signing_key.hpp"
#include "runtime/host_resolver.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::cli {
namespace {

namespace fs = std::filesystem;

constexpr int refusal_status = 1;
constexpr int output_failure_status = 2;

struct AdminArguments {
  fs::path network_file;
  fs::path key_file;
  bool is_json = false;
  /// Covers a witness wait, and ends before the signed request expires.
  std::string timeout = "30s";
};

std::string encode_json(const AdminOutput& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, AdminOutput::error_handler_t::replace);
}

std::string format_scalar(const AdminOutput& value) {
  if (!value.is_string()) {
    return value.is_null() ? "-" : encode_json(value);
  }
  const auto& text = value.get_ref<const std::string&>();
  const auto is_plain = [](char character) { return character > ' ' && character <= '~'; };
  return !text.empty() && std::ranges::all_of(text, is_plain) ? text : api::quote_text(text);
}

/// An element that is an object becomes one line of `key=value` pairs.
std::string format_text(const AdminOutput& output) {
  std::vector<std::string> lines;
  for (const auto& [key, value] : output.items()) {
    if (!value.is_array()) {
      lines.push_back(fmt::format("{}: {}", key, format_scalar(value)));
      continue;
    }
    lines.push_back(fmt::format("{}: {}", key, value.size()));
    for (const AdminOutput& element : value) {
      std::string& line = lines.emplace_back(" ");
      for (const auto& [name, field] : element.items()) {
        line += fmt::format(" {}{}{}", name, name.empty() ? "" : "=", format_scalar(field));
      }
    }
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

void print_output(std::string text) {
  const std::error_code error = console::write_line(std::move(text));
  exit_on_failure(error && error != std::errc::broken_pipe ? output_failure_status : 0);
}

// One replica without a DNS record must not stop the administration of the others. Each address of
// a name becomes an entry, because any of them may be the one that answers.
overlay::NetworkConfig load_network(const fs::path& path) {
  overlay::NetworkConfig network = config::load_unresolved_network_file(path);
  const std::vector<std::string> hosts = std::exchange(network.replica_hosts, {});
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const auto ips =
        hosts[index].empty() ? std::vector<std::uint32_t>() : runtime::look_up_ips(hosts[index]);
    for (const std::uint32_t ip : ips) {
      if (ip == ips.front()) {
        network.replicas[index].ip = ip;
      } else {
        network.replicas.push_back({ip, network.replicas[index].port});
      }
    }
  }
  return network;
}

void run_action(const AdminArguments& arguments, const AdminAction& action) {
  const auto timeout = config::parse_duration(arguments.timeout);
  if (!timeout || *timeout <= Duration{}) {
    throw InputError("--timeout: expected a positive duration, such as 30s");
  }
  const AdminConnection connection{load_network(arguments.network_file),
                                   directory::load_admin_key_file(arguments.key_file), *timeout};
  try {
    const AdminOutput output = action(connection);
    AdminOutput reply{{"ok", true}};
    reply.update(output);
    print_output(arguments.is_json ? encode_json(reply) : format_text(output));
  } catch (const AdminRefusal& refusal) {
    if (arguments.is_json) {
      print_output(encode_json(
          {{"ok", false}, {"error", to_string(refusal.code)}, {"message", refusal.what()}}));
    } else {
      fmt::print(stderr, "cedarline: {}: {}\n", to_string(refusal.code), refusal.what());
    }
    exit_on_failure(refusal_status);
  }
}

void add_admin_command(CLI::App& app) {
  CLI::App& command = add_command(app, "admin");
  const auto arguments = std::make_shared<AdminArguments>();
  command.add_option("--network", arguments->network_file, "The network's network.toml")
      ->required();
  command.add_option("--key", arguments->key_file, "The operator's admin-key.toml")->required();
  command.add_flag("--json", arguments->is_json, "Print one JSON object");
  command.add_option("--timeout", arguments->timeout, "How long to wait for the directory")
      ->capture_default_str();
  command.require_subcommand(1);
  for (const auto& table :
       {list_account_subcommands(), list_network_subcommands(), list_replica_subcommands()}) {
    for (const AdminSubcommand& entry : table) {
      CLI::App& subcommand =
          *command.add_subcommand(std::string(entry.name), std::string(entry.description));
      subcommand.fallthrough()->callback(
          [arguments, action = entry.configure(subcommand)] { run_action(*arguments, action); });
    }
  }
}

void add_create_admin_key_command(CLI::App& app) {
  CLI::App& command = add_command(app, "create-admin-key");
  const auto path = std::make_shared<fs::path>();
  const auto name = std::make_shared<std::string>(directory::default_admin_key_name);
  command.add_option("--out", *path, "The key file; one that exists is kept")->required();
  command.add_option("--name", *name, "Names the key in the audit log")->capture_default_str();
  command.callback([=] {
    const std::string key_name = require_argument("--name", crypto::normalize_user_name(*name));
    if (!fs::exists(*path)) {
      directory::write_admin_key_file(*path,
                                      directory::derive_signing_keys(directory::generate_key()));
    }
    print_output("\n# The keys that `cedarline admin` may use. SIGHUP reloads them.\n" +
                 directory::format_admin_keys(
                     {{key_name, directory::load_admin_key_file(*path).public_key}}));
  });
}

}  // namespace

directory::proto::AdminResponse AdminConnection::run_operation(
    const directory::proto::AdminOperation& operation) const {
  runtime::EventLoop loop;
  runtime::SocketTransport transport(loop, {.accepts_tcp = false});
  crypto::SecureRandom random;
  admin::AdminClient client(crypto::get_sodium_suite(), random, transport, network, keys);
  std::function<void()> schedule_timeout;
  runtime::Timer timer(loop, [&](TimePoint now) {
    client.handle_timeout(now);
    schedule_timeout();
  });
  schedule_timeout = [&] {
    client.get_outcome() ? loop.stop() : timer.set_deadline(client.poll_timeout());
  };
  transport.set_receiver([&](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    client.handle_datagram(now, datagram.source, datagram.bytes);
    schedule_timeout();
  });
  const TimePoint now = runtime::read_boot_clock();
  client.start_operation(now, operation, now + timeout);
  schedule_timeout();
  loop.run();
  const admin::AdminClient::Outcome& outcome = client.get_outcome().value();
  if (!outcome) {
    throw AdminRefusal(outcome.error());
  }
  return *outcome;
}

std::string format_unix_time(std::int64_t unix_time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_time),
                          absl::UTCTimeZone());
}

void add_admin_commands(CLI::App& app) {
  add_admin_command(app);
  add_create_admin_key_command(app);
}

}  // namespace cedarline::cli
