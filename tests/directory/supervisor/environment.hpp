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
  /// Of `entries`, as far as the member knew.
  std::size_t committed_count = 0;
  /// No seed can be built from these files.
  bool is_corrupt = false;
  /// `seed` lacks its last record, which only a comparison with another log shows.
  bool has_lost_record = false;
};

inline constexpr std::uint64_t network_id = 7;

struct StoreState {
  recovery::StorePosition position;
  /// Of all applied entries, in order.
  std::uint64_t hash = 0;
  /// Of the last loss marker, and the number of markers applied.
  std::uint32_t epoch_floor = 0;
  std::uint32_t loss_marker_count = 0;
};

/// Any other entry is odd.
inline std::uint64_t encode_loss_marker(std::uint32_t epoch_floor) {
  return 2 * std::uint64_t{epoch_floor};
}

struct StoreFiles {
  StoreState written;
  StoreState synced;
  bool is_corrupt = false;
  /// Opening it throws StoreMediaError.
  bool has_media_error = false;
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
  std::uint32_t used_address_count = 0;
  bool is_disk_full = false;
  /// It can call the other replicas, but they cannot call it.
  bool is_unlisted = false;
  /// The time that a download of a store takes, besides the disk's latency.
  Duration download_duration{};
  std::uint32_t download_count = 0;
  /// Called with its source at the end of each download_duration. It may throw. The download is
  /// outdated if it returns false.
  std::function<bool(std::uint32_t source_index)> check_download;
  std::uint64_t downloaded_size = 0;
  /// The time that the store takes for each entry.
  Duration apply_duration{};
  /// The stores that were moved aside.
  std::vector<StoreFiles> archived_stores;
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

  /// Applies an entry to `store`. Sets `violation` unless all stores of one history number apply
  /// prefixes of one sequence, which implies that only an operator loses an acknowledged entry.
  void apply_to_store(StoreState& store, const etcd::Entry& entry);
  /// Whether the entries that led to the store hash `hash` include those that led to `prefix_hash`.
  bool has_prefix(std::uint64_t hash, std::uint64_t prefix_hash) const;

  SeededRandom random;
  Scheduler scheduler;
  std::vector<Machine> machines;
  /// The lower index is first.
  std::set<std::pair<std::uint32_t, std::uint32_t>> disconnected_pairs;
  Duration network_latency_max = 2ms;
  /// What each replica takes for its longest round trip.
  Duration stored_rtt{};
  /// The time that the transfer of a log summary takes.
  Duration log_summary_duration{};
  /// What each entry adds to MemberStatus::log_size.
  std::uint64_t entry_size = 1;
  struct AppliedState {
    std::uint64_t previous_hash = 0;
    std::uint64_t revision = 0;

    bool operator==(const AppliedState&) const = default;
  };
  /// By each hash that any store has had after an entry.
  std::map<std::uint64_t, AppliedState> applied_hashes;
  /// The hash after the last entry that any store has applied, by history number.
  std::map<std::uint32_t, std::uint64_t> last_hashes;
  /// For each generation that `recover` formed from a minority, the replicas that have voted in it.
  std::map<std::uint64_t, std::set<std::uint32_t>> forced_voter_indexes;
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
