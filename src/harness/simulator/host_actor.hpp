#pragma once

#include "harness/simulator/simulated_processor.hpp"
#include "harness/simulator/world.hpp"
#include "harness/workload/host.hpp"
#include "harness/workload/memory_state_store.hpp"

namespace cedarline::harness {

/// Runs one Host on the engine, with its state directory in memory.
class HostActor final : public Actor, private HostPlatform {
 public:
  HostActor(World& world, DeviceIndex index, bool shares_records = true);

  void handle_packet(TimePoint now, const PacketHeader& header, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override {
    return processor_ ? processor_->poll_timeout(host_) : host_.poll_timeout();
  }
  void prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const override;
  std::uint8_t get_kind() const override { return to_underlying(get_role()); }
  Role get_role() const { return host_.get_role(); }

 private:
  void deliver_packet(TimePoint now, const Endpoint& source, ByteView datagram);
  void update_busy_count();

  void send_packet(MappingId mapping, const Endpoint& destination, Duration delay,
                   ByteView datagram) override;
  void close_mapping(MappingId /*mapping*/) override {}
  std::uint32_t get_public_ip() const override { return ip_; }
  void change_address(std::uint32_t change_count) override {
    ip_ = world_.get_ip(index_, change_count);
  }
  RecordSink& get_record_sink() override { return output_; }
  record::ProcessSampled& get_process_totals() override { return output_.totals; }
  const crypto::Suite& get_suite() override;
  Random& get_random() override { return random_; }
  presence::RecordPool* get_record_pool() override {
    return shares_records_ ? &world_.record_pool : nullptr;
  }
  overlay::StateStore& get_state_store() override { return state_store_; }
  void erase_state() override { state_store_ = MemoryStateStore(index_ + 1); }
  overlay::StateStore& get_backup_store() override { return backup_store_.get_mutable(); }
  void send_message(DeviceIndex receiver, const HostMessage& message) override;
  DeviceIndex find_host(const Address& address) const override { return world_.find_host(address); }

  World& world_;
  ShardOutput& output_;
  SeededRandom random_;
  DeviceIndex index_;
  std::uint32_t ip_;
  std::uint32_t newest_mapping_ = 0;
  Phase phase_ = Phase::warm_up;
  bool is_busy_ = false;
  bool shares_records_;
  MemoryStateStore state_store_{index_ + 1};
  Lazy<MemoryStateStore> backup_store_;
  /// Null while the CPU time of this host is free.
  std::unique_ptr<SimulatedProcessor> processor_;
  Host host_;
};

}  // namespace cedarline::harness
