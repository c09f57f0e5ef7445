// The subcommands of `cedarline admin` for the directory's replicas.
#include <fmt/format.h>

#include "cli/directory/admin_subcommand.hpp"
#include "directory/recovery/cluster_view.hpp"
#include "status/status_query.hpp"

namespace cedarline::cli {
namespace {

namespace recovery = directory::recovery;

// The replicas judge their links and their quorum. Their replies show that they still run.
AdminOutput check_reboot(const AdminConnection& connection, std::uint32_t replica_index) {
  if (replica_index >= connection.network.replicas.size()) {
    throw InputError(fmt::format("replica_index: the network file lists {} replicas, from 0",
                                 connection.network.replicas.size()));
  }
  const status::NetworkStatus network = status::query_network_status(connection.network);
  recovery::ReplicaSet others;
  recovery::ReplicaSet objecting;
  for (const status::ReplicaReport& report : network.replicas) {
    if (report.status && report.status->is_serving &&
        report.status->replica_index != replica_index &&
        report.status->replica_index < others.size()) {
      others.set(report.status->replica_index);
      objecting[report.status->replica_index] =
          !recovery::ReplicaSet(report.status->spare_replicas)[replica_index];
    }
  }
  const auto quorum = recovery::Quorum::from_replica_count(
      network.totals.is_serving ? network.totals.replica_count : network.replicas.size());
  const auto refuse = [&](const std::string& cause) {
    return AdminRefusal(
        {ErrorCode::unavailable, fmt::format("do not stop replica {}: {}", replica_index, cause)});
  };
  if (!quorum.is_reached_by(others.count())) {
    throw refuse(fmt::format("{} other replicas serve, but a write needs {}", others.count(),
                             quorum.get_size()));
  }
  if (const auto index = recovery::find_first_index(objecting)) {
    throw refuse(
        fmt::format("replica {} sees no connected majority without it: a link is down, a replica "
                    "is catching up, or the replica count is changing",
                    *index));
  }
  return {{"replica", replica_index},
          {"other_serving_replicas", others.count()},
          {"needed_replicas", quorum.get_size()}};
}

AdminAction configure_reboot_check(CLI::App& command) {
  const auto replica_index = std::make_shared<std::uint32_t>();
  command
      .add_option("replica_index", *replica_index, "The replica's position in network.toml, from 0")
      ->check(CLI::Range(std::size_t{0}, recovery::ReplicaSet().size() - 1))
      ->required();
  return
      [=](const AdminConnection& connection) { return check_reboot(connection, *replica_index); };
}

}  // namespace

std::vector<AdminSubcommand> list_replica_subcommands() {
  return {{"check-reboot", "Exit with 0 only if the directory would keep serving without a replica",
           configure_reboot_check}};
}

}  // namespace cedarline::cli
