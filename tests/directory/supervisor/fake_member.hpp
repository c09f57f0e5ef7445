#pragma once

#include "directory/supervisor/environment.hpp"
#include "directory/supervisor/member_io.hpp"

namespace cedarline::directory::simulation {

/// Raft as etcd 3.4 runs it: pre-vote, leader leases, one learner, and membership changes that take
/// effect when they are applied. A message and its reply are one step, which is sometimes dropped.
class FakeMember {
 public:
  FakeMember(Environment& environment, std::uint32_t replica_index)
      : environment_(environment), replica_index_(replica_index) {}

  /// The member's task. Returns when the member exits or is killed.
  void run_until_exit(const MemberStart& start);
  void kill_process() { has_exited_ = true; }
  /// Any voter may win the next election.
  void resign_leadership() { follow_leader(get_files().term, 0); }

  bool has_exited() const { return has_exited_; }
  /// Whether it answers clients.
  bool is_ready() const { return is_ready_ && !has_exited_; }
  const FakeDatabase& get_database() const { return database_; }
  etcd::Status get_status() const;

  /// Returns the request id. The entry is lost if the leader is unknown or unreachable.
  std::uint64_t propose_entry(RaftEntry entry);
  /// Returns whether the request succeeded, once this member has applied it.
  std::optional<bool> get_result(std::uint64_t request_id) const { return results_.at(request_id); }

  bool is_paused = false;
  /// As while etcd syncs its database.
  bool is_status_blocked = false;
  /// Added to each blocking call that needs a quorum.
  Duration request_delay{};

 private:
  struct Progress {
    std::size_t match_count = 0;
    Duration contact_time{};
  };

  MemberFiles& get_files() const { return *environment_.machines[replica_index_].disk.member; }
  bool is_leader() const { return leader_id_ == id_; }
  FakeMember* find_process(std::uint32_t replica_index) const;
  FakeMember* find_peer(std::uint64_t member_id) const;
  bool join_cluster(const MemberStart& start);
  bool is_removed() const;
  void run_tick();
  void follow_leader(std::uint64_t term, std::uint64_t leader_id);
  void run_election();
  void replicate_log();
  /// Sets `violation` unless a majority of the replica count has the committed entries.
  void check_copy_count();
  void send_entries(FakeMember& follower);
  void apply_entries();

  Environment& environment_;
  std::uint32_t replica_index_;
  std::uint32_t slot_ = 0;
  /// 0 until it has started.
  std::uint64_t id_ = 0;
  bool has_exited_ = false;
  bool is_ready_ = false;
  /// etcd counts ticks, so this clock stops during a pause.
  Duration tick_time_{};
  Duration lease_end_time_{};
  Duration election_time_{};
  Duration publish_time_{};
  std::uint64_t leader_id_ = 0;
  std::size_t commit_count_ = 0;
  std::size_t applied_count_ = 0;
  /// The leader ignores a membership change until it has applied this many entries.
  std::size_t pending_change_count_ = 0;
  FakeDatabase database_;
  std::map<std::uint64_t, Progress> progress_;
  std::map<std::uint64_t, std::optional<bool>> results_;
};

}  // namespace cedarline::directory::simulation
