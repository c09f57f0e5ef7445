#pragma once

#include "directory/supervisor/start_guard.hpp"

namespace cedarline::directory {

/// Runs the replica's etcd members, one after the other, on the calling thread.
class MemberSupervisor {
 public:
  explicit MemberSupervisor(ReplicaState& state) : state_(state), guard_(state) {}

  /// Starts one member through the guard. Returns or throws once that member has been stopped.
  void run_member(const std::stop_token& stop_token);

 private:
  /// Returns why the member has to stop.
  std::string watch_member(etcd::MemberProcess& process, const MemberStart& start,
                           const std::stop_token& stop_token);
  void publish_status(const etcd::Status& etcd_status, const std::shared_ptr<VotingMember>& member);
  void request_promotion(const recovery::ClusterView& view);
  void maintain_log(const VotingMember& member, const recovery::ClusterView& view);

  ReplicaState& state_;
  StartGuard guard_;
};

}  // namespace cedarline::directory
