// What outlives a simulated replica process: the disks, the network and the applied history.
#pragma once

#include "base/random.hpp"
#include "directory/supervisor/fake_database.hpp"
#include "directory/supervisor/scheduler.hpp"

namespace cedarline::directory {
class SupervisorState;
}

namespace cedarline::directory::simulation {

class FakeMember;

struct MemberFiles {
  std::uint64_t get_last_term() const { return entries.empty() ? 0 : entries.back().term; }

  std::uint64_t cluster_id = 0;
  std::uint64_t member_id = 0;
  std::uint64_t term = 0;
  /// The state before `entries`.
  FakeDatabase seed;
  std::vector<RaftEntry> entries;
  /// No seed can be built from these files.
  bool is_corrupt = false;
  /// `seed` lacks its last record, which only a comparison with another log shows.
  bool has_lost_record = false;
};

struct StoreState {
  recovery::StorePosition position;
  /// Of all applied entries, in order.
  std::uint64_t hash = 0;
};

struct StoreFiles {
  StoreState written;
  StoreState synced;
  bool is_corrupt = false;
};

struct Disk {
  std::optional<recovery::Generation> generation;
  std::optional<MemberFiles> member;
  std::optional<StoreFiles> store;
};

struct Machine {
  Disk disk;
  /// The number of peer addresses in replica.toml.
  std::uint32_t address_count = 0;
  bool is_disk_full = false;
  Duration disk_latency_max = 50ms;
  /// Null while the replica's process is not running.
  SupervisorState* supervisor = nullptr;
  std::shared_ptr<FakeMember> member;
  /// By generation id.
  std::map<std::uint64_t, FakeDatabase> exported_seeds;
  /// When the last entry that this replica acknowledged was proposed.
  TimePoint acknowledged_proposal_time;
};

/// A replica's index is its machine's index and its tasks' group.
struct Environment {
  Environment(std::uint32_t replica_count, std::uint64_t seed)
      : random(seed), machines(replica_count) {}

  bool is_reachable(std::uint32_t from_index, std::uint32_t to_index) const;
  void wait_for_network();
  void wait_for_disk(std::uint32_t index);

  /// Takes the server's state, and a function that tells whether the caller has timed out.
  using Handler = std::function<void(SupervisorState&, const Scheduler::Predicate&)>;
  /// Runs `handler` as a task of the server, where it may outlive the call. Throws rpc::RpcError.
  void call_replica(std::uint32_t client_index, std::uint32_t server_index, Handler handler,
                    Duration timeout);

  /// Applies an entry to `store`. Sets `violation` unless all stores apply prefixes of one history,
  /// which implies that no acknowledged entry is lost.
  void apply_to_store(StoreState& store, const etcd::Entry& entry);

  SeededRandom random;
  Scheduler scheduler;
  std::vector<Machine> machines;
  /// The lower index is first.
  std::set<std::pair<std::uint32_t, std::uint32_t>> disconnected_pairs;
  Duration network_latency_max = 2ms;
  /// The hash of a store at each revision that any store has applied.
  std::map<std::uint64_t, std::uint64_t> applied_hashes{{0, 0}};
  std::optional<std::string> violation;
};

/// Returns the result of `handler`, which is called as by Environment::call_replica.
template <typename Handler>
auto query_replica(Environment& environment, std::uint32_t client_index, std::uint32_t server_index,
                   const Handler& handler, Duration timeout = 3s) {
  const auto response =
      std::make_shared<std::invoke_result_t<Handler, SupervisorState&, Scheduler::Predicate>>();
  environment.call_replica(
      client_index, server_index,
      [=](auto& state, const auto& is_cancelled) { *response = handler(state, is_cancelled); },
      timeout);
  return std::move(*response);
}

}  // namespace cedarline::directory::simulation
