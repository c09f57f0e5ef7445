#pragma once

#include "directory/disk/data_directory.hpp"
#include "directory/etcd/member_process.hpp"
#include "directory/store/rocks_store.hpp"
#include "directory/supervisor/peer_monitor.hpp"
#include "directory/transfer/export_table.hpp"

namespace cedarline::directory {

/// How often a thread that waits for another one checks the shared state.
inline constexpr Duration state_poll_interval = 10ms;

struct SupervisorOptions {
  std::uint32_t replica_index = 0;
  std::filesystem::path data_directory;
  std::filesystem::path key_directory;
  std::filesystem::path runtime_directory;
  Address peer_listen_address;
  std::vector<Address> peer_addresses;
  std::uint64_t log_retention_size = 0;
};

/// The local etcd member, while it is a voter.
struct VotingMember {
  std::shared_ptr<etcd::Client> client;
  recovery::Generation generation;
  /// Set by a reader that found a corrupt entry. The member is then replaced.
  std::atomic<bool> is_damaged = false;
};

/// What the threads of one replica share.
class ReplicaState {
 public:
  explicit ReplicaState(const SupervisorOptions& initial_options);

  recovery::ClusterView get_view() const;

  /// `replica_index` is not the own index.
  PeerMonitor& get_peer(std::uint32_t replica_index) const { return *peers_.at(replica_index); }
  void set_polling_urgent(bool is_urgent) const;

  const SupervisorOptions options;
  const DataDirectory data_directory;
  const etcd::Host host;
  ExportTable exports;

  // Written by MemberSupervisor.
  Guarded<recovery::MemberStatus> member_status;
  Guarded<std::shared_ptr<VotingMember>> voting_member;
  Guarded<rpc::Manifest> seed_manifest;

  // Written by the owner of the store.
  Guarded<recovery::StoreStatus> store_status;
  Guarded<std::weak_ptr<RocksStore>> store;

  /// Set by the operator's command, and cleared when there is a leader.
  Guarded<std::optional<recovery::Override>> operator_override;

 private:
  std::map<std::uint32_t, std::unique_ptr<PeerMonitor>> peers_;
};

}  // namespace cedarline::directory
