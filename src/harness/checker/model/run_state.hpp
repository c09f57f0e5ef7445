#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "harness/checker/model/device.hpp"
#include "harness/checker/model/findings.hpp"
#include "harness/history/header.hpp"

namespace cedarline::harness::checker {

struct PendingCommand {
  record::CommandSent command;
  Duration sent_at{};
  /// The device's active time when it was sent.
  Duration active_time{};
};

struct StatusChange {
  const Device* device = nullptr;
  DeviceStatus previous;
};

/// The running clients that name one supernode as their first attachment.
struct AttachedClients {
  absl::btree_map<DeviceIndex, Device*> devices;
  std::uint32_t primary_count = 0;
};

/// Whether a refused sign-in attempt must be retried without a new command.
bool is_retryable(ErrorCode error);

bool is_credential_error(ErrorCode error);

/// Whether the command changes an account, a contact list or a block list.
bool is_write(CommandKind kind);

/// The facts that several analyzers need, kept up to date with the history.
class RunState {
 public:
  RunState(const Scenario& scenario, const HistoryHeader& header);

  // Updates, which only Checker makes.

  void advance_time(Duration time);
  /// Returns the record's device, or nullptr if it has none or the device has never started.
  Device* resolve_device(const Record& record);
  /// The result is valid until the next call.
  const std::vector<StatusChange>& apply_record(const Record& record, Device* device);

  // Queries

  const Scenario& get_scenario() const { return scenario_; }
  Duration get_time() const { return now_; }
  Phase get_phase() const { return phase_; }
  /// infinite_future until any host has reached the phase.
  Duration get_phase_start(Phase phase) const;
  bool is_measured(Duration time) const;
  /// Whether the run is in the measured period or its drain.
  bool is_observing() const { return phase_ == Phase::measurement || phase_ == Phase::drain; }
  /// The index of `time` in a timeline.
  std::size_t get_second(Duration time) const;

  const Device* find_device(DeviceIndex index) const;
  const User* find_user(UserIndex index) const;
  const PendingCommand* find_command(const Device& device, std::uint32_t id) const;
  std::span<const PendingCommand> get_pending_commands(const Device& device) const;
  /// Whether the history shows that `callee` is invisible now, and that `caller` is no mutual
  /// contact.
  bool is_hidden_from(const Device& callee, const Device& caller,
                      const record::CallDialed& dial) const;
  std::uint32_t get_primary_client_count(const Device& supernode) const;
  /// Both stand still from Phase::finished, when hosts end their processes without a record.
  Duration get_active_time(const Device& device) const;
  Duration get_reachable_time(const Device& device) const;

  /// The most by which the recorded times of the two devices can disagree.
  Duration get_clock_error(const Device& first, const Device& second) const;
  /// A host's history, or its end, is missing, so some effects may have no recorded cause.
  bool has_lost_host() const { return has_lost_host_; }

  /// Overlapping faults of one kind on one replica each have an entry.
  const std::multiset<std::pair<std::uint8_t, DirectoryFault>>& get_directory_faults() const {
    return directory_faults_;
  }
  Duration get_directory_fault_change_time() const { return directory_fault_changed_at_; }
  /// Returns since when no majority of the replicas has been free of faults, or infinite_future.
  Duration get_quorum_loss_time() const { return quorum_lost_at_; }

  /// `time` is when it happened, if that is not now.
  void add_violation(PromiseResult& result, const Device& device, std::string description,
                     std::optional<Duration> time = {}) const;
  /// Seconds from the start of the measured period, for evidence.
  std::string format_time(Duration time) const;

 private:
  void start_phase(Phase phase);
  void change_directory_fault(const record::DirectoryFaultChanged& change);
  void apply_body(Device& device, const record::Started& started);
  void apply_body(Device& device, const record::ShutdownRequested& shutdown);
  void apply_body(Device& device, const record::Stopped& stopped);
  void apply_body(Device& device, const record::FreezeChanged& freeze);
  void apply_body(Device& device, const record::ImpairmentChanged& impairment);
  void apply_body(Device& device, const record::LinkDescribed& link);
  void apply_body(Device& device, const record::Rebound& rebound);
  void apply_body(Device& device, const record::CommandSent& command);
  void apply_body(Device& device, const record::CommandReplied& reply);
  void apply_body(Device& device, const record::SignedIn& signed_in);
  void apply_body(Device& device, const record::SignInRefused& refusal);
  void apply_body(Device& device, const record::Superseded& superseded);
  void apply_body(Device& device, const record::RoleChanged& change);
  void apply_body(Device& device, const record::AttemptStarted& attempt);
  void apply_body(Device& device, const record::PrimaryChanged& change);
  void update_statuses(User& user);
  Duration get_stopwatch_time() const;

  const Scenario& scenario_;
  std::map<std::uint32_t, Duration> clock_error_bounds_;
  Duration now_ = -history_time_max;
  Phase phase_ = Phase::warm_up;
  /// Indexed by Phase.
  std::vector<Duration> phase_starts_{infinite_past};
  absl::node_hash_map<DeviceIndex, Device> devices_;
  absl::node_hash_map<UserIndex, User> users_;
  absl::flat_hash_map<DeviceIndex, absl::InlinedVector<PendingCommand, 1>> pending_commands_;
  absl::flat_hash_map<DeviceIndex, AttachedClients> attached_clients_;
  std::multiset<std::pair<std::uint8_t, DirectoryFault>> directory_faults_;
  Duration quorum_lost_at_ = infinite_future;
  Duration directory_fault_changed_at_ = infinite_past;
  /// Pairs of which either user has sent add_contact for the other, the lower index first.
  absl::flat_hash_set<std::pair<UserIndex, UserIndex>> added_pairs_;
  bool has_lost_host_;
  std::vector<StatusChange> status_changes_;
};

}  // namespace cedarline::harness::checker
