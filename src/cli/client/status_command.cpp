#include <thread>

#include "cli/client/commands.hpp"
#include "config/network_file.hpp"
#include "console/output.hpp"
#include "status/status_output.hpp"

namespace cedarline::cli {
namespace {

constexpr Duration watch_interval = 1s;
constexpr int not_serving_status = 1;
constexpr int output_failure_status = 2;

struct StatusArguments {
  std::filesystem::path network_file;
  bool is_json = false;
  bool is_watching = false;
};

/// Returns false if the reader has exited.
bool try_print_line(std::string line) {
  const std::error_code error = console::write_line(std::move(line));
  exit_on_failure(error && error != std::errc::broken_pipe ? output_failure_status : 0);
  return !error;
}

void run_status(const StatusArguments& arguments) {
  const overlay::NetworkConfig network =
      config::load_unresolved_network_file(arguments.network_file);
  const auto format_status =
      arguments.is_json ? status::format_status_json : status::format_status_text;
  if (arguments.is_watching) {
    const std::string clear_screen =
        !arguments.is_json && isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[J" : "";
    while (true) {
      const auto next_query_time = std::chrono::steady_clock::now() + watch_interval;
      if (!try_print_line(clear_screen + format_status(status::query_network_status(network)))) {
        return;
      }
      std::this_thread::sleep_until(next_query_time);
    }
  }
  const status::NetworkStatus status = status::query_network_status(network);
  try_print_line(format_status(status));
  exit_on_failure(status.can_carry_calls() ? 0 : not_serving_status);
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = add_command(app, "status");
  command.add_option("--network", arguments->network_file, "The network's network.toml")
      ->required();
  command.add_flag("--json", arguments->is_json, "Print one JSON line per query");
  command.add_flag("--watch", arguments->is_watching, "Query every second until interrupted");
  command.callback([arguments] { run_status(*arguments); });
}

}  // namespace cedarline::cli
