#pragma once

#include <vector>

#include "harness/engine/engine.hpp"
#include "harness/heap/thread_heap.hpp"
#include "harness/simulator/addressing.hpp"
#include "harness/simulator/simulation.hpp"
#include "harness/workload/workload.hpp"
#include "protocol/presence/record_pool.hpp"

namespace cedarline::harness {

/// What the actors of one engine shard produce. The simulation reads it between windows.
struct alignas(64) ShardOutput final : RecordSink {
  void add_record(const Record& record) override {
    const HeapAccountingScope suspension(nullptr);
    records.push_back(record);
  }

  std::vector<Record> records;
  record::ProcessSampled totals;
  HeapSamples supernode_heap;
  /// The hosts for which the current phase must wait.
  std::int64_t busy_host_count = 0;
};

/// What the actors of one simulation share. Each host is the actor with its index, and the
/// replicas follow them.
struct World {
  ActorIndex get_replica_actor(std::uint32_t replica_index) const {
    return workload.population.get_host_count() + replica_index;
  }
  ShardOutput& get_output(ActorIndex actor) { return outputs[engine.get_shard_index(actor)]; }

  /// Returns the IP address of `host` after `change_count` changes.
  std::uint32_t get_ip(DeviceIndex host, std::uint32_t change_count) const {
    const Population& population = workload.population;
    return get_host_ip(host + change_count % addresses_per_host * population.get_host_count(),
                       population.get_profile(host).region, workload.scenario.population.regions);
  }

  DeviceIndex find_host(const Address& address) const {
    const DeviceIndex index = find_host_by_ip(address.ip, workload.scenario.population.regions);
    const DeviceIndex host_count = workload.population.get_host_count();
    return index < addresses_per_host * host_count ? index % host_count : no_device;
  }

  void send_datagram(ActorIndex sender, const Address& source, const Endpoint& destination,
                     Duration delay, ByteView datagram) const {
    const std::uint32_t replica_index = destination.address.ip - first_replica_ip;
    const ActorIndex receiver = replica_index < workload.scenario.directory.replicas
                                    ? get_replica_actor(replica_index)
                                    : find_host(destination.address);
    // A kernel refuses port 0, and a host would decode the datagram as a HostMessage.
    if (receiver != no_device && destination.address.port != host_message_port) {
      engine.send_packet(sender, receiver, delay,
                         {{source, reverse_protocol(destination.protocol)}, destination.address},
                         datagram);
    }
  }

  const Workload& workload;
  Engine& engine;
  /// See SimulationOptions.
  double supernode_core_share = 0;
  std::uint32_t addresses_per_host = count_addresses_per_host(workload.scenario);
  std::vector<ShardOutput> outputs = std::vector<ShardOutput>(engine.get_shard_count());
  presence::RecordPool record_pool;
  /// Changed only between windows, after which every actor gets a timeout.
  Phase phase = Phase::warm_up;
};

}  // namespace cedarline::harness
