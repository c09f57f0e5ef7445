#include <csignal>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/result.hpp"
#include "cli/directory/commands.hpp"
#include "console/output.hpp"
#include "local_network/local_network.hpp"
#include "runtime/files.hpp"
#include "runtime/termination_signal.hpp"

namespace cedarline::cli {
namespace {

using local_network::LocalNetwork;
using Json = nlohmann::ordered_json;

struct UpArguments {
  local_network::LayoutOptions layout;
  bool is_json = false;
};

Json describe_nodes(const std::deque<local_network::RunningNode>& nodes) {
  Json descriptions = Json::array();
  for (const auto& [layout, log_offset, process] : nodes) {
    descriptions.push_back({{"pid", process.get_pid()},
                            {"data_dir", layout.data_directory},
                            {"command", layout.command},
                            {"address", to_string(layout.address)},
                            {"log", layout.log_file}});
    if (layout.health_address != Address{}) {
      descriptions.back()["health_address"] = to_string(layout.health_address);
    }
  }
  return descriptions;
}

std::string format_ready_json(const LocalNetwork& network) {
  return Json{{"event", "ready"},
              {"network", network.get_layout().network_file},
              {"replicas", describe_nodes(network.get_replicas())},
              {"supernodes", describe_nodes(network.get_supernodes())}}
      .dump();
}

std::string format_ready_text(const LocalNetwork& network) {
  std::string text;
  for (const auto* nodes : {&network.get_replicas(), &network.get_supernodes()}) {
    for (const auto& [layout, log_offset, process] : *nodes) {
      text += fmt::format("{:<14} {:<16} pid {:<8} {}\n", layout.name, to_string(layout.address),
                          process.get_pid(), layout.log_file.string());
    }
  }
  const std::string network_file =
      absl::StrReplaceAll(network.get_layout().network_file.string(), {{"'", R"('\'')"}});
  return text + fmt::format(
                    "The network is ready; Ctrl-C stops it. Start each client with its own state "
                    "directory:\n"
                    "  cedarline peer --network '{}' --state-dir DIRECTORY",
                    network_file);
}

/// With replaced bytes, the commands of the ready line would not run.
void check_json_path(const std::filesystem::path& path) try {
  Json(path).dump();
} catch (const Json::type_error&) {
  throw InputError("--json needs UTF-8 in the paths of --dir and this program: " + path.string());
}

void run_up(const UpArguments& arguments) {
  if (arguments.is_json) {
    check_json_path(std::filesystem::absolute(arguments.layout.directory));
    check_json_path(runtime::get_executable_path());
  }
  std::signal(SIGPIPE, SIG_IGN);
  runtime::raise_open_file_limit();
  const runtime::TerminationSignal signal;
  const runtime::DirectoryLock lock(arguments.layout.directory);
  LocalNetwork network(local_network::prepare_layout(arguments.layout), signal);
  if (network.start_nodes()) {
    console::print_line(arguments.is_json ? format_ready_json(network)
                                          : format_ready_text(network));
    network.wait_for_termination();
  }
}

}  // namespace

void add_up_command(CLI::App& app) {
  const auto arguments = std::make_shared<UpArguments>();
  local_network::LayoutOptions& layout = arguments->layout;
  CLI::App& command = add_command(app, "up");
  command
      .add_option("--dir", layout.directory, "Holds the network's files, which later runs reuse")
      ->required();
  command
      .add_option("--replicas", layout.replica_count,
                  fmt::format("Directory replicas [{}]", local_network::default_replica_count))
      ->check(CLI::IsMember({1, 3, 4, 5, 6}));
  command.add_option("--supernodes", layout.supernode_count, "Supernodes")
      ->check(CLI::Range(0U, local_network::supernodes_max))
      ->capture_default_str();
  command
      .add_option("--base-port", layout.base_port,
                  "The first of the consecutive ports [a free range]")
      ->check(CLI::Range(1, UINT16_MAX));
  command.add_flag("--json", arguments->is_json, "Report readiness as one JSON line");
  command.callback([arguments] { run_up(*arguments); });
}

}  // namespace cedarline::cli
