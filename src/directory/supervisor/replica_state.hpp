#pragma once

#include "directory/disk/data_directory.hpp"
#include "directory/etcd/member_process.hpp"
#include "directory/store/rocks_store.hpp"
#include "directory/supervisor/batch_combiner.hpp"
#include "directory/supervisor/disk_probe.hpp"
#include "directory/supervisor/peer_monitor.hpp"
#include "directory/supervisor/snapshot_gate.hpp"
#include "directory/supervisor/supervisor_state.hpp"
#include "directory/transfer/export_table.hpp"

namespace cedarline::directory {

inline constexpr std::uint32_t peer_address_count_max = 6;

struct SupervisorOptions {
  std::uint32_t replica_index = 0;
  std::uint64_t network_id = 0;
  std::filesystem::path data_directory;
  std::filesystem::path key_directory;
  std::filesystem::path runtime_directory;
  Address peer_listen_address;
  /// At the start.
  std::vector<Address> peer_addresses;
  std::uint64_t log_retention_size = 0;
  std::uint32_t thread_count = 1;
  Duration scrub_interval{};
  std::int64_t scrub_bytes_per_second = 0;
};

/// What the threads of one replica share.
class ReplicaState final : public SupervisorState {
 public:
  explicit ReplicaState(const SupervisorOptions& initial_options);

  TimePoint read_clock() const override;
  bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) override;
  void set_polling_urgent(bool is_urgent) override;
  void store_used_address_count(std::uint32_t count) override;

  /// Another number of addresses also becomes the target_replica_count.
  void set_peer_addresses(const std::vector<Address>& addresses);

  /// Called periodically, by one thread. A member that starts while a distant replica is down still
  /// needs an election timeout that suits it.
  void store_round_trips();

  /// `replica_index` is not the own index.
  PeerMonitor& get_peer(std::uint32_t replica_index) const { return *peers_.at(replica_index); }

  /// Does not block. The entry is dropped unless the local member is a voter.
  void append_entry(ByteView entry) const;

  const SupervisorOptions options;
  const DataDirectory data_directory;
  const etcd::Host host;
  const DiskProbe disk_probe;
  SnapshotGate snapshot_gate;
  ExportTable exports;

  /// While it is set, the local member may connect only to this replica.
  Guarded<std::optional<std::uint32_t>> only_dialled_index;

  /// Written by the owner of the store.
  Guarded<std::weak_ptr<RocksStore>> store;

  BatchCombiner batch_combiner{peer_address_count_max,
                               [this](ByteView entry) { append_entry(entry); }};

 private:
  Duration get_disk_wait_duration() const override;
  Duration get_sync_duration() const override { return disk_probe.get_sync_duration(); }
  recovery::ClusterView get_peer_view() const override;

  std::map<std::uint32_t, std::unique_ptr<PeerMonitor>> peers_;
  std::atomic<std::uint32_t> address_count_ = 0;
  std::mutex used_address_mutex_;
  /// By replica index; 0 if unknown. Their file is only a hint.
  std::array<std::atomic<Duration>, peer_address_count_max> stored_rtts_{};
};

/// Returns the stored ReplicaStatus::used_address_count.
std::uint32_t read_used_address_count(const std::filesystem::path& runtime_directory);

}  // namespace cedarline::directory
