// The class that `storm`, `swarm` and `simulate` drive. A runner:
// 1. imports every account: format_user_name, format_password, format_display_name and
//    ContactGraph::list_contacts, with cheap_password_cost;
// 2. constructs a Host for each index below Population::get_host_count(), gives it its inputs, and
//    calls poll_timeout after construction and after each input;
// 3. applies `directory_fault`, `policy_change` and `sign_in_capacity` to the replicas;
// 4. calls begin_phase(drain) on every host at Workload::measurement_end, begin_phase(read_back)
//    once no host has open work or drain_duration_max has passed, and ends the run likewise within
//    read_back_duration_max;
// 5. records PhaseStarted, DirectoryFaultChanged and ProcessSampled.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/lazy.hpp"
#include "harness/workload/agent.hpp"
#include "harness/workload/schedule.hpp"

namespace cedarline::harness {

/// The whole life cycle of one client machine. It is sans-I/O and shares no mutable state.
class Host {
 public:
  /// `state` is that of the host's killed predecessor, if it has one.
  Host(const Workload& workload, DeviceIndex index, HostPlatform& platform,
       const HostState& state = {});
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  /// The first input after HostState::has_lost_power. Skips the actions that were due meanwhile,
  /// and starts the peer if the schedule has it running.
  void restore_power(TimePoint now);

  /// See Peer::set_queue_delay.
  void set_queue_delay(TimePoint now, Duration delay);
  /// Takes a packet that the fabric delivered to `mapping`.
  void handle_packet(TimePoint now, MappingId mapping, const Endpoint& source, ByteView datagram);
  void handle_message(TimePoint now, const HostMessage& message);
  void handle_timeout(TimePoint now);
  /// It may be in the past.
  TimePoint poll_timeout() const;
  /// See Peer::prefetch_state.
  void prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const;

  /// Takes Phase::drain, then Phase::read_back.
  void begin_phase(TimePoint now, Phase phase);
  /// Returns whether the current phase, drain or read-back, must wait for this host.
  bool has_open_work() const;

  bool is_running() const { return device_.is_running(); }
  bool is_attached() const { return agent_ && agent_->is_attached(); }
  Role get_role() const { return agent_ ? agent_->get_role() : Role::client; }
  const HostState& get_state() const { return device_.get_state(); }

 private:
  struct BufferedPacket {
    MappingId mapping;
    Endpoint source;
    Bytes datagram;
  };

  bool is_frozen() const { return resume_time_ != no_deadline; }
  bool is_shutting_down() const { return shutdown_deadline_ != no_deadline; }
  /// The peer runs, and its user can act.
  bool is_usable() const { return is_running() && !is_frozen() && !is_shutting_down(); }

  bool has_pending_restart() const;
  void run_due_actions();
  void run_action(const Action& action);
  void finish_input();
  void start_peer(StartCause cause);
  void begin_stop(StopCause cause, bool is_graceful);
  void finish_stop();
  void freeze_peer(TimePoint resume_time);
  void resume_peer();
  record::ImpairmentChanged set_impairment(const Impairment& impairment);
  void select_victim(std::uint32_t event_index);
  void set_victim(std::uint32_t event_index, bool is_hit);
  void answer_victim_query(DeviceIndex sender, std::uint32_t event_index);
  void answer_presence_query(DeviceIndex sender);
  void begin_read_back();
  void start_account_reader();

  Device device_;
  std::optional<Agent> agent_;
  TimePoint next_action_time_ = no_deadline;
  TimePoint resume_time_ = no_deadline;
  TimePoint shutdown_deadline_ = no_deadline;
  /// What has arrived during the freeze, as in a socket's receive buffer.
  Lazy<std::vector<BufferedPacket>> buffered_packets_;
  /// The VictimQuery messages answered, by event.
  std::unique_ptr<std::map<std::uint32_t, std::uint32_t>> victim_query_counts_;
  /// Phase::warm_up stands for the measured period too.
  Phase phase_ = Phase::warm_up;
  StopCause stop_cause_{};
  /// Its own link and its paths to the hosts outside islands are unimpaired.
  bool can_probe_ = true;
};

}  // namespace cedarline::harness
