#include <csignal>

#include <fmt/format.h>

#include "api/event_table.hpp"
#include "cli/client/commands.hpp"
#include "client/json_protocol.hpp"
#include "console/consoles.hpp"
#include "console/output.hpp"
#include "console/output_queue.hpp"
#include "runtime/process.hpp"

namespace cedarline::cli {
namespace {

/// cedarline-supernode.service does not restart after it.
constexpr int superseded_status = 3;

struct PeerArguments {
  ClientOptions options;
  std::filesystem::path account_file;
  std::string supernode_mode = "automatic";
  bool is_json = false;
};

const std::map<std::string, SupernodeMode>& get_supernode_modes() {
  static const std::map<std::string, SupernodeMode> modes{{"never", SupernodeMode::never},
                                                          {"automatic", SupernodeMode::automatic},
                                                          {"always", SupernodeMode::always}};
  return modes;
}

ClientOptions make_client_options(const PeerArguments& arguments, bool has_terminal) {
  ClientOptions options = arguments.options;
  options.supernode.mode = get_supernode_modes().at(arguments.supernode_mode);
  const bool is_attended = has_terminal && !arguments.is_json && arguments.account_file.empty();
  if (options.audio.sound_device == "none") {
    options.audio.sound_device.clear();
  } else if (options.audio.sound_device.empty() && is_attended) {
    options.audio.sound_device = "default";
  }
  options.on_warning = console::print_warning;
  return options;
}

void run_peer(const PeerArguments& arguments) {
  // A closed output must not cut the graceful shutdown short.
  std::signal(SIGPIPE, SIG_IGN);
  runtime::raise_open_file_limit();
  const runtime::TerminationSignal signal;
  console::LineReader input(STDIN_FILENO, signal);
  ClientOptions options = make_client_options(arguments, input.is_terminal());
  if (!arguments.account_file.empty()) {
    const auto format_event =
        arguments.is_json ? client::format_json_event : api::format_text_event;
    console::OutputQueue output;
    options.on_event = [&](const Event& event) { output.post_line(format_event(event)); };
    options.on_warning = [&](const std::string& message) { output.post_warning(message); };
    if (!console::run_unattended_peer(std::move(options), arguments.account_file, signal)) {
      signal.request_termination();
      console::print_to_standard_error(
          fmt::format("cedarline: another device has signed in with the account of {}, "
                      "or the operator has ended its session\n",
                      arguments.account_file.string()));
      exit_on_failure(superseded_status);
    }
  } else if (arguments.is_json) {
    console::run_json_console(std::move(options), input);
  } else {
    console::run_interactive_console(std::move(options), input);
  }
}

}  // namespace

void add_peer_command(CLI::App& app) {
  const auto arguments = std::make_shared<PeerArguments>();
  ClientOptions& options = arguments->options;
  CLI::App& command = add_command(app, "peer");
  command.add_option("--network", options.network_file, "The network's network.toml")->required();
  command.add_option("--state-dir", options.state_directory, "This device's state directory")
      ->required();
  command.add_flag("--json", arguments->is_json,
                   "Read requests and write replies and events as JSON lines");
  command.add_option("--listen", options.listen_address,
                     "host:port [every interface, on the previous or a free port]");
  command.add_option("--advertise", options.advertised_address,
                     "host:port at which clients reach this supernode [as the replicas see it]");
  command.add_option("--metrics", options.metrics_address,
                     "host:port at which to serve /metrics for Prometheus");
  command
      .add_option("--proxy", options.proxy_url,
                  "http://[user:password@]host[:port] of an HTTP CONNECT proxy for all traffic")
      ->envname("CEDARLINE_PROXY");
  command
      .add_option("--supernode", arguments->supernode_mode,
                  "Whether this machine serves as a supernode")
      ->check(CLI::IsMember(get_supernode_modes()))
      ->capture_default_str();
  command
      .add_option("--supernode-capacity", options.supernode.capacity,
                  "The most primary clients to serve")
      ->capture_default_str();
  command
      .add_option("--supernode-uplink-kbps", options.supernode.uplink_kbps,
                  "The most bandwidth to spend on others")
      ->capture_default_str();
  command.add_flag("!--relay-only", options.allows_direct_media,
                   "Relay every call, and do not offer this address to the other party");
  command.add_flag("!--no-telemetry", options.sends_telemetry,
                   "Report no call outcomes, state or version to the directory");
  command.add_option("--application-version", options.application_version,
                     "Of the application that runs this peer, such as 2.10.1");
  command.add_option("--sound-device", options.audio.sound_device,
                     "An ALSA device, or none [default when interactive, otherwise none]");
  command.add_flag("!--no-echo-cancellation", options.audio.cancels_echo,
                   "Leave the microphone's signal as it is, as a headset allows");
  command.add_option_function<std::uint16_t>(
      "--echo-delay-ms",
      [&options](std::uint16_t delay) { options.audio.echo_delay = delay * 1ms; },
      "The sound device's output latency plus its input latency [120]");
  command.add_option("--audio-input", options.audio.input_file, "A WAV file to speak in each call");
  command.add_option("--audio-output", options.audio.output_file,
                     "A WAV file to record the received audio in");
  command.add_option(
      "--account-file", arguments->account_file,
      "Run unattended, without reading input, as the user and password in this TOML file");
  command.callback([arguments] { run_peer(*arguments); });
}

}  // namespace cedarline::cli
