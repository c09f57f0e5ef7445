#include <csignal>

#include "cli/client/commands.hpp"
#include "probe/probe.hpp"

namespace cedarline::cli {

void add_probe_command(CLI::App& app) {
  const auto options = std::make_shared<probe::ProbeOptions>();
  CLI::App& command = add_command(app, "probe");
  command.add_option("--network", options->network_file, "The network's network.toml")->required();
  command
      .add_option("--state-dir", options->state_directory,
                  "Holds the probe's two accounts, which it creates")
      ->required();
  command.add_option("--metrics", options->metrics_address, "The host:port that serves /metrics")
      ->capture_default_str();
  command.add_option("--interval", options->interval_seconds, "Seconds from one dial to the next")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  command
      .add_option("--count", options->call_count,
                  "Stop after this many calls, and exit with 1 if any failed")
      ->check(CLI::Range(1U, UINT32_MAX));
  command.callback([options] {
    std::signal(SIGPIPE, SIG_IGN);
    const bool have_all_succeeded = probe::run_probe(*options, runtime::TerminationSignal());
    exit_on_failure(have_all_succeeded || options->call_count == 0 ? 0 : 1);
  });
}

}  // namespace cedarline::cli
