#include "directory/replica/replica_queries.hpp"

#include <future>

#include "directory/replica/origin.hpp"
#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

/// Includes the handshakes with a replica on another continent.
constexpr Duration status_timeout = 2s;
constexpr Duration wait_timeout = 2min;
constexpr Duration wait_poll_interval = 200ms;

}  // namespace

ControlClient connect_to_replica(const ReplicaConfig& config, std::uint32_t index) {
  const auto address = config::resolve_named_address(config.peer_addresses[index]);
  if (!address) {
    throw InputError("peer_addresses: " + address.error().message);
  }
  return {*address, rpc::TlsFiles(config.key_directory), index};
}

std::optional<recovery::ReplicaStatus> query_status(const ReplicaConfig& config,
                                                    std::uint32_t index) {
  try {
    return connect_to_replica(config, index)
        .call_method(&ControlClient::Stub::GetStatus, rpc::StatusRequest(), status_timeout);
  } catch (const rpc::RpcError&) {
    return std::nullopt;
  } catch (const InputError&) {
    return std::nullopt;  // The name of a lost replica may have been removed from DNS.
  }
}

recovery::ClusterView query_view(const ReplicaConfig& config) {
  std::vector<std::future<std::optional<recovery::ReplicaStatus>>> queries(
      config.peer_addresses.size());
  for (std::uint32_t index = 0; index < queries.size(); ++index) {
    queries[index] = std::async(std::launch::async, query_status, std::cref(config), index);
  }
  recovery::ClusterView view{.own_index = config.index,
                             .network_id = load_network_id(config.key_directory)};
  for (auto& query : queries) {
    view.statuses.push_back(query.get());
  }
  return view;
}

void wait_for_view(const ReplicaConfig& config,
                   const std::function<bool(const recovery::ClusterView&)>& predicate,
                   const char* timeout_message) {
  const TimePoint deadline = runtime::read_boot_clock() + wait_timeout;
  while (!predicate(query_view(config))) {
    if (runtime::read_boot_clock() > deadline) {
      throw std::runtime_error(timeout_message);
    }
    std::this_thread::sleep_for(wait_poll_interval);
  }
}

}  // namespace cedarline::directory
