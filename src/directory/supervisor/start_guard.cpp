#include "directory/supervisor/start_guard.hpp"

#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/seed_installation.hpp"

namespace cedarline::directory {
namespace {

/// Giving up a log counts against the disks that may be lost, so one failure is not enough.
constexpr int damage_reports_max = 3;
/// How long another replica's learner may exist without being seen to run.
constexpr Duration learner_eviction_delay = 2s;
/// A repeated admission removes the learner that the previous one added, so with a slow log only a
/// growing timeout lets one finish.
constexpr Duration admission_timeout_min = 3s;
constexpr Duration admission_timeout_max = 12s;
constexpr const char* disk_full_activity = "the disk is full";

}  // namespace

std::optional<MemberStart> StartGuard::wait_for_start(const std::stop_token& stop_token) {
  state_.set_polling_urgent(true);
  eviction_time_ = no_deadline;
  recovery::Offer offer = inspect_disk();
  do {
    if (!state_.store_status.load().is_inspected()) {
      continue;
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
  try {
    if (const auto last = io_.read_log_position()) {
      if (const auto position = recovery::rank_log(*generation, last->term, last->index)) {
        *offer.mutable_log() = *position;
      }
    }
  } catch (const etcd::DamagedLogError& error) {
    log_failure("log_damaged", error.what());
    offer.set_is_log_damaged(true);
  }
  return offer;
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
  state_.member_status.modify([&](recovery::MemberStatus& status) {
    *status.mutable_offer() = offer;
    *status.mutable_generation() = offer.generation();
    status.clear_plan_id();
  });
}

std::optional<MemberStart> StartGuard::try_formation(const std::stop_token& stop_token) {
  if (auto plan = recovery::plan_formation(state_.get_view())) {
    accepted_plan_ = std::move(*plan);
    state_.member_status.modify([&](auto& status) { status.set_plan_id(accepted_plan_->id); });
  } else {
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
  const std::uint32_t own_index = state_.get_view().own_index;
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
      provide_seed(state_, io_, plan, stop_token);
      return std::nullopt;
    }
    return install_generation(state_, io_, plan, stop_token);
  } catch (const etcd::DamagedLogError&) {
    ++damage_report_count_;
    throw;
  } catch (const OutdatedLogError&) {
    is_log_outdated_ = true;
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
