#pragma once

#include <map>

#include "harness/swarm/worker_context.hpp"
#include "harness/workload/host.hpp"

namespace cedarline::harness {

/// Runs a Host on real sockets, one for each of its NAT mappings. A standalone host has its state
/// on disk, and its stops and freezes are signals to its process.
class SocketHost final : private HostPlatform {
 public:
  SocketHost(const WorkerContext& context, DeviceIndex index);

  const Host& get_host() const { return host_; }
  void handle_message(TimePoint now, const HostMessage& message);
  void begin_phase(TimePoint now, Phase phase);

 private:
  struct Mapping {
    DelayQueue::Socket socket;
    /// Of a dialled TCP connection. These share one transport, which halves their descriptors.
    std::optional<Address> dialled_address;
  };

  void open_listening_socket();
  DelayQueue::Socket open_socket(MappingId mapping);
  Mapping open_mapping(MappingId mapping, const Endpoint& destination);
  void handle_datagram(MappingId mapping, const runtime::ReceivedDatagram& datagram);
  std::unique_ptr<overlay::StateStore> open_store(std::string_view category) const;
  std::filesystem::path get_store_directory(std::string_view category) const;
  void handle_timeout(TimePoint now);
  bool try_postpone_initial_start();
  void finish_input();

  void send_packet(MappingId mapping, const Endpoint& destination, Duration delay,
                   ByteView datagram) override;
  void close_mapping(MappingId mapping) override;
  std::uint32_t get_public_ip() const override { return address_.ip; }
  void change_address(std::uint32_t change_count) override;
  RecordSink& get_record_sink() override { return context_.recorder; }
  record::ProcessSampled& get_process_totals() override { return context_.recorder.get_totals(); }
  const crypto::Suite& get_suite() override { return context_.suite; }
  Random& get_random() override { return context_.random; }
  overlay::StateStore& get_state_store() override { return *state_store_; }
  void erase_state() override;
  overlay::StateStore& get_backup_store() override;
  void send_message(DeviceIndex receiver, const HostMessage& message) override;
  DeviceIndex find_host(const Address& address) const override;
  void handle_stop() override;
  void handle_freeze(TimePoint wake_time) override;

  const WorkerContext& context_;
  DeviceIndex index_;
  HostSlot& slot_;
  bool is_standalone_;
  Address address_;
  /// Of the current input.
  TimePoint now_ = runtime::read_boot_clock();
  TimePoint due_time_;
  std::map<MappingId, Mapping> mappings_;
  std::unique_ptr<overlay::StateStore> state_store_;
  std::unique_ptr<overlay::StateStore> backup_store_;
  Host host_;
  runtime::Timer timer_;
};

}  // namespace cedarline::harness
