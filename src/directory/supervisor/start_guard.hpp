#pragma once

#include "directory/recovery/formation.hpp"
#include "directory/supervisor/member_io.hpp"

namespace cedarline::directory {

/// The only way to a running member. A disk may have been rolled back, so no voter ever starts
/// again: each start is that of a new learner, or of an initial voter of a new generation.
class StartGuard {
 public:
  StartGuard(SupervisorState& state, MemberIo& io) : state_(state), io_(io) {}

  /// Call it while no member runs. Returns nothing if it is stopped, and throws if a step fails.
  std::optional<MemberStart> wait_for_start(const std::stop_token& stop_token);

 private:
  recovery::Offer inspect_disk() const;
  bool needs_inspection(const recovery::Offer& offer);
  void refresh_offer(recovery::Offer& offer);
  void accept_plan_if_safe(recovery::FormationPlan plan, const recovery::Offer& own_offer);
  void withdraw_log(std::string_view cause);
  std::optional<MemberStart> try_formation(const std::stop_token& stop_token);
  std::optional<MemberStart> try_admission(const recovery::ClusterView& view,
                                           std::uint32_t voter_index);
  void set_activity(const std::string& activity);

  SupervisorState& state_;
  MemberIo& io_;
  std::optional<recovery::FormationPlan> accepted_plan_;
  /// Of the accepted plan.
  recovery::LogSummary source_log_;
  /// Set while the offers allow no plan.
  TimePoint reinspection_time_ = no_deadline;
  std::uint32_t admission_failure_count_ = 0;
  TimePoint eviction_time_ = no_deadline;
  // What formations have shown of the current log.
  int damage_report_count_ = 0;
  bool is_log_outdated_ = false;
};

}  // namespace cedarline::directory
