#pragma once

#include "harness/simulator/host_actor.hpp"

namespace cedarline::harness {

/// A HostActor that shares no memory with other hosts, and reports the size of its heap after each
/// input that it handles as a supernode in the measured period.
class MeteredHostActor final : public Actor {
 public:
  MeteredHostActor(World& world, DeviceIndex index)
      : world_(world),
        output_(world.get_output(index)),
        actor_(world, index, /*shares_records=*/false) {}

  void handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) override {
    const HeapAccountingScope scope(&heap_size_);
    actor_.handle_packet(now, header, datagram);
    report_heap_size();
  }

  void handle_timeout(TimePoint now) override {
    const HeapAccountingScope scope(&heap_size_);
    actor_.handle_timeout(now);
    report_heap_size();
  }

  TimePoint poll_timeout() const override { return actor_.poll_timeout(); }
  std::uint8_t get_kind() const override { return actor_.get_kind(); }
  void prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const override {
    actor_.prefetch_state(depth, datagram, batch);
  }

 private:
  void report_heap_size() {
    if (world_.phase == Phase::measurement && actor_.get_role() == Role::supernode) {
      output_.supernode_heap.add_samples({1, static_cast<double>(heap_size_), heap_size_});
    }
  }

  const World& world_;
  ShardOutput& output_;
  std::int64_t heap_size_ = 0;
  HostActor actor_;
};

}  // namespace cedarline::harness
