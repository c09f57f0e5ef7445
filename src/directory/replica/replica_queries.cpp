#include "directory/replica/replica_queries.hpp"

#include <future>

#include <fmt/format.h>

#include "directory/replica/origin.hpp"
#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

/// How long a replica that refuses connections may take to start listening.
constexpr Duration listen_timeout = 2s;
constexpr Duration wait_timeout = 2min;
constexpr Duration wait_poll_interval = 200ms;
/// Counts from the first known address. It allows for one lost query, which the resolver repeats
/// after 5 s: `recover` must not take a running replica for a stopped one.
constexpr Duration lookup_timeout = 6s;
constexpr Duration lookup_poll_interval = 10ms;

using Lookup = std::shared_future<Result<Address>>;

/// getaddrinfo cannot be cancelled, and the future of std::async would wait for it.
Lookup start_lookup(const config::NamedAddress& address) {
  std::packaged_task task([address] { return config::resolve_named_address(address); });
  Lookup lookup = task.get_future();
  std::thread(std::move(task)).detach();
  return lookup;
}

bool has_ended(const Lookup& lookup) { return lookup.wait_for(0s) == std::future_status::ready; }

bool has_succeeded(const Lookup& lookup) { return has_ended(lookup) && lookup.get().has_value(); }

}  // namespace

ReplicaConfig resolve_peer_addresses(ReplicaConfig config) {
  std::vector<Lookup> lookups(config.peer_addresses.size());
  std::ranges::transform(config.peer_addresses, lookups.begin(), start_lookup);
  for (TimePoint deadline = no_deadline;
       !std::ranges::all_of(lookups, has_ended) && runtime::read_boot_clock() < deadline;
       std::this_thread::sleep_for(lookup_poll_interval)) {
    if (std::ranges::any_of(lookups, has_succeeded)) {
      deadline = std::min(deadline, runtime::read_boot_clock() + lookup_timeout);
    }
  }
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    config::NamedAddress& address = config.peer_addresses[index];
    const Result<Address> result =
        has_ended(lookups[index])
            ? lookups[index].get()
            : make_error(ErrorCode::unavailable,
                         fmt::format("DNS has not answered for {:?}", address.host));
    if (!result) {
      fmt::print(stderr, "Replica {} cannot be asked, although it may be running: {}\n", index,
                 result.error().message);
    }
    address = result.value_or(Address());
  }
  return config;
}

ControlClient connect_to_replica(const ReplicaConfig& config, std::uint32_t index) {
  const auto address = config::resolve_named_address(config.peer_addresses[index]);
  if (!address) {
    throw InputError("peer_addresses: " + address.error().message);
  }
  if (address->port == 0) {
    throw InputError(fmt::format("peer_addresses: replica {} has no address", index));
  }
  return {*address, rpc::TlsFiles(config.key_directory), index};
}

std::optional<recovery::ReplicaStatus> query_status(const ReplicaConfig& config,
                                                    std::uint32_t index) {
  try {
    ControlClient client = connect_to_replica(config, index);
    try {
      return client.call_method(&ControlClient::Stub::GetStatus, rpc::StatusRequest(),
                                listen_timeout);
    } catch (const rpc::RpcError&) {
      // This fails at once unless the connection is established, or its handshakes still run.
      return client.call_method(&ControlClient::Stub::GetStatus, rpc::StatusRequest(),
                                first_call_timeout - listen_timeout,
                                /*waits_for_connection=*/false);
    }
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
