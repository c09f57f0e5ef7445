#include "directory/replica/resizing.hpp"

#include <map>
#include <set>
#include <utility>

#include <fmt/format.h>

#include "base/result.hpp"
#include "directory/recovery/configuration.hpp"
#include "directory/recovery/lag_detector.hpp"
#include "directory/replica/cluster_files.hpp"
#include "directory/replica/replica_queries.hpp"
#include "directory/replica/retired_key_filter.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// Returns the committed number of replicas.
std::uint32_t get_replica_count(const recovery::ClusterView& view) {
  if (recovery::list_active_voters(view).empty()) {
    throw InputError("the directory has no quorum");
  }
  const std::uint32_t replica_count = recovery::find_newest_configuration(view).replica_count();
  if (replica_count > view.get_replica_count()) {
    throw InputError(fmt::format("the directory has {} replicas, but peer_addresses lists {}",
                                 replica_count, view.get_replica_count()));
  }
  return replica_count;
}

void check_reachable(const recovery::ClusterView& view, std::uint32_t replica_count) {
  for (std::uint32_t index = 0; index < replica_count; ++index) {
    if (!view.statuses[index]) {
      throw InputError(fmt::format("replica {} does not answer: start or replace it first", index));
    }
  }
}

using AdminKeyIds = std::set<std::uint64_t>;

/// Returns the keys that most of the replicas below `replica_count` that answer list.
AdminKeyIds find_majority_admin_keys(const recovery::ClusterView& view,
                                     std::uint32_t replica_count) {
  const recovery::ReplicaSet replicas =
      view.get_reachable_replicas() & recovery::make_replica_range(replica_count);
  std::map<std::uint64_t, std::size_t> vote_counts;
  AdminKeyIds majority_ids;
  for (const std::uint32_t index : recovery::list_indexes(replicas)) {
    const auto& ids = view.statuses[index]->store().keys().admin_key_ids();
    for (const std::uint64_t id : AdminKeyIds(ids.begin(), ids.end())) {
      if (2 * ++vote_counts[id] > replicas.count()) {
        majority_ids.insert(id);
      }
    }
  }
  return majority_ids;
}

/// The added replicas copy `keys`, so those of a rolled-back machine could form a majority.
void keep_majority_admin_keys(std::vector<AdminKey>& keys, AdminKeyIds majority_ids) {
  std::erase_if(keys,
                [&](const AdminKey& key) { return !majority_ids.contains(get_admin_key_id(key)); });
  for (const AdminKey& key : keys) {
    majority_ids.erase(get_admin_key_id(key));
  }
  if (!majority_ids.empty()) {
    throw InputError(
        "the added replicas copy the [admin_keys] of this replica.toml, which lack a key that most "
        "replicas list: add it first, or run the command on another replica");
  }
}

void check_remaining_admin_keys(const recovery::ClusterView& view, std::uint32_t remaining_count) {
  if (find_majority_admin_keys(view, remaining_count) !=
      find_majority_admin_keys(view, get_replica_count(view))) {
    throw InputError(
        "the removal would change which [admin_keys] most replicas list: correct the outdated "
        "replica.toml files and send SIGHUP first");
  }
}

void check_procedure(std::uint32_t replica_count, std::uint32_t next_count, bool is_for_restore) {
  const bool needs_restore = (replica_count == 1) != (next_count == 1);
  if (needs_restore && !is_for_restore) {
    throw InputError(
        "the count does not change in place from or to one replica: repeat the command with "
        "--for-restore, which stops the service, then run `backup`, and `restore` on each replica "
        "of the new count (replica.md)");
  }
  if (is_for_restore && !needs_restore) {
    throw InputError(fmt::format("--for-restore: a change from {} to {} replicas needs no restore",
                                 replica_count, next_count));
  }
}

/// Returns once the log has committed the change, through any replica that follows it.
void set_service_suspended(const ReplicaConfig& config, bool is_suspended) {
  rpc::SuspendServiceRequest request;
  request.set_is_suspended(is_suspended);
  const auto try_commit = [&](const recovery::ClusterView& view) {
    return std::ranges::any_of(recovery::list_active_voters(view), [&](std::uint32_t index) {
      try {
        connect_to_replica(config, index)
            .call_method(&ControlClient::Stub::SuspendService, request, 2 * first_call_timeout);
        return true;
      } catch (const rpc::RpcError&) {
        return false;
      }
    });
  };
  wait_for_view(config, try_commit, "no replica has confirmed the change: repeat the command");
}

void send_request(const ReplicaConfig& config, recovery::ReplicaSet replicas,
                  const rpc::ResizeRequest& request) {
  for (const std::uint32_t index : recovery::list_indexes(replicas)) {
    try {
      connect_to_replica(config, index)
          .call_method(&ControlClient::Stub::Resize, request, first_call_timeout);
    } catch (const rpc::RpcError& error) {
      throw std::runtime_error(
          fmt::format("replica {}: {}; repair that and repeat the command", index, error.what()));
    }
  }
}

/// A replica that restarts takes the number of its peer addresses as its target again.
void repeat_request_after_restart(const ReplicaConfig& config, const recovery::ClusterView& view,
                                  const rpc::ResizeRequest& request) {
  for (const std::uint32_t index : recovery::list_indexes(view.get_reachable_replicas())) {
    const recovery::ReplicaStatus& status = *view.statuses[index];
    if (status.target_replica_count() == request.replica_count() ||
        std::cmp_not_equal(status.target_replica_count(), status.peer_addresses_size())) {
      continue;
    }
    try {
      connect_to_replica(config, index)
          .call_method(&ControlClient::Stub::Resize, request, first_call_timeout);
    } catch (const rpc::RpcError&) {
      continue;  // The next view shows whether the replica still lacks the target.
    }
  }
}

}  // namespace

std::vector<fs::path> add_replicas(const fs::path& config_file,
                                   const std::vector<config::NamedAddress>& addresses,
                                   const fs::path& output_directory, bool is_for_restore) {
  ReplicaConfig config = load_replica_config(config_file);
  if (const fs::path key = rpc::TlsFiles(config.key_directory).authority_key; !fs::exists(key)) {
    throw InputError(key.string() + " is missing: replace the certificates first (replica.md)");
  }
  const ReplicaConfig resolved_config = resolve_peer_addresses(config);
  const recovery::ClusterView view = query_view(resolved_config);
  const std::uint32_t previous_count = get_replica_count(view);
  check_procedure(previous_count, previous_count + addresses.size(), is_for_restore);
  check_reachable(view, previous_count);
  keep_majority_admin_keys(config.admin_keys, find_majority_admin_keys(view, previous_count));
  config.peer_addresses.resize(previous_count);
  const std::vector<ReplicaConfig> added = plan_added_replicas(output_directory, config, addresses);
  create_added_replica_files(config, added);

  rpc::ResizeRequest request;
  request.set_replica_count(previous_count + added.size());
  for (const ReplicaConfig& replica : added) {
    request.add_added_peer_addresses(
        config::format_named_address(replica.peer_addresses[replica.index]));
  }
  if (is_for_restore) {
    ReplicaConfig serving_config = resolved_config;
    serving_config.peer_addresses.resize(previous_count);
    set_service_suspended(serving_config, true);
  }
  // These include the added replicas that have started since an earlier run with another list.
  send_request(
      resolved_config,
      view.get_reachable_replicas() & recovery::make_replica_range(request.replica_count()),
      request);
  // Only now may they start: the count can rise without a replica that lacks their addresses.
  return install_added_replica_files(added);
}

void remove_replicas(const fs::path& config_file, std::uint32_t remaining_count,
                     bool is_for_restore) {
  const ReplicaConfig config = resolve_peer_addresses(load_replica_config(config_file));
  const recovery::ClusterView view = query_view(config);
  if (const std::uint32_t count = get_replica_count(view); count < remaining_count) {
    throw InputError(
        fmt::format("--keep {}: the directory's replica count is {}", remaining_count, count));
  }
  check_procedure(get_replica_count(view), remaining_count, is_for_restore);
  check_reachable(view, remaining_count);
  check_remaining_admin_keys(view, remaining_count);
  for (std::uint32_t index = 0; index < remaining_count; ++index) {
    if (!recovery::has_newest_keys(view, view.statuses[index]->store())) {
      throw InputError(fmt::format(
          "replica {} needs the newest key file and network.toml: copy them and send SIGHUP first",
          index));
    }
  }
  if (is_for_restore) {
    set_service_suspended(config, true);
    return;
  }
  const recovery::ReplicaSet remaining = recovery::make_replica_range(remaining_count);

  // A formation needs the leaving replicas, and so their addresses, until the change is stored.
  rpc::ResizeRequest request;
  request.set_replica_count(remaining_count);
  request.set_keeps_peer_addresses(true);
  send_request(config, view.get_reachable_replicas(), request);
  const auto is_stored = [&](const recovery::ClusterView& current) {
    repeat_request_after_restart(config, current, request);
    return std::ranges::all_of(recovery::list_indexes(remaining), [&](std::uint32_t index) {
      const auto status = current.statuses[index].value_or(recovery::ReplicaStatus());
      const recovery::Configuration& stored = status.member().generation().configuration();
      return stored.replica_count() == remaining_count && stored.participants() == remaining;
    });
  };
  wait_for_view(config, is_stored,
                "the removal waits until each remaining replica serves from a verified store: stop "
                "no replica, and repeat the command");
  request.set_keeps_peer_addresses(false);
  send_request(config, remaining, request);
  if (remaining_count == get_replica_count(view)) {
    set_service_suspended(config, false);
  }
}

}  // namespace cedarline::directory
