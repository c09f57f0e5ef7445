#pragma once

#include <atomic>
#include <mutex>

#include <absl/container/flat_hash_set.h>

#include "base/shared_rate_limiter.hpp"
#include "directory/core/proposer.hpp"
#include "directory/core/roster_handover.hpp"
#include "directory/core/roster_planner.hpp"
#include "directory/core/roster_publisher.hpp"
#include "protocol/directory/admin.pb.h"
#include "protocol/witness/member_notice.hpp"

namespace cedarline::directory {

struct FenceStatus {
  bool is_finished = false;
  /// The rest of the time that an unfinished one is expected to take. It is 0 while that is
  /// unknown, because the members have not answered yet.
  Duration remaining_time{};
};

/// A replica's work for the witnesses (docs/rosters.md): it keeps rosters and their leases, and
/// runs fences. It changes the state only by conditional log commands. Thread-safe: the state's
/// lock precedes its own.
class RosterService {
 public:
  /// `seed` is secret. `record` is the last that take_record has returned on this machine.
  RosterService(TimePoint now, const crypto::Suite& suite, const Authority& authority,
                const ReplicatedState& state, Proposer& proposer, std::uint64_t seed,
                std::optional<proto::RosterRecord> record);

  /// On the thread that applies the log. Returns whether poll_timeout has become earlier.
  bool handle_entry(TimePoint now, const RosterEvents& events);
  /// `user` has proved its password from `state_location`, which has no witness key.
  void handle_erasure(TimePoint now, UserId user, std::uint64_t state_location);
  /// Returns false unless `datagram` is a witness's report or notice, or a query for rosters.
  bool try_handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                           Transport& transport);
  /// Without `is_serving`, it sends and proposes nothing.
  void handle_timeout(TimePoint now, Transport& transport, bool is_serving);
  TimePoint poll_timeout() const { return timeout_; }

  /// The caller of these four holds the state's lock.
  /// Returns how long a new fence for `user` could be blocked, if it is known that it would be.
  std::optional<Duration> find_blocked_time(TimePoint now, UserId user, bool is_first_login) const;
  /// Starts the user's fence at this replica, unless it has finished or runs already.
  FenceStatus request_fence(TimePoint now, UserId user);
  /// See RosterMonitor::request_update. It is for each roster that may sign for `user`.
  bool request_update(TimePoint now, UserId user, std::uint64_t position);
  /// Returns what blocks fences, except the rosters that an operator has abandoned already.
  proto::LeaseWaits list_lease_waits() const;

  /// Returns whether request_update may be called for one more choice of `invisible`.
  bool try_admit_presence_update(TimePoint now);

  std::uint64_t get_roster_digest() const { return publisher_.get_digest(); }
  WitnessStatus get_status() const;
  /// Returns the live rosters if they have changed since the last call.
  std::optional<proto::RosterRecord> take_record();

 private:
  /// What the rosters that a fence covers have answered.
  struct FenceProgress {
    bool is_finished = true;
    TimePoint end_time = TimePoint::min();
    std::vector<UserId> parties;
  };

  /// Returns null if the report's roster is not live.
  RosterMonitor* find_monitor(const proto::WitnessReport& report);
  void handle_member_notice(TimePoint now, const Endpoint& source,
                            const witness::MemberNotice& notice);
  void update_monitors(TimePoint now);
  void update_fence(TimePoint now, UserId user);
  /// The caller of these holds both locks.
  FenceProgress get_progress(UserId user, const Fence& fence) const;
  /// Considers the history, and the rosters before `position`.
  std::optional<Duration> find_wait_before(TimePoint now, UserId user,
                                           std::uint64_t position) const;
  void propose_fence_ends(TimePoint now);
  void distribute_resumes(TimePoint now);
  void maintain_rosters(TimePoint now);
  std::optional<proto::RosterCommand> find_roster_command(TimePoint now, RosterMonitor& monitor);
  /// Returns whether the predecessors know of `successor`, and tells them otherwise.
  bool announce_succession(TimePoint now, const RosterMonitor& successor);
  void propose_command(TimePoint now, proto::RosterCommand command);
  void propose_commands(TimePoint now, std::vector<proto::RosterCommand> commands);
  void update_status(TimePoint now);
  void lower_timeout(TimePoint time);
  void publish_timeout();

  const crypto::Suite& suite_;
  const Authority& authority_;
  const ReplicatedState& state_;
  const RosterTable& table_;
  Proposer& proposer_;
  RosterPublisher publisher_;
  const crypto::ShortKey nonce_key_;
  std::atomic<TimePoint> timeout_;

  mutable std::mutex mutex_;
  RosterMonitors monitors_;
  /// The state locations of all members, so that most sign-ins need one look-up.
  absl::flat_hash_set<std::uint64_t> member_locations_;
  RosterPlanner planner_;
  RecordAdoption adoption_;
  bool is_record_outdated_ = true;
  /// Since the last maintenance.
  std::vector<Resume> resumes_;
  RateLimiter page_limiter_;
  RateLimiter presence_update_limiter_;
  SharedRateLimiter notice_limiter_;
  /// When to check whether each user's fence has finished, and to propose its end.
  absl::btree_set<std::pair<TimePoint, UserId>> fence_checks_;
  TimePoint maintenance_time_;
  WitnessStatus status_;
};

}  // namespace cedarline::directory
