// Where each host of a run lives: its machine, process and addresses.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "harness/workload/population.hpp"

namespace cedarline::harness {

/// A process may open 20,000 files. A host needs one to three, and about ten while the network has
/// collapsed, because it then dials supernodes over TCP.
inline constexpr std::uint32_t default_hosts_per_shard = 1000;
inline constexpr std::uint32_t hosts_per_shard_max = 4000;
/// Waking a shard on every tick takes 1% of a core, so beyond this count shards grow instead.
inline constexpr std::uint32_t preferred_shards_max = 96;
inline constexpr std::uint32_t shards_max = 512;
/// The ports from `base_port` that a single-machine run uses, on each of its addresses.
inline constexpr std::uint16_t loopback_port_count = 8;
/// 127.15.0.0/16 holds the replicas and shards of single-machine runs.
inline constexpr std::uint32_t loopback_service_network = 0x7f0f'0000;

struct Deployment {
  /// One IP address for each machine. If it is empty, the run is on this machine alone and every
  /// host has its own loopback address.
  std::vector<std::uint32_t> machine_ips;
  std::uint16_t base_port = 0;
  /// The machines before this one run only replicas.
  std::uint32_t first_client_machine = 0;
  /// Random; it keeps the HostMessage traffic of different runs apart.
  std::uint64_t run_id = 0;
  /// The operator runs the replicas, so the run neither starts nor configures them.
  bool has_external_directory = false;

  bool is_loopback() const { return machine_ips.empty(); }
  std::uint32_t get_machine_count() const;
  std::uint32_t get_replica_machine(std::uint32_t replica) const;
  Address get_replica_address(std::uint32_t replica) const;
  Address get_peer_address(std::uint32_t replica) const;
  /// Where `replica` dials `other` under a `directory.rtt`: a loopback address of its own machine.
  Address get_proxy_address(std::uint32_t replica, std::uint32_t other) const;
  Address get_health_address(std::uint32_t replica) const;
  /// An address of the run on the replica's machine on which nothing listens.
  Address get_unused_address(std::uint32_t replica) const;
  /// Of the ClockServer, on machine 0.
  Address get_clock_address() const;
};

struct ProcessPlan {
  /// The processes on each machine that hosts share.
  std::uint32_t shard_count = 1;
  /// Off: each eligible peer is its own process, with its state on disk, and is restarted with
  /// SIGKILL. On, it saves a process for each: use it when those do not fit in memory
  /// (journal/decisions/real-process-harness.md).
  bool packs_eligible_peers = false;
  /// Off: each peer verifies every signature itself, as in production. On, the machine verifies
  /// each once, and the report says so: use it when the CPU cannot keep up
  /// (journal/results/swarm-cost.md).
  bool shares_verifications = false;
  /// With 0, replicas and workers share all cores. Reserve some when the machine is nearly
  /// saturated: the kernel then spreads the shards evenly, and no replica waits for them
  /// (journal/results/swarm-cost.md).
  std::uint32_t directory_core_count = 0;
};

struct WorkerAssignment {
  /// In the WorkerTable. For a shard it is also the shard's number.
  std::uint32_t index = 0;
  std::optional<DeviceIndex> standalone_host;

  std::string get_name() const;
};

class Layout {
 public:
  /// The arguments outlive the layout. Throws InputError if the hosts do not fit.
  Layout(const Deployment& deployment, const ProcessPlan& processes, const Scenario& scenario,
         const Population& population);

  /// Returns the shards of `machine` that have hosts, and then its standalone hosts.
  std::vector<WorkerAssignment> list_workers(std::uint32_t machine) const;
  std::vector<DeviceIndex> list_shard_hosts(std::uint32_t machine, std::uint32_t shard) const;
  /// Returns the hosts of `machine` that have a process of their own.
  std::vector<DeviceIndex> list_standalone_hosts(std::uint32_t machine) const;
  bool is_standalone(DeviceIndex host) const;
  /// The host's index among those of its machine, below get_local_index_limit().
  std::uint32_t get_local_index(DeviceIndex host) const { return host / client_machine_count_; }
  std::uint32_t get_local_index_limit() const {
    return get_local_index(population_.get_host_count()) + 1;
  }

  /// A public host listens here. A host behind a NAT uses other ports of the same IP address.
  /// Hosts that share their machine's IP address change only their port.
  Address get_host_address(DeviceIndex host, std::uint32_t change_count = 0) const;
  /// The inverse of get_host_address; no_device for any other address.
  DeviceIndex find_host(const Address& address) const;
  /// Where the host's process receives HostMessage datagrams.
  Address get_message_address(DeviceIndex host) const;

 private:
  std::vector<DeviceIndex> list_hosts(std::uint32_t machine, std::uint32_t first_local_index,
                                      std::uint32_t local_step, bool is_listing_standalone) const;

  const Deployment& deployment_;
  ProcessPlan processes_;
  const Population& population_;
  std::uint32_t region_count_;
  std::uint32_t client_machine_count_;
  std::uint32_t addresses_per_host_;
  std::uint32_t hosts_per_machine_;
};

/// Returns the most hosts that one machine runs.
std::uint32_t count_hosts_per_machine(const Deployment& deployment, const Population& population);

std::uint32_t choose_shard_count(std::uint32_t host_count);

}  // namespace cedarline::harness
