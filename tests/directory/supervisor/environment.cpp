#include "directory/supervisor/environment.hpp"

#include <fmt/format.h>

#include "directory/recovery/history.hpp"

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
  const auto is_connected = [&] {
    return is_reachable(client_index, server_index) && !machines[server_index].is_unlisted;
  };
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
  const std::uint64_t value = std::stoull(entry.data);
  const std::uint64_t hash = hash_integers(store.hash, entry.revision, value);
  applied_hashes[hash] = {store.hash, entry.revision};
  std::uint64_t& last_hash =
      last_hashes.try_emplace(store.position.history_number(), hash).first->second;
  if (has_prefix(hash, last_hash)) {
    last_hash = hash;
  } else if (!violation && !has_prefix(last_hash, hash)) {
    violation = fmt::format("revision {} contradicts the history applied up to revision {}",
                            entry.revision, applied_hashes[last_hash].revision);
  }
  if (value % 2 == 0) {
    store.epoch_floor = value / 2;
    ++store.loss_marker_count;
  }
  store.hash = hash;
  store.position.set_revision(entry.revision);
}

bool Environment::has_prefix(std::uint64_t hash, std::uint64_t prefix_hash) const {
  const auto prefix = applied_hashes.find(prefix_hash);
  const std::uint64_t revision = prefix != applied_hashes.end() ? prefix->second.revision : 0;
  for (auto state = applied_hashes.find(hash);
       state != applied_hashes.end() && state->second.revision > revision;
       state = applied_hashes.find(hash)) {
    hash = state->second.previous_hash;
  }
  return hash == prefix_hash;
}

}  // namespace cedarline::directory::simulation
