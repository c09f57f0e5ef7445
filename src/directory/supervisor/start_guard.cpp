#include "directory/supervisor/start_guard.hpp"

#include <fmt/core.h>

#include "directory/disk/media_error.hpp"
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
constexpr const char* disk_full_activity = "the disk is full";

bool is_disk_fault(const std::exception& error) {
  return dynamic_cast<const etcd::DamagedLogError*>(&error) != nullptr ||
         is_media_error(error.what());
}

}  // namespace

std::optional<MemberStart> StartGuard::wait_for_start(const std::stop_token& stop_token) {
  state_.set_polling_urgent(true);
  eviction_time_ = no_deadline;
  reinspection_time_ = no_deadline;
  recovery::Offer offer = inspect_disk();
  do {
    if (!state_.store_status.load().is_inspected()) {
      continue;
    }
    if (needs_inspection(offer)) {
      offer = inspect_disk();
    }
    refresh_offer(offer);
    const recovery::ClusterView view = state_.get_view();
    const std::vector<std::uint32_t> voters = recovery::list_active_voters(view);
    state_.set_polling_urgent(voters.empty());
    auto start = voters.empty()
                     ? try_formation(stop_token)
                     : try_admission(view, voters[admission_failure_count_ % voters.size()]);
    if (start) {
      admission_failure_count_ = 0;
      damage_report_count_ = 0;
      is_log_outdated_ = false;
      return start;
    }
  } while (state_.sleep_unless_stopped(stop_token, state_poll_interval));
  return std::nullopt;
}

recovery::Offer StartGuard::inspect_disk() const {
  recovery::Offer offer;
  state_.log_summary.store({});
  try {
    const auto generation = io_.read_log_generation();
    if (!generation) {
      return offer;
    }
    *offer.mutable_generation() = *generation;
    offer.set_is_log_outdated(is_log_outdated_);
    offer.set_is_log_damaged(damage_report_count_ >= damage_reports_max);
    if (offer.is_log_outdated() || offer.is_log_damaged()) {
      return offer;
    }
    if (auto summary = io_.read_log_summary()) {
      const recovery::LogSummary::TermEnd& last = *summary->term_ends().rbegin();
      if (const auto position = recovery::rank_log(*generation, last.term(), last.index())) {
        *offer.mutable_log() = *position;
        state_.log_summary.store(std::move(*summary));
      }
    }
  } catch (const std::runtime_error& error) {
    if (!is_disk_fault(error)) {
      throw;
    }
    state_.report_log_damage(error.what());
    offer.set_is_log_damaged(true);
  }
  return offer;
}

bool StartGuard::needs_inspection(const recovery::Offer& offer) {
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

// A nonce identifies one offer, so any change makes a new offer, for which no plan is accepted.
void StartGuard::refresh_offer(recovery::Offer& offer) {
  const std::string previous_offer = offer.SerializeAsString();
  offer.set_is_disk_full(io_.is_disk_full());
  offer.clear_store();
  if (const recovery::StoreStatus store = state_.store_status.load(); store.has_position()) {
    *offer.mutable_store() = store.position();
  }
  if (const auto operator_override = state_.operator_override.load()) {
    *offer.mutable_operator_override() = *operator_override;
  }
  if (offer.nonce() != 0 && offer.SerializeAsString() == previous_offer) {
    return;
  }
  offer.set_nonce(io_.draw_nonce());
  accepted_plan_.reset();
  state_.log_summary.modify([&](auto& summary) { summary.set_nonce(offer.nonce()); });
  state_.member_status.modify([&](recovery::MemberStatus& status) {
    *status.mutable_offer() = offer;
    *status.mutable_generation() = offer.generation();
    status.clear_plan_id();
  });
}

// No replica acts before all have accepted, so each has checked the seed's entries by then.
void StartGuard::accept_plan_if_safe(recovery::FormationPlan plan,
                                     const recovery::Offer& own_offer) {
  const std::uint64_t source_nonce = plan.source_offer.nonce();
  const recovery::LogSummary own_log = state_.log_summary.load();
  recovery::LogSummary source_log;
  try {
    source_log =
        source_nonce == own_offer.nonce() ? own_log : io_.request_log_summary(plan.source_index);
  } catch (const rpc::RpcError& error) {
    log_failure("log_comparison_failed", error.what());
  }
  if (source_log.nonce() != source_nonce) {
    return;
  }
  switch (recovery::compare_logs(own_offer.generation(), own_log, plan.source_offer.generation(),
                                 source_log)) {
    case recovery::LogVerdict::contained:
      state_.member_status.modify([&](auto& status) { status.set_plan_id(plan.id); });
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

std::optional<MemberStart> StartGuard::try_formation(const std::stop_token& stop_token) {
  const recovery::ClusterView view = state_.get_view();
  if (auto plan = recovery::plan_formation(view)) {
    reinspection_time_ = no_deadline;
    if (!accepted_plan_ || accepted_plan_->id != plan->id) {
      accept_plan_if_safe(std::move(*plan), view.get_own_status().member().offer());
    }
  } else {
    reinspection_time_ = std::min(reinspection_time_, state_.read_clock() + reinspection_interval);
    set_activity(plan.error());
  }
  if (!accepted_plan_ || !recovery::is_plan_unanimous(*accepted_plan_, state_.get_view())) {
    return std::nullopt;
  }
  if (io_.is_disk_full()) {
    set_activity(disk_full_activity);
    return std::nullopt;
  }
  const recovery::FormationPlan& plan = *accepted_plan_;
  const std::uint32_t own_index = view.own_index;
  const bool is_voter = std::ranges::count(plan.voters, own_index) > 0;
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
  if (view.own_index >= std::max(voter.target_replica_count(),
                                 voter.member().generation().configuration().replica_count())) {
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
  if (now >= eviction_time_) {
    request.set_may_evict_learner(true);
    eviction_time_ = no_deadline;
  }
  rpc::AdmitResponse response;
  try {
    response = io_.request_admission(
        voter_index, request,
        std::min((admission_failure_count_ + 1) * admission_timeout_min, admission_timeout_max));
  } catch (const rpc::RpcError& error) {
    if (error.get_code() != grpc::ABORTED) {
      log_failure("admission_failed", error.what());
      ++admission_failure_count_;
    }
    return std::nullopt;
  }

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
  state_.member_status.modify([&](auto& status) { status.set_activity(activity); });
}

}  // namespace cedarline::directory
