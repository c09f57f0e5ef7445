#include "harness/swarm/layout.hpp"

#include <fmt/format.h>

#include "base/result.hpp"
#include "directory/replica/cluster_files.hpp"

namespace cedarline::harness {
namespace {

// On one machine, a host's address is 127.N.x.y: x.y are the low 16 bits of its index, and N
// combines the other bits with its region, so that no /16 spans two regions.
constexpr std::uint32_t first_host_network = 0x7f10;
constexpr std::uint32_t host_network_count = 0x7fff - first_host_network;
constexpr std::uint32_t proxy_subnet = loopback_service_network + 0x80;
constexpr std::uint32_t shard_subnet = loopback_service_network + 0x100;

// On many machines, the ports from base_port are those of the replicas, one for the clock server,
// one for each shard, and then two for each host.
constexpr std::uint32_t replica_port_stride = loopback_port_count;
static_assert(directory::replica_port_count + directory::peer_port_count <= replica_port_stride);
constexpr std::uint32_t shard_port_offset = 8 * replica_port_stride;
constexpr std::uint32_t host_port_offset = shard_port_offset + shards_max;
constexpr std::uint32_t host_port_stride = 2;
/// Linux allocates the ports of NAT mappings from here.
constexpr std::uint32_t first_ephemeral_port = 32'768;

Address add_to_port(const Address& address, std::uint32_t offset) {
  return {address.ip, static_cast<std::uint16_t>(address.port + offset)};
}

}  // namespace

std::uint32_t Deployment::get_machine_count() const {
  return is_loopback() ? 1 : static_cast<std::uint32_t>(machine_ips.size());
}

std::uint32_t Deployment::get_replica_machine(std::uint32_t replica) const {
  return replica % get_machine_count();
}

Address Deployment::get_replica_address(std::uint32_t replica) const {
  if (is_loopback()) {
    return {loopback_service_network + 1 + replica, base_port};
  }
  return add_to_port({machine_ips[get_replica_machine(replica)], base_port},
                     replica * replica_port_stride);
}

Address Deployment::get_peer_address(std::uint32_t replica) const {
  return add_to_port(get_replica_address(replica), 1);
}

Address Deployment::get_proxy_address(std::uint32_t replica, std::uint32_t other) const {
  return {static_cast<std::uint32_t>(proxy_subnet + replica * directory::replica_count_max + other),
          get_unused_address(0).port};
}

Address Deployment::get_health_address(std::uint32_t replica) const {
  return add_to_port(get_replica_address(replica), directory::replica_port_count - 1);
}

Address Deployment::get_unused_address(std::uint32_t replica) const {
  return add_to_port(get_replica_address(replica), directory::replica_port_count);
}

Address Deployment::get_clock_address() const {
  return add_to_port(get_replica_address(0), shard_port_offset - 1);
}

std::uint32_t count_hosts_per_machine(const Deployment& deployment, const Population& population) {
  const std::uint32_t machine_count =
      deployment.get_machine_count() - deployment.first_client_machine;
  return (population.get_host_count() + machine_count - 1) / machine_count;
}

std::uint32_t choose_shard_count(std::uint32_t host_count) {
  const auto count_shards = [&](std::uint32_t size) { return (host_count + size - 1) / size; };
  const std::uint32_t preferred_count =
      std::min(count_shards(default_hosts_per_shard), preferred_shards_max);
  return std::min(std::max(preferred_count, count_shards(hosts_per_shard_max)), shards_max);
}

std::string WorkerAssignment::get_name() const {
  return standalone_host ? fmt::format("peer-{}", *standalone_host)
                         : fmt::format("shard-{}", index);
}

Layout::Layout(const Deployment& deployment, const ProcessPlan& processes, const Scenario& scenario,
               const Population& population)
    : deployment_(deployment),
      processes_(processes),
      population_(population),
      region_count_(scenario.population.regions),
      client_machine_count_(deployment.get_machine_count() - deployment.first_client_machine),
      addresses_per_host_(count_addresses_per_host(scenario)),
      hosts_per_machine_(count_hosts_per_machine(deployment, population)) {
  const std::uint32_t host_count = hosts_per_machine_;
  const std::uint32_t first_host_port =
      std::min(deployment.base_port + host_port_offset, first_ephemeral_port);
  const std::uint32_t address_count =
      deployment.is_loopback() ? (host_network_count / region_count_) << 16
                               : (first_ephemeral_port - first_host_port) / host_port_stride;
  if (host_count > address_count / addresses_per_host_) {
    throw InputError(
        fmt::format("the scenario needs {} client hosts on one machine, which has addresses for {}",
                    host_count, address_count / addresses_per_host_));
  }
  if (host_count > processes.shard_count * hosts_per_shard_max) {
    throw InputError(
        fmt::format("the scenario needs {} client hosts on one machine, but {} shards hold {} each",
                    host_count, processes.shard_count, hosts_per_shard_max));
  }
}

bool Layout::is_standalone(DeviceIndex host) const {
  return !processes_.packs_eligible_peers && population_.get_profile(host).is_eligible;
}

// Hosts are dealt to the machines in turn, and on each machine to its shards in turn.
std::vector<DeviceIndex> Layout::list_hosts(std::uint32_t machine, std::uint32_t first_local_index,
                                            std::uint32_t local_step,
                                            bool is_listing_standalone) const {
  std::vector<DeviceIndex> hosts;
  if (machine < deployment_.first_client_machine) {
    return hosts;
  }
  for (DeviceIndex host =
           first_local_index * client_machine_count_ + machine - deployment_.first_client_machine;
       host < population_.get_host_count(); host += local_step * client_machine_count_) {
    if (is_standalone(host) == is_listing_standalone) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

std::vector<DeviceIndex> Layout::list_shard_hosts(std::uint32_t machine,
                                                  std::uint32_t shard) const {
  return list_hosts(machine, shard, processes_.shard_count, false);
}

std::vector<DeviceIndex> Layout::list_standalone_hosts(std::uint32_t machine) const {
  return list_hosts(machine, 0, 1, true);
}

std::vector<WorkerAssignment> Layout::list_workers(std::uint32_t machine) const {
  std::vector<WorkerAssignment> workers;
  std::uint32_t index = 0;
  for (; index < processes_.shard_count; ++index) {
    if (!list_shard_hosts(machine, index).empty()) {
      workers.push_back({index});
    }
  }
  for (const DeviceIndex host : list_standalone_hosts(machine)) {
    workers.push_back({index++, host});
  }
  return workers;
}

Address Layout::get_host_address(DeviceIndex host, std::uint32_t change_count) const {
  const std::uint32_t index =
      get_local_index(host) + change_count % addresses_per_host_ * hosts_per_machine_;
  if (deployment_.is_loopback()) {
    const std::uint32_t network =
        first_host_network + (index >> 16) * region_count_ + population_.get_profile(host).region;
    return {(network << 16) | (index & 0xffff), deployment_.base_port};
  }
  const std::uint32_t machine = deployment_.first_client_machine + host % client_machine_count_;
  return add_to_port({deployment_.machine_ips[machine], deployment_.base_port},
                     host_port_offset + index * host_port_stride);
}

DeviceIndex Layout::find_host(const Address& address) const {
  std::uint32_t index = 0;
  std::uint32_t machine = 0;
  if (deployment_.is_loopback()) {
    const std::uint32_t block = ((address.ip >> 16) - first_host_network) / region_count_;
    index = (block << 16) | (address.ip & 0xffff);
  } else {
    const auto client_ips =
        std::span(deployment_.machine_ips).subspan(deployment_.first_client_machine);
    index = (address.port - deployment_.base_port - host_port_offset) / host_port_stride;
    machine =
        static_cast<std::uint32_t>(std::ranges::find(client_ips, address.ip) - client_ips.begin());
  }
  const DeviceIndex host = index % hosts_per_machine_ * client_machine_count_ + machine;
  return host < population_.get_host_count() &&
                 get_host_address(host, index / hosts_per_machine_) == address
             ? host
             : no_device;
}

Address Layout::get_message_address(DeviceIndex host) const {
  const Address host_address = get_host_address(host);
  if (is_standalone(host)) {
    return add_to_port(host_address, 1);
  }
  const std::uint32_t shard = host / client_machine_count_ % processes_.shard_count;
  if (deployment_.is_loopback()) {
    return {shard_subnet + shard, deployment_.base_port};
  }
  return add_to_port({host_address.ip, deployment_.base_port}, shard_port_offset + shard);
}

}  // namespace cedarline::harness
