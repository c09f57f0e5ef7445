#include "local_network/local_network.hpp"

#include <csignal>
#include <fstream>
#include <set>

#include <fmt/format.h>

#include "client/account_file.hpp"
#include "config/network_file.hpp"
#include "config/values.hpp"
#include "directory/replica/health.hpp"
#include "local_network/surplus_witnesses.hpp"
#include "protocol/witness/constants.hpp"
#include "runtime/clock.hpp"
#include "runtime/log_output.hpp"
#include "runtime/socket_transport.hpp"
#include "status/status_query.hpp"

namespace cedarline::local_network {
namespace {

constexpr Duration start_timeout = 3min;
constexpr Duration start_poll_interval = 20ms;
constexpr Duration exit_poll_interval = 100ms;
/// All supernodes stop together, so there is none to hand over to.
constexpr Duration supernode_stop_timeout = 500ms;
constexpr Duration replica_stop_timeout = 4s;
/// A replica's status of the witnesses is at most this old.
constexpr Duration erasure_interval = 1s;
/// From a replica's start until its status counts the absent members.
constexpr Duration absence_detection_time = 6s;

class StartCancelled : public std::exception {};

/// Returns the last line of this run's log that contains `text`, or an empty string.
std::string find_log_line(const RunningNode& node, std::string_view text = {}) {
  std::ifstream file(node.layout.log_file);
  file.seekg(static_cast<std::streamoff>(node.log_offset));
  std::string match;
  for (std::string line; std::getline(file, line);) {
    if (line.find(text) != std::string::npos) {
      match = line;
    }
  }
  return match;
}

std::string describe_exit(const RunningNode& node, int status) {
  return fmt::format("{} exited with status {}; its log is {}", node.layout.name, status,
                     node.layout.log_file.string());
}

void stop_nodes(std::deque<RunningNode>& nodes, Duration timeout) {
  for (RunningNode& node : nodes) {
    // Not the whole process group: a replica stops its etcd member itself.
    if (!node.process.poll_exit()) {
      kill(node.process.get_pid(), SIGTERM);
      node.process.send_signal(SIGCONT);
    }
  }
  const TimePoint deadline = runtime::read_boot_clock() + timeout;
  for (RunningNode& node : nodes) {
    node.process.wait_for_exit(deadline - runtime::read_boot_clock());
  }
  nodes.clear();
}

}  // namespace

RunningNode::RunningNode(const NodeLayout& node_layout)
    : layout(node_layout),
      log_offset(exists(layout.log_file) ? file_size(layout.log_file) : 0),
      // A supernode cannot use a proxy.
      process({.command = layout.command,
               .environment = {"CEDARLINE_PROXY="},
               .log_file = layout.log_file,
               .has_own_process_group = true}) {}

LocalNetwork::LocalNetwork(Layout layout, const runtime::TerminationSignal& signal)
    : layout_(std::move(layout)), signal_(signal) {}

LocalNetwork::~LocalNetwork() {
  stop_nodes(supernodes_, supernode_stop_timeout);
  stop_nodes(replicas_, replica_stop_timeout);
}

bool LocalNetwork::start_nodes() {
  start_deadline_ = runtime::read_boot_clock() + start_timeout;
  try {
    for (const NodeLayout& replica : layout_.replicas) {
      replicas_.emplace_back(replica);
    }
    wait_for_replicas();
    for (const NodeLayout& supernode : layout_.supernodes) {
      supernodes_.emplace_back(supernode);
    }
    report_erasures(erase_surplus_witnesses(layout_));
    if (!supernodes_.empty()) {
      wait_for_supernodes();
      wait_for_probe_call();
    }
    return true;
  } catch (const StartCancelled&) {
    return false;
  }
}

void LocalNetwork::wait_for_replicas() {
  for (const RunningNode& node : replicas_) {
    const NodeLayout& replica = node.layout;
    directory::ReplicaHealth health;
    // The health page alone is not enough: a replica that was restarted by hand may still serve it.
    while (!health.is_serving || find_log_line(node, R"("state":"serving")").empty()) {
      pause_start(start_poll_interval, fmt::format("{} to serve ({})", replica.name, health.state));
      health = directory::query_health(replica.health_address)
                   .value_or(directory::ReplicaHealth{.state = "no answer"});
    }
  }
}

void LocalNetwork::report_erasures(const std::vector<Bytes>& notices) {
  if (notices.empty()) {
    return;
  }
  const overlay::NetworkConfig network = config::load_network_file(layout_.network_file);
  runtime::EventLoop loop;
  runtime::SocketTransport transport(loop, {.address = {layout_.replicas.front().address.ip, 0}});
  const TimePoint detection_time = runtime::read_boot_clock() + absence_detection_time;
  for (bool is_waiting = true; is_waiting;) {
    for (const Bytes& notice : notices) {
      for (const NodeLayout& replica : layout_.replicas) {
        transport.send({replica.address}, notice);
      }
    }
    pause_start(erasure_interval, "the rosters to do without an earlier run's supernodes");
    const directory::WitnessStatus status = status::query_network_status(network).totals.witnesses;
    const TimePoint now = runtime::read_boot_clock();
    is_waiting = status.roster_count > 0 && now < detection_time + witness::witness_wait &&
                 (now < detection_time || status.blocked_ppm > 0);
  }
}

void LocalNetwork::wait_for_supernodes() {
  // The directory's count alone is not enough: it may include the previous run's supernodes.
  for (const RunningNode& node : supernodes_) {
    while (find_log_line(node, R"("role":"supernode")").empty()) {
      pause_start(start_poll_interval, node.layout.name + " to serve");
    }
  }
  const overlay::NetworkConfig network = config::load_network_file(layout_.network_file);
  while (status::query_network_status(network).totals.supernode_count < supernodes_.size()) {
    pause_start(start_poll_interval, "the directory to list every supernode");
  }
}

void LocalNetwork::wait_for_probe_call() {
  const auto start_probe = [this](const std::string& name) {
    const std::filesystem::path directory = layout_.directory / name;
    auto probe =
        std::make_unique<Client>(ClientOptions{.network_file = layout_.network_file,
                                               .state_directory = directory,
                                               .listen_address = "127.0.0.1:0",
                                               .supernode = {.mode = SupernodeMode::never}});
    client::generate_account_file(directory / "account.toml", name);
    client::establish_session(*probe, client::load_account_file(directory / "account.toml"),
                              [&](Duration delay) {
                                pause_start(delay, name + " to sign in");
                                return true;
                              });
    return probe;
  };
  const std::unique_ptr<Client> callee = start_probe("probe-callee");
  const std::unique_ptr<Client> caller = start_probe("probe-caller");
  while (const std::optional<Error> error =
             caller->place_call(callee->get_status().status.user).error) {
    pause_start(std::max<Duration>(error->retry_after, start_poll_interval),
                fmt::format("a probe call to ring ({})", error->message));
  }
}

void LocalNetwork::pause_start(Duration delay, std::string_view objective) {
  if (signal_.wait_for(delay)) {
    throw StartCancelled();
  }
  for (std::deque<RunningNode>* nodes : {&replicas_, &supernodes_}) {
    for (RunningNode& node : *nodes) {
      if (const std::optional<int> status = node.process.poll_exit()) {
        throw std::runtime_error(
            fmt::format("{}, which ends:\n{}", describe_exit(node, *status), find_log_line(node)));
      }
    }
  }
  if (runtime::read_boot_clock() > start_deadline_) {
    throw std::runtime_error(fmt::format("timed out after {} waiting for {}",
                                         config::format_duration(start_timeout), objective));
  }
}

void LocalNetwork::wait_for_termination() {
  std::set<std::string> exited_nodes;
  while (!signal_.wait_for(exit_poll_interval)) {
    for (std::deque<RunningNode>* nodes : {&replicas_, &supernodes_}) {
      for (RunningNode& node : *nodes) {
        const std::optional<int> status = node.process.poll_exit();
        if (status && exited_nodes.insert(node.layout.name).second) {
          runtime::write_log(fmt::format("cedarline: {}\n", describe_exit(node, *status)));
        }
      }
    }
  }
}

}  // namespace cedarline::local_network
