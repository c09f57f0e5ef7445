#include "directory/supervisor/environment.hpp"

#include <fmt/format.h>

namespace cedarline::directory::simulation {

bool Environment::is_reachable(std::uint32_t from_index, std::uint32_t to_index) const {
  return machines[to_index].supervisor != nullptr && !scheduler.is_paused(to_index) &&
         !disconnected_pairs.contains(std::minmax(from_index, to_index));
}

void Environment::wait_for_network() {
  scheduler.sleep_for(random.draw_duration({}, network_latency_max));
}

void Environment::wait_for_disk(std::uint32_t index) {
  const Duration latency_max = machines[index].disk_latency_max;
  scheduler.sleep_for(random.draw_duration(latency_max / 2, latency_max));
}

void Environment::call_replica(std::uint32_t client_index, std::uint32_t server_index,
                               Handler handler, Duration timeout) {
  const TimePoint deadline = scheduler.get_time() + timeout;
  const auto status = std::make_shared<std::optional<grpc::Status>>();
  const auto is_connected = [&] { return is_reachable(client_index, server_index); };
  if (scheduler.wait_until(is_connected, timeout)) {
    scheduler.start_task(server_index, [=, this, handler = std::move(handler)] {
      wait_for_network();
      try {
        handler(*machines[server_index].supervisor,
                [&] { return scheduler.get_time() > deadline; });
        *status = grpc::Status::OK;
      } catch (const rpc::RpcError& error) {
        status->emplace(error.get_code(), error.what());
      }
    });
    wait_for_network();
  }
  if (!scheduler.wait_until([&] { return status->has_value() && is_connected(); },
                            deadline - scheduler.get_time())) {
    throw rpc::RpcError({grpc::DEADLINE_EXCEEDED, "the call to a replica timed out"});
  }
  if (!(*status)->ok()) {
    throw rpc::RpcError(**status);
  }
}

void Environment::apply_to_store(StoreState& store, const etcd::Entry& entry) {
  const auto [last_revision, last_hash] = *applied_hashes.rbegin();
  const std::uint64_t hash = hash_integers(store.hash, std::stoull(entry.data));
  if (entry.revision > last_revision && store.hash == last_hash) {
    applied_hashes[entry.revision] = hash;
  }
  if (const auto known = applied_hashes.find(entry.revision);
      !violation && (known == applied_hashes.end() || known->second != hash)) {
    violation = fmt::format("revision {} contradicts the history applied up to revision {}",
                            entry.revision, last_revision);
  }
  store.hash = hash;
  store.position.set_revision(entry.revision);
}

}  // namespace cedarline::directory::simulation
