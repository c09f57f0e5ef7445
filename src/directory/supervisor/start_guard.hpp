#pragma once

#include <set>

#include "directory/recovery/formation.hpp"
#include "directory/supervisor/log_inspection.hpp"

namespace cedarline::directory {

/// The only way to a running member. A disk may have been rolled back, so no voter ever starts
/// again: each start is that of a new learner, or of an initial voter of a new generation.
class StartGuard {
 public:
  StartGuard(SupervisorState& state, MemberIo& io) : state_(state), io_(io) {}

  /// Call it while no member runs. Returns nothing if it is stopped, and throws if a step fails.
  std::optional<MemberStart> wait_for_start(const std::stop_token& stop_token);

 private:
  void inspect_disk();
  bool needs_inspection();
  void expire_override();
  /// Returns whether the disk's data is withheld.
  bool update_withholding();
  void refresh_offer();
  void mark_origin(const recovery::FormationPlan& plan);
  void update_accepted_plan(const recovery::ClusterView& view);
  void accept_plan_if_safe(recovery::FormationPlan plan, const recovery::ClusterView& view);
  recovery::LogSummary request_log_summary(std::uint32_t source_index,
                                           const recovery::ClusterView& view);
  void withdraw_log(std::string_view cause);
  std::optional<MemberStart> try_formation(const std::stop_token& stop_token);
  std::optional<MemberStart> try_admission(const recovery::ClusterView& view,
                                           std::uint32_t voter_index);
  void set_activity(const std::string& activity);

  SupervisorState& state_;
  MemberIo& io_;
  LogInspection inspection_;
  /// The published one.
  recovery::Offer offer_;
  std::optional<recovery::Objection> withholding_reason_;
  /// Until then, a replica that peer_addresses lacks may not have called yet, and one that has run
  /// `recover` may not have answered.
  std::optional<TimePoint> contact_deadline_;
  /// Set while the other replicas contradict the override.
  TimePoint override_deadline_ = no_deadline;
  /// Until then, the disk counts as full, because a formation ran out of space.
  TimePoint space_retry_time_ = TimePoint::min();
  std::optional<recovery::FormationPlan> accepted_plan_;
  /// Under the present offer.
  std::set<std::uint64_t> accepted_plan_ids_;
  /// Of the accepted plan.
  recovery::LogSummary source_log_;
  /// Set while the offers allow no plan.
  TimePoint reinspection_time_ = no_deadline;
  Duration log_summary_timeout_{};
  std::uint32_t admission_failure_count_ = 0;
  TimePoint eviction_time_ = no_deadline;
  // What formations have shown of the current log.
  int damage_report_count_ = 0;
  bool is_log_outdated_ = false;
};

}  // namespace cedarline::directory
