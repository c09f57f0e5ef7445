#pragma once

#include <deque>
#include <map>
#include <memory>

#include "harness/workload/host_state.hpp"
#include "harness/workload/platform.hpp"
#include "harness/workload/witness_meter.hpp"
#include "harness/workload/workload.hpp"
#include "peer/peer.hpp"

namespace cedarline::harness {

/// A client machine: the peer while it runs, with its clock, emulated link and password hashing.
/// Every function acts at the time last given to set_time.
class Device final : private Transport, private overlay::PasswordHasher {
 public:
  Device(const Workload& workload, DeviceIndex index, HostPlatform& platform,
         const HostState& state);

  const Workload& get_workload() const { return workload_; }
  HostPlatform& get_platform() const { return platform_; }
  DeviceIndex get_index() const { return index_; }
  const HostProfile& get_profile() const { return profile_; }
  HostState& get_state() { return state_; }
  const HostState& get_state() const { return state_; }
  HostLink& get_link() { return link_; }
  const HostLink& get_link() const { return link_; }
  TimePoint get_time() const { return now_; }
  /// Since the start of the measured period.
  Duration get_run_time() const { return now_ - workload_.measurement_start; }
  void set_time(TimePoint now) { now_ = now; }

  /// The one account that this host may create.
  UserIndex get_created_user() const;
  /// The user that the device signs in as.
  UserIndex get_user() const;

  /// Returns a stream that is independent for each host, boot and `key`.
  SeededRandom make_random(Stream stream, std::uint64_t key = 0) const;
  /// Returns whether the host is in a random sample of `fraction` of all hosts.
  bool is_sampled(double fraction) const;

  void add_record(const Record::Body& body);
  void send_message(DeviceIndex receiver, const HostMessage::Body& body);

  bool is_running() const { return peer_.has_value(); }
  void start_peer(overlay::Observer& observer);
  void request_shutdown();
  void destroy_peer();
  void prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const;
  void set_policy(const Policy& policy);

  /// These need a running peer.
  const peer::Peer& get_peer() const { return *peer_; }
  void send_command(CommandId id, Command command);
  /// From an observer on a busy machine: the peer gets `command` before the inputs that wait.
  void send_command_first(CommandId id, const Command& command);
  bool is_busy() const;
  bool is_witness() const { return witness_meter_->is_active(now_); }
  void send_audio(CallId call, ByteView frame);
  void set_queue_delay(Duration delay) { peer_->set_queue_delay(get_peer_time(), delay); }
  void handle_packet(MappingId mapping, const Endpoint& source, ByteView datagram);
  void handle_timeout();
  TimePoint poll_timeout() const;

 private:
  /// Delayed datagrams and password hashes.
  using DelayedInputs = std::multimap<TimePoint, std::function<void()>>;

  /// The inputs that wait for a busy machine's CPU, each with the earliest time of its handling.
  struct BusyQueue {
    std::deque<std::pair<TimePoint, std::function<void()>>> inputs;
    bool has_timeout = false;
  };

  void send(const Endpoint& destination, ByteView datagram) override;
  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override;
  void delay_input(Duration delay, std::function<void()> input);
  void deliver_datagram(Duration delay, const Endpoint& source, ByteView datagram);
  bool is_timeout_queued() const { return busy_queue_ && busy_queue_->has_timeout; }
  /// Runs `input` now or, on a busy machine, late and in order.
  void submit_input(std::function<void()> input);
  void run_busy_inputs();
  void run_peer_timers();
  TimePoint get_peer_time() const;
  TimePoint get_peer_deadline() const;

  const Workload& workload_;
  HostPlatform& platform_;
  DeviceIndex index_;
  HostProfile profile_;
  HostState state_;
  TimePoint now_;
  /// The peer's clock is ahead by clock_offset_ + clock_drift_ * (time since measurement_start).
  Duration clock_offset_{};
  double clock_drift_ = 0;
  HostLink link_;
  /// A private copy, only in a scenario that changes the policy.
  std::unique_ptr<overlay::PeerConfig> config_;
  std::unique_ptr<DelayedInputs> delayed_inputs_;
  /// Null while it is empty.
  std::unique_ptr<BusyQueue> busy_queue_;
  Lazy<WitnessMeter> witness_meter_;
  std::optional<peer::Peer> peer_;
};

}  // namespace cedarline::harness
