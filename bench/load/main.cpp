#include <unistd.h>

#include <csignal>
#include <iostream>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "config/values.hpp"
#include "generators.hpp"
#include "runtime/descriptor_watcher.hpp"
#include "runtime/process.hpp"

namespace cedarline::bench {
namespace {

Address parse_loopback_address(const std::string& text) {
  const Result<Address> address = config::resolve_address(text);
  if (!address || address->ip >> 24 != 127) {
    throw InputError("expected HOST:PORT in 127.0.0.0/8, found " + text);
  }
  return *address;
}

void print_totals(const Totals& totals) {
  std::cout << nlohmann::json{{"event", "measured"},
                              {"offered", totals.offered_count},
                              {"succeeded", totals.succeeded_count},
                              {"server_datagrams", totals.server_datagram_count},
                              {"latency_ms",
                               {{"p99", to_seconds(totals.latency.get_quantile(0.99)) * 1000}}}}
            << '\n';
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("The load generators of `make bench`");
  app.require_subcommand(1)->fallthrough();
  Options options;
  app.add_option("--network", options.network_file, "The network.toml of Cedarline's servers");
  app.add_option_function<std::string>(
      "--server", [&](const auto& text) { options.server = parse_loopback_address(text); },
      "The HOST:PORT of another server");
  app.add_option_function<std::string>(
      "--first-ip",
      [&](const auto& text) { options.first_ip = parse_loopback_address(text + ":0").ip; },
      "The first user's IP address");
  app.add_option("--first-account", options.first_account, "The first user's account index");
  app.add_option("--users", options.user_count, "Two for each call")->check(CLI::Range(2, 16'000));
  app.add_option("--in-flight", options.in_flight_count, "Open operations of a closed loop")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--restart-caller", options.restarts_caller, "Each caller dials with no link open");
  app.add_flag("--relay-only", options.is_relay_only, "Calls have no direct path");
  app.add_option_function<double>(
         "--seconds", [&](double seconds) { options.duration = from_seconds(seconds); },
         "The duration of the load")
      ->check(CLI::Range(0.1, 600.0));
  app.add_option_function<double>(
         "--ring-seconds", [&](double seconds) { options.ring_duration = from_seconds(seconds); },
         "How long a call rings before it is answered")
      ->check(CLI::Range(0.0, 30.0));
  for (const auto& command : {std::pair("calls", &generate_calls),
                              {"relay", &generate_relayed_audio},
                              {"turn", &generate_turn_packets},
                              {"echo", &generate_echo_packets},
                              {"sip-tls", &generate_tls_registrations}}) {
    app.add_subcommand(command.first)->callback([&options, command] {
      print_totals(command.second(options));
    });
  }
  app.add_subcommand("echo-server")->callback([&] { run_echo_server(options.server); });
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace

void wait_for_start(runtime::EventLoop& loop) {
  std::cout << nlohmann::json{{"event", "enrolled"}} << '\n' << std::flush;
  runtime::DescriptorWatcher input(loop, STDIN_FILENO);
  input.wait_until_readable([&] { loop.stop(); });
  loop.run();
}

bool wait_until(runtime::EventLoop& loop, Duration timeout,
                const std::function<bool()>& condition) {
  const TimePoint deadline = runtime::read_boot_clock() + timeout;
  while (!condition()) {
    if (runtime::read_boot_clock() >= deadline) {
      return false;
    }
    loop.run_for(10ms);
  }
  return true;
}

}  // namespace cedarline::bench

int main(int argument_count, char** arguments) try {
  std::signal(SIGPIPE, SIG_IGN);
  cedarline::runtime::raise_open_file_limit();
  return cedarline::bench::run_program(argument_count, arguments);
} catch (const std::exception& error) {
  std::cerr << "bench_load: " << error.what() << '\n';
  return 1;
}
