#include "directory/supervisor/member_supervisor.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "directory/recovery/configuration.hpp"
#include "directory/recovery/election_timeout.hpp"
#include "directory/recovery/lag_detector.hpp"
#include "directory/recovery/leader_transfer.hpp"
#include "directory/recovery/member_watchdog.hpp"
#include "directory/recovery/reconfiguration.hpp"
#include "directory/recovery/trimming.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/membership_changes.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration status_interval = 100ms;
constexpr Duration status_timeout = 250ms;
/// etcd answers no status request while it syncs its database, so a timeout does not mean that it
/// has lost its leader. Its last answer stays published for this long.
constexpr Duration status_lifetime = 3s;
constexpr Duration transfer_timeout = 2s;
/// For etcd to begin a transfer: one tick of the shortest election timeout.
constexpr Duration transfer_start_timeout = 30ms;
constexpr Duration maintenance_interval = 2s;
/// How long etcd waits for its start-up proposal before it repeats it.
constexpr Duration proposal_retry_interval = 5600ms;

/// A member answers only once it has applied its own start-up proposal. If that arrives inside the
/// learner's first snapshot, the learner waits out proposal_retry_interval.
bool has_missed_own_proposal(const SupervisorState& state, MemberIo& io, RunningMember& learner) {
  const TimePoint deadline = state.read_clock() + proposal_retry_interval / 2;
  while (state.read_clock() < deadline && !learner.wait_for_exit(state_poll_interval)) {
    if (io.read_log_position().value_or(etcd::RaftPosition()).index > 0) {
      // The proposal takes a round trip to the leader, and one to its quorum.
      return !learner.get_client()->query_status(status_timeout + 2 * state.get_view().rtt_max);
    }
  }
  return false;
}

std::uint32_t count_voters(etcd::MemberClient& client) {
  return std::ranges::count(client.list_members(), false, &recovery::Member::is_learner);
}

/// Returns 0 if the member does not answer.
std::uint32_t try_count_voters(etcd::MemberClient& client) try {
  return count_voters(client);
} catch (const rpc::RpcError&) {
  return 0;
}

/// Needs no quorum, unlike remove_predecessors.
bool has_predecessor(etcd::MemberClient& client, std::uint32_t replica_index) {
  return std::ranges::count(
             client.list_members(), replica_index,
             [](const recovery::Member& member) { return member.address.replica_index; }) > 1;
}

std::vector<std::uint32_t> list_other_active_voters(const recovery::ClusterView& view) {
  std::vector<std::uint32_t> voters = recovery::list_active_voters(view);
  std::erase(voters, view.own_index);
  return voters;
}

bool has_quorum_without_own_member(const recovery::ClusterView& view) {
  return view.get_service_quorum().is_reached_by(list_other_active_voters(view).size());
}

std::optional<std::uint64_t> draw_successor(MemberIo& io, const recovery::ClusterView& view) {
  const std::vector<std::uint32_t> voters = list_other_active_voters(view);
  if (!view.get_own_status().member().is_leader() || voters.empty()) {
    return std::nullopt;
  }
  return view.statuses[voters[io.draw_nonce() % voters.size()]]->member().member_id();
}

bool is_active_voter(const std::optional<etcd::Status>& status) {
  return status && status->leader_id != 0 && !status->is_learner;
}

/// Publishes the status of one running member, and runs its tasks.
class MemberWatcher {
  using Action = recovery::ElectionTimeoutPolicy::Action;

 public:
  MemberWatcher(SupervisorState& state, MemberIo& io, std::uint64_t log_retention_size,
                RunningMember& process, const MemberStart& start)
      : state_(state),
        io_(io),
        log_retention_size_(log_retention_size),
        process_(process),
        learner_id_(start.learner_id),
        member_(std::make_shared<VotingMember>(process.get_client(), start.generation)),
        timeout_policy_(start.rtt_max, start.sync_delay) {}

  /// Returns why the member has to stop.
  std::string watch_member(const std::stop_token& stop_token) {
    recovery::MemberWatchdog watchdog;
    TimePoint status_expiry_time{};
    bool is_unresponsive = false;
    while (!stop_token.stop_requested()) {
      const TimePoint request_time = state_.read_clock();
      state_.member_check_time = request_time;
      const std::optional<etcd::Status> status = query_member();
      // etcd takes its id from a peer's member list, where another member may have its address.
      if (status && learner_id_ && status->member_id != *learner_id_) {
        return "etcd has another member id than the admitted learner";
      }
      const TimePoint now = state_.read_clock();
      if (status || now >= status_expiry_time) {
        publish_status(status.value_or(etcd::Status()));
        status_expiry_time = now + status_lifetime;
        is_unresponsive = !status;
      }
      const recovery::ClusterView view = state_.get_view();
      const std::uint64_t snapshot_size =
          view.get_own_status().member().has_leader() ? 0 : process_.measure_incoming_snapshot();
      state_.member_status.modify([&](recovery::MemberStatus& own) {
        own.set_incoming_snapshot_size(snapshot_size);
        own.set_has_short_election_timeout(timeout_policy_.is_timeout_short(view));
        own.set_stall_share(transfer_policy_.record_status_request(request_time, now));
        own.set_reachable_replicas(view.get_reachable_replicas().to_ulong());
        own.set_relayed_replicas(view.get_relayed_replicas().to_ulong());
      });

      state_.set_polling_urgent(recovery::list_active_voters(view).empty());
      if (const auto reason = watchdog.find_stop_reason(
              now, view, state_.operator_override.load().value_or(recovery::Override()))) {
        return *reason;
      }
      if (member_->is_damaged || (process_.has_damaged_files() &&
                                  (is_unresponsive || has_quorum_without_own_member(view)))) {
        return "its log is damaged";
      }
      // A hung etcd may still lead, and cannot be asked to transfer the leadership.
      if (is_unresponsive && state_.is_blocked() && has_quorum_without_own_member(view)) {
        return "its disk does not respond";
      }
      const Action timeout_action = timeout_policy_.choose_action(now, view);
      if (timeout_action == Action::stop_member) {
        return "its election timeout is too short for the round trips";
      }
      process_.verify_received_snapshot();
      // A task could wait for a commit, during which the member would run without a pause.
      const Duration pause = timeout_policy_.choose_pause(now, view);
      if (pause > 0s) {
        process_.pause_for(pause);
      } else {
        run_due_task(status, now, view, timeout_action);
      }
      const bool is_paused = pause > 0s || timeout_policy_.is_transfer_paused(now);
      if (const auto exit_status = process_.wait_for_exit(
              is_active_voter(status) && !is_paused ? status_interval : state_poll_interval)) {
        return fmt::format("etcd exited with status {}", *exit_status);
      }
    }
    return "the replica is shutting down";
  }

 private:
  /// Runs at most one of promotion, leader transfer, maintenance and reconfiguration.
  void run_due_task(const std::optional<etcd::Status>& status, TimePoint now,
                    const recovery::ClusterView& view, Action timeout_action) try {
    const recovery::ReplicaSet absent_replicas =
        absence_detector_.detect_absent_replicas(now, view);
    const auto transfer_leadership = [&](std::optional<std::uint64_t> successor_id) {
      if (!successor_id) {
        return;
      }
      log_event("leader_transfer_started");
      const bool is_paused = timeout_policy_.begin_paused_transfer(now, view);
      try {
        client_.transfer_leadership(*successor_id,
                                    is_paused ? transfer_start_timeout : transfer_timeout);
      } catch (const rpc::RpcError& error) {
        if (!is_paused || error.get_code() != grpc::DEADLINE_EXCEEDED) {
          throw;
        }
      }
    };
    if (status && status->is_learner) {
      if (!std::exchange(is_log_verified_, true)) {
        process_.verify_received_log();
      }
      request_promotion(view);
    } else if (const auto successor_id = transfer_policy_.choose_successor(now, view)) {
      transfer_leadership(successor_id);
    } else if (timeout_action == Action::transfer_leadership) {
      transfer_leadership(draw_successor(io_, view));
    } else if (is_active_voter(status) && now >= next_maintenance_time_) {
      next_maintenance_time_ = now + maintenance_interval;
      // A learner gets a copy of the leader's database, and only another leader removes this
      // replica.
      if (process_.has_damaged_files() || state_.is_blocked()) {
        transfer_leadership(draw_successor(io_, view));
      }
      maintain_log(view);
      if (is_newly_promoted_ || has_predecessor(client_, view.own_index)) {
        remove_predecessors(*member_, view);
        is_newly_promoted_ = false;
      }
    } else if (status && status->leader_id != 0 && status->leader_id == status->member_id) {
      transfer_leadership(
          advance_reconfiguration(now, *member_, view, absent_replicas, removal_arbiter_));
    }
  } catch (const rpc::RpcError& error) {
    ++promotion_failure_count_;
    log_failure(status && status->is_learner ? "promotion_failed" : "maintenance_failed",
                error.what());
  }

  /// Also stores the member's configuration, so a replica never serves with an outdated one.
  std::optional<etcd::Status> query_member() try {
    const std::optional<etcd::Status> status = client_.query_status(status_timeout);
    if (!status) {
      return std::nullopt;
    }
    const recovery::Configuration configuration = read_applied_configuration(*member_);
    recovery::Generation generation = state_.member_status.load().generation();
    // A learner may not yet have applied the configuration with which it was admitted.
    if (!recovery::is_older(configuration, generation.configuration())) {
      state_.update_used_address_count(configuration);
    }
    if (recovery::is_older(generation.configuration(), configuration)) {
      *generation.mutable_configuration() = configuration;
      io_.write_log_generation(generation);
      state_.member_status.modify([&](auto& own) { *own.mutable_generation() = generation; });
      log_event("configuration_stored",
                {{"replica_count", configuration.replica_count()},
                 {"participants", recovery::list_indexes(configuration.participants())},
                 {"initial_voters", recovery::list_indexes(configuration.initial_voters())}});
    }
    return status;
  } catch (const rpc::RpcError&) {
    return std::nullopt;
  }

  void publish_status(const etcd::Status& etcd_status) {
    const bool is_voter = etcd_status.member_id != 0 && !etcd_status.is_learner;
    const bool has_leader = etcd_status.leader_id != 0;
    if (is_voter) {
      state_.voting_member.store(member_);
    }
    if (has_leader) {
      state_.operator_override.store(std::nullopt);
    }
    const std::uint32_t voter_count = is_voter && !has_leader ? try_count_voters(client_) : 0;
    state_.member_status.modify([&](recovery::MemberStatus& status) {
      status.set_voter_count(voter_count);
      status.set_has_leader(has_leader);
      status.set_is_leader(has_leader && etcd_status.leader_id == etcd_status.member_id);
      status.set_is_forced(status.is_forced() && !has_leader);
      if (is_voter) {
        status.set_role(recovery::ROLE_VOTER);
        status.set_member_id(etcd_status.member_id);
        status.set_log_size(etcd_status.log_size);
        status.set_activity("no quorum: electing a leader");
      }
    });
  }

  /// The learner answers, so it has caught up with the log. Each failure moves on to the next
  /// voter.
  void request_promotion(const recovery::ClusterView& view) {
    const std::vector<std::uint32_t> voters = recovery::list_active_voters(view);
    if (voters.empty() || !recovery::can_follow_log(view.get_own_status().store(),
                                                    view.statuses[voters.front()]->member())) {
      return;
    }
    rpc::PromoteRequest request;
    request.set_member_id(view.get_own_status().member().member_id());
    io_.request_promotion(voters[promotion_failure_count_ % voters.size()], request);
  }

  void maintain_log(const recovery::ClusterView& view) {
    const recovery::MemberStatus& status = view.get_own_status().member();
    const std::uint64_t base = member_->generation.revision_base();
    const auto find_trimmed_revision = [&] {
      return base + client_.find_trimmed_revision(std::max(status.trimmed_revision(), base) - base);
    };
    if (status.log_size() > etcd::log_size_max) {
      log_failure(
          "log_full",
          fmt::format("appends are dropped until a trim: the log has {} bytes of at most {}",
                      status.log_size(), etcd::log_size_max));
    }
    if (status.is_leader()) {
      const std::uint64_t revision =
          recovery::choose_trim_revision(view, count_voters(client_), log_retention_size_);
      // etcd keeps the revision that it is told to compact to.
      if (revision > find_trimmed_revision() + 1) {
        client_.trim_log(revision - base);
      }
    }
    const std::uint64_t trimmed_revision = find_trimmed_revision();
    state_.member_status.modify([&](auto& own) { own.set_trimmed_revision(trimmed_revision); });
  }

  SupervisorState& state_;
  MemberIo& io_;
  const std::uint64_t log_retention_size_;
  RunningMember& process_;
  const std::optional<std::uint64_t> learner_id_;
  const std::shared_ptr<VotingMember> member_;
  etcd::MemberClient& client_ = *member_->client;
  recovery::ElectionTimeoutPolicy timeout_policy_;
  recovery::AbsenceDetector absence_detector_;
  recovery::RemovalArbiter removal_arbiter_;
  recovery::LeaderTransferPolicy transfer_policy_;
  TimePoint next_maintenance_time_;
  bool is_newly_promoted_ = learner_id_.has_value();
  bool is_log_verified_ = false;
  std::uint32_t promotion_failure_count_ = 0;
};

}  // namespace

void MemberSupervisor::run_member(const std::stop_token& stop_token) {
  const absl::Cleanup withdraw_member = [&] {
    state_.voting_member.store(nullptr);
    state_.member_status.store({});
  };
  std::optional<MemberStart> start = guard_.wait_for_start(stop_token);
  if (!start) {
    return;
  }
  state_.update_used_address_count(start->generation.configuration());
  state_.member_status.modify([&](recovery::MemberStatus& status) {
    status.set_role(start->learner_id ? recovery::ROLE_LEARNER : recovery::ROLE_VOTER);
    status.set_member_id(start->learner_id.value_or(0));
    status.set_is_forced(start->is_forced);
    status.set_activity(start->learner_id ? "catching up as a learner" : "electing a leader");
    *status.mutable_generation() = start->generation;
  });
  start->rtt_max = state_.get_view().rtt_max;
  start->sync_delay = recovery::find_sync_delay(state_.get_view());
  log_event("member_started", {{"generation", start->generation.number()},
                               {"is_learner", start->learner_id.has_value()},
                               {"rtt_max_ms", start->rtt_max / 1ms},
                               {"sync_delay_ms", start->sync_delay / 1ms}});
  auto process = io_.start_member(*start);
  if (start->learner_id && has_missed_own_proposal(state_, io_, *process)) {
    // Its promotion has not been requested, so no vote or commit depends on its disk.
    process.reset();
    process = io_.start_member(*start);
  }
  MemberWatcher watcher(state_, io_, log_retention_size_, *process, *start);
  log_event("member_stopped", {{"reason", watcher.watch_member(stop_token)}});
  // A failed task is repeated with a back-off, and each admission costs the others several commits.
  if (state_.member_status.load().role() == recovery::ROLE_LEARNER && process->wait_for_exit({})) {
    throw std::runtime_error("the learner's etcd exited before its promotion");
  }
}

}  // namespace cedarline::directory
