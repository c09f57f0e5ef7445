#pragma once

#include "directory/supervisor/start_guard.hpp"

namespace cedarline::directory {

/// Runs the replica's etcd members, one after the other, on the calling thread.
class MemberSupervisor {
 public:
  /// The log is kept for absent replicas while it is smaller than `log_retention_size` bytes.
  MemberSupervisor(SupervisorState& state, MemberIo& io, std::uint64_t log_retention_size)
      : state_(state), io_(io), log_retention_size_(log_retention_size), guard_(state, io) {}

  /// Starts one member through the guard. Returns or throws once that member has been stopped.
  void run_member(const std::stop_token& stop_token);

 private:
  struct TaskState;

  /// Returns why the member has to stop.
  std::string watch_member(RunningMember& process, const MemberStart& start,
                           const std::stop_token& stop_token);
  /// Runs at most one of promotion, leader transfer, maintenance and reconfiguration.
  void run_due_task(RunningMember& process, const VotingMember& member,
                    const std::optional<etcd::Status>& status, TimePoint now,
                    const recovery::ClusterView& view, TaskState& tasks);
  /// Also stores the member's configuration, so a replica never serves with an outdated one.
  std::optional<etcd::Status> query_member(const VotingMember& member);
  void publish_status(const etcd::Status& etcd_status, const std::shared_ptr<VotingMember>& member);
  /// Each failure moves on to the next voter.
  void request_promotion(const recovery::ClusterView& view, std::uint32_t failure_count);
  void maintain_log(const VotingMember& member, const recovery::ClusterView& view);

  SupervisorState& state_;
  MemberIo& io_;
  std::uint64_t log_retention_size_;
  StartGuard guard_;
  /// At the start of the running member.
  Duration initial_rtt_max_{};
};

}  // namespace cedarline::directory
