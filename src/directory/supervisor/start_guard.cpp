#include "directory/supervisor/start_guard.hpp"

#include <fmt/core.h>

#include "base/check.hpp"
#include "directory/recovery/log_comparison.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/seed_installation.hpp"

namespace cedarline::directory {
namespace {

/// Giving up a log counts against the disks that may be lost, so one failure is not enough.
constexpr int damage_reports_max = 3;
/// A damaged log is read again this often while no plan is possible: a media error may have been
/// transient, and may have affected every replica.
constexpr Duration reinspection_interval = 5s;
/// How long another replica's learner may exist without being seen to run.
constexpr Duration learner_eviction_delay = 2s;
/// A repeated admission removes the learner that the previous one added, so with a slow log only a
/// growing timeout lets one finish.
constexpr Duration admission_timeout_min = 3s;
constexpr Duration admission_timeout_max = 12s;
/// The request, and three reads and three commits on the leader. After a timeout a follower is
/// asked, whose etcd may stall for 1 s after each read of over 1 s, which may end the leader's
/// quorum.
constexpr int admission_round_trip_count = 7;
constexpr Duration log_summary_timeout_min = 10s;
constexpr const char* disk_full_activity = "the disk is full";
/// A formation that ran out of space is repeated without this disk's vote for so long.
constexpr Duration space_retry_interval = 30s;
/// `recover` may be interrupted when it has reached only some of the replicas.
constexpr Duration override_timeout = 10s;
/// Several status requests of a running replica.
constexpr Duration contact_delay = 1s;
/// A first status needs the handshakes of TCP and TLS.
constexpr int contact_round_trip_count = 4;
/// At most two disks are faulty, so one of three participants knows the present replicas.
constexpr std::size_t informed_participant_count = 3;
/// Longer than an election, or a formation in which every replica reaches every other.
constexpr Duration relay_delay = 5s;

bool is_override_contradicted(const recovery::ClusterView& view) {
  const recovery::Offer& own_offer = view.get_own_status().member().offer();
  const recovery::ReplicaSet differing = view.select_members([&](const auto& member) {
    return member.has_offer() && !recovery::have_same_override(own_offer, member.offer());
  });
  return differing.any() ||
         view.get_reachable_replicas() !=
             recovery::find_included_replicas(view, own_offer.operator_override());
}

std::string describe_foreign_replica(std::uint32_t index) {
  return fmt::format(
      "replica {} serves another network than the key file's: stop the replica that has the wrong "
      "key file",
      index);
}

/// A relay has the seed only if it becomes a voter itself.
bool can_get_seed(const recovery::ClusterView& view, const recovery::FormationPlan& plan) {
  const auto relay = view.relay_indexes.find(plan.source_index);
  return relay == view.relay_indexes.end() ||
         (std::ranges::count(plan.voters, recovery::MemberAddress{relay->second}) > 0 &&
          !view.statuses[relay->second]->member().offer().is_disk_full());
}

}  // namespace

std::optional<MemberStart> StartGuard::wait_for_start(const std::stop_token& stop_token) {
  state_.set_polling_urgent(true);
  eviction_time_ = no_deadline;
  reinspection_time_ = no_deadline;
  log_summary_timeout_ = log_summary_timeout_min;
  contact_deadline_ = contact_deadline_.value_or(
      state_.read_clock() + contact_delay + contact_round_trip_count * state_.get_view().rtt_max);
  inspect_disk();
  TimePoint relay_time = state_.read_clock() + relay_delay;
  do {
    if (!state_.store_status.load().is_inspected()) {
      continue;
    }
    if (needs_inspection()) {
      inspect_disk();
    }
    expire_override();
    const bool is_withheld = update_withholding();
    refresh_offer();
    const recovery::ClusterView view = state_.get_view();
    const std::vector<std::uint32_t> voters = recovery::list_active_voters(view);
    state_.set_polling_urgent(voters.empty());
    const TimePoint now = state_.read_clock();
    relay_time = voters.empty() ? relay_time : now + relay_delay;
    // Otherwise a relay that passes on no seed could let each formation begin before relay_time.
    const bool is_relaying =
        now >= relay_time ||
        (voters.empty() && view.select_members(&recovery::MemberStatus::is_relaying).any());
    state_.member_status.modify([&](auto& status) { status.set_is_relaying(is_relaying); });
    if (is_withheld && !voters.empty()) {
      continue;
    }
    auto start = voters.empty()
                     ? try_formation(stop_token)
                     : try_admission(view, voters[admission_failure_count_ % voters.size()]);
    if (start) {
      admission_failure_count_ = 0;
      damage_report_count_ = 0;
      is_log_outdated_ = false;
      state_.member_status.modify([](recovery::MemberStatus& status) {
        status.clear_committed_position();
        status.clear_is_relaying();
      });
      return start;
    }
  } while (state_.sleep_unless_stopped(stop_token, state_poll_interval));
  return std::nullopt;
}

void StartGuard::inspect_disk() {
  const bool is_damaged = damage_report_count_ >= damage_reports_max;
  state_.log_summary.store({});
  inspection_ = inspect_log(state_, io_, !is_log_outdated_ && !is_damaged);
  if (recovery::Offer& offer = inspection_.offer; offer.has_generation()) {
    offer.set_is_log_outdated(is_log_outdated_);
    offer.set_is_log_damaged(offer.is_log_damaged() || is_damaged);
  }
  offer_.Clear();
  state_.member_status.modify([&](recovery::MemberStatus& status) {
    status.clear_committed_position();
    if (inspection_.committed_position) {
      *status.mutable_committed_position() = *inspection_.committed_position;
    }
  });
}

bool StartGuard::needs_inspection() {
  const recovery::Offer& offer = offer_;
  if (offer.is_log_damaged()) {
    if (state_.read_clock() < reinspection_time_) {
      return false;
    }
    reinspection_time_ = no_deadline;
    damage_report_count_ = 0;
    return true;
  }
  if (offer.nonce() != 0 &&
      std::ranges::any_of(state_.get_view().statuses, [&](const auto& status) {
        return status && status->member().rejected_nonce() == offer.nonce();
      })) {
    withdraw_log("the log lacks entries of another replica's log that may have been committed");
  }
  return offer.has_generation() && damage_report_count_ >= damage_reports_max;
}

void StartGuard::withdraw_log(std::string_view cause) {
  state_.report_log_damage(cause);
  damage_report_count_ = damage_reports_max;
}

void StartGuard::expire_override() {
  // Each run of the command has its own history number, and its own timeout.
  const auto is_offered = [&](const std::optional<recovery::Override>& current) {
    return current && offer_.has_operator_override() &&
           current->history_number() == offer_.operator_override().history_number();
  };
  if (!is_offered(state_.operator_override.load()) ||
      !is_override_contradicted(state_.get_view())) {
    override_deadline_ = no_deadline;
    return;
  }
  const TimePoint now = state_.read_clock();
  override_deadline_ = std::min(override_deadline_, now + override_timeout);
  if (now >= override_deadline_) {
    log_event("override_expired");
    state_.operator_override.modify([&](auto& current) {
      if (is_offered(current)) {
        current.reset();
      }
    });
  }
}

// Under an override the reason is found anew, because the operator may have chosen this disk.
bool StartGuard::update_withholding() {
  const recovery::ClusterView view = state_.get_view();
  if (withholding_reason_ && !state_.operator_override.load() &&
      recovery::is_withholding_retained(view, *withholding_reason_)) {
    return true;
  }
  const auto reason = recovery::find_withholding_reason(view, inspection_.offer.generation());
  if (reason && !withholding_reason_) {
    log_failure("data_withheld", recovery::describe_objection(*reason));
  }
  withholding_reason_ = reason;
  return reason.has_value();
}

// A nonce identifies one offer, so any change makes a new offer, for which no plan is accepted.
void StartGuard::refresh_offer() {
  recovery::Offer offer;
  if (withholding_reason_) {
    offer.set_is_withheld(true);
    offer.set_is_disk_full(true);
    set_activity({});
  } else {
    offer = inspection_.offer;
    offer.set_is_disk_full(io_.is_disk_full() || state_.read_clock() < space_retry_time_);
    if (const recovery::StoreStatus store = state_.store_status.load(); store.has_position()) {
      *offer.mutable_store() = store.position();
    }
  }
  if (const auto operator_override = state_.operator_override.load()) {
    *offer.mutable_operator_override() = *operator_override;
  }
  offer.set_nonce(offer_.nonce());
  if (offer.nonce() != 0 && offer.SerializeAsString() == offer_.SerializeAsString()) {
    return;
  }
  offer.set_nonce(io_.draw_nonce());
  offer_ = offer;
  accepted_plan_.reset();
  accepted_plan_ids_.clear();
  recovery::LogSummary summary = offer.has_log() ? inspection_.summary : recovery::LogSummary();
  summary.set_nonce(offer.nonce());
  state_.log_summary.store(std::move(summary));
  state_.member_status.modify([&](recovery::MemberStatus& status) {
    *status.mutable_offer() = offer;
    *status.mutable_generation() = offer.generation();
    status.clear_plan_id();
  });
}

// The first formation may end without this replica, whose origin is then still sound. The mark
// changes no plan, so the offer keeps its nonce.
void StartGuard::mark_origin(const recovery::FormationPlan& plan) {
  if (!offer_.generation().is_origin() || offer_.generation().has_accepted_plan() ||
      plan.source_offer.log().term() != 0) {
    return;
  }
  inspection_.offer.mutable_generation()->set_has_accepted_plan(true);
  offer_.mutable_generation()->set_has_accepted_plan(true);
  state_.member_status.modify([&](auto& status) { *status.mutable_offer() = offer_; });
  try {
    io_.write_log_generation(offer_.generation());
  } catch (const std::system_error& error) {
    // After a restart, the disk counts as faulty.
    log_failure("member_failed", error.what());
  }
}

recovery::LogSummary StartGuard::request_log_summary(std::uint32_t source_index,
                                                     const recovery::ClusterView& view) {
  const auto relay = view.relay_indexes.find(source_index);
  rpc::LogSummaryRequest request;
  request.set_is_relayed(relay != view.relay_indexes.end());
  request.set_replica_index(source_index);
  return io_.request_log_summary(request.is_relayed() ? relay->second : source_index, request,
                                 log_summary_timeout_);
}

// No replica acts before all have accepted, so each has checked the seed's entries by then.
void StartGuard::accept_plan_if_safe(recovery::FormationPlan plan,
                                     const recovery::ClusterView& view) {
  const recovery::Offer& own_offer = view.get_own_status().member().offer();
  const recovery::Offer& source = plan.source_offer;
  const std::uint64_t source_nonce = source.nonce();
  const recovery::LogSummary own_log = state_.log_summary.load();
  recovery::LogSummary source_log;
  if (source.has_log()) {
    try {
      source_log = source_nonce == own_offer.nonce() ? own_log
                                                     : request_log_summary(plan.source_index, view);
    } catch (const rpc::RpcError& error) {
      log_failure("log_comparison_failed", error.what());
      if (error.get_code() == grpc::DEADLINE_EXCEEDED) {
        log_summary_timeout_ = std::min(2 * log_summary_timeout_, log_summary_timeout_max);
      }
    }
    if (source_log.nonce() != source_nonce) {
      return;
    }
  }
  // Only an override passes over a higher log, which no store can follow.
  const bool is_passed_over = !source.has_log() || recovery::has_higher_log(own_offer, source);
  switch (is_passed_over ? recovery::LogVerdict::contained
                         : recovery::compare_logs(own_offer.generation(), own_log,
                                                  source.generation(), source_log)) {
    case recovery::LogVerdict::contained:
      state_.member_status.modify([&](auto& status) { status.set_plan_id(plan.id); });
      accepted_plan_ids_.insert(plan.id);
      accepted_plan_ = std::move(plan);
      source_log_ = std::move(source_log);
      break;
    case recovery::LogVerdict::source_damaged:
      state_.member_status.modify([&](auto& status) { status.set_rejected_nonce(source_nonce); });
      break;
    case recovery::LogVerdict::own_damaged:
      withdraw_log(fmt::format("the log contradicts that of replica {}", plan.source_index));
  }
}

void StartGuard::update_accepted_plan(const recovery::ClusterView& view) {
  auto plan = recovery::plan_formation(view);
  if (!plan) {
    reinspection_time_ = std::min(reinspection_time_, state_.read_clock() + reinspection_interval);
    set_activity(plan.error().description);
    return;
  }
  reinspection_time_ = no_deadline;
  if (plan->lacks_store_copies) {
    set_activity(
        fmt::format("waiting until a majority has the store of replica {}", plan->source_index));
  } else if ((plan->participants.size() < informed_participant_count ||
              view.get_reachable_replicas().count() < view.get_replica_count()) &&
             state_.read_clock() < contact_deadline_) {
    set_activity("waiting for calls from other replicas");
  } else if (!accepted_plan_ || accepted_plan_->id != plan->id) {
    if (accepted_plan_ids_.contains(plan->id)) {
      // Others may act on the later acceptance, so only a new offer can lead back to this plan.
      offer_.clear_nonce();
      return;
    }
    mark_origin(*plan);
    set_activity("no quorum: comparing the logs");
    accept_plan_if_safe(std::move(*plan), view);
  } else {
    const auto index = std::ranges::find_if(plan->participants, [&](std::uint32_t other_index) {
      return view.statuses[other_index]->member().plan_id() != plan->id;
    });
    if (index != plan->participants.end()) {
      set_activity(
          fmt::format("no quorum: replica {} has not accepted the plan; read its state", *index));
    }
  }
}

std::optional<MemberStart> StartGuard::try_formation(const std::stop_token& stop_token) {
  const recovery::ClusterView view = state_.get_view();
  update_accepted_plan(view);
  if (!accepted_plan_ || !recovery::is_plan_unanimous(*accepted_plan_, state_.get_view())) {
    return std::nullopt;
  }
  const recovery::FormationPlan& plan = *accepted_plan_;
  const std::uint32_t own_index = view.own_index;
  CEDARLINE_CHECK(state_.member_status.load().plan_id() == plan.id);
  if (offer_.is_disk_full()) {
    set_activity(disk_full_activity);
  } else if (plan.has_foreign_source()) {
    set_activity(describe_foreign_replica(plan.source_index));
  }
  // A full disk may hold the only copy of a write, so it still provides the seed if that fits.
  const bool is_voter = !offer_.is_disk_full() && !plan.has_foreign_source() &&
                        can_get_seed(view, plan) &&
                        std::ranges::count(plan.voters, recovery::MemberAddress{own_index}) > 0;
  // Any other participant keeps its log and its offer, and later joins as a learner.
  if (is_voter) {
    state_.member_status.modify([](recovery::MemberStatus& status) {
      status.clear_offer();
      status.set_role(recovery::ROLE_FORMING);
      status.set_activity("forming a new generation");
    });
  } else if (plan.source_index != own_index ||
             state_.seed_manifest.load().generation().id() == plan.id) {
    return std::nullopt;
  }
  log_event("formation_started", {{"generation", plan.generation_number},
                                  {"source_replica", plan.source_index},
                                  {"term", plan.source_offer.log().term()},
                                  {"index", plan.source_offer.log().index()}});
  try {
    if (!is_voter) {
      provide_seed(state_, io_, plan);
      return std::nullopt;
    }
    return install_generation(state_, io_, plan, source_log_, stop_token);
  } catch (const OutdatedLogError&) {
    is_log_outdated_ = true;
    throw;
  } catch (const std::runtime_error& error) {
    if (is_out_of_space(error)) {
      space_retry_time_ = state_.read_clock() + space_retry_interval;
    }
    // The others can do without any participant but the source.
    if (plan.source_index == own_index && is_disk_fault(error) &&
        ++damage_report_count_ == damage_reports_max) {
      withdraw_log(error.what());
    }
    throw;
  }
}

std::optional<MemberStart> StartGuard::try_admission(const recovery::ClusterView& view,
                                                     std::uint32_t voter_index) {
  const recovery::ReplicaStatus& voter = *view.statuses[voter_index];
  if (recovery::is_foreign(voter.member().generation().network_id(), view.network_id)) {
    set_activity(describe_foreign_replica(voter_index));
    return std::nullopt;
  }
  if (!recovery::is_member(view.own_index, voter)) {
    set_activity("not a member: the directory has fewer replicas");
    return std::nullopt;
  }
  if (io_.is_disk_full()) {
    set_activity(disk_full_activity);
    return std::nullopt;
  }
  if (!recovery::can_follow_log(view.get_own_status().store(), voter.member())) {
    set_activity("waiting for a checkpoint");
    return std::nullopt;
  }
  set_activity("joining the running cluster");
  const TimePoint now = state_.read_clock();
  eviction_time_ = std::min(eviction_time_, now + learner_eviction_delay);
  rpc::AdmitRequest request;
  request.set_replica_index(view.own_index);
  request.set_offer_nonce(view.get_own_status().member().offer().nonce());
  if (now >= eviction_time_) {
    request.set_may_evict_learner(true);
    eviction_time_ = no_deadline;
  }
  rpc::AdmitResponse response;
  try {
    response = io_.request_admission(
        voter_index, request,
        std::min((admission_failure_count_ + 1) * admission_timeout_min, admission_timeout_max) +
            admission_round_trip_count * view.rtt_max);
  } catch (const rpc::RpcError& error) {
    // A voter admits only a replica that it reaches. If it still does not, another one may.
    const bool is_unreached =
        request.may_evict_learner() &&
        !recovery::ReplicaSet(voter.member().reachable_replicas())[view.own_index];
    if (error.get_code() != grpc::ABORTED || is_unreached) {
      log_failure("admission_failed", error.what());
      ++admission_failure_count_;
    }
    return std::nullopt;
  }

  check_replacement(state_, response.generation());
  // The member id keeps others from evicting the learner, however long the disk takes.
  recovery::MemberStatus status;
  status.set_member_id(response.learner().id());
  state_.member_status.store(status);

  // A majority of the other disks committed the addition, and with it every earlier entry. Only
  // now is the previous log redundant.
  response.mutable_generation()->clear_seed_position();
  io_.install_empty_log(response.generation());

  MemberStart start{.generation = response.generation(),
                    .members = {{view.own_index, response.learner().slot()}},
                    .slot = response.learner().slot(),
                    .learner_id = response.learner().id()};
  for (const auto& voter : response.voters()) {
    start.members.push_back({voter.replica_index(), voter.slot()});
  }
  return start;
}

void StartGuard::set_activity(const std::string& activity) {
  const std::string text =
      withholding_reason_ ? recovery::describe_withholding(state_.get_view(), *withholding_reason_)
                          : activity;
  state_.member_status.modify([&](auto& status) { status.set_activity(text); });
}

}  // namespace cedarline::directory
