#pragma once

#include <deque>
#include <functional>
#include <map>

#include "harness/simulator/simulated_replica.hpp"
#include "harness/simulator/world.hpp"

namespace cedarline::harness {

/// All replicas, their log and the scenario's events on them. They are one actor because the delays
/// between them are shorter than the engine's window.
class DirectoryActor final : public Actor {
 public:
  DirectoryActor(TimePoint now, World& world, const directory::DirectoryKeys& keys,
                 const SimulatedStore& imported_store, double log_fault_probability);

  void handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

 private:
  void begin_fault(TimePoint now, std::uint32_t event_index);
  void record_fault(TimePoint now, std::size_t replica_index, DirectoryFault fault, bool is_active);

  World& world_;
  Policy policy_;
  SeededRandom random_;
  LogModel log_;
  std::deque<SimulatedReplica> replicas_;
  std::multimap<TimePoint, std::function<void(TimePoint now)>> actions_;
};

}  // namespace cedarline::harness
