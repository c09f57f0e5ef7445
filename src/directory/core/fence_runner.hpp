#pragma once

#include <array>
#include <bitset>
#include <map>

#include <absl/container/btree_set.h>

#include "directory/core/roster_table.hpp"
#include "protocol/witness/constants.hpp"

namespace cedarline::directory {

using MemberSet = std::bitset<witness::roster_size>;

/// Collects one roster's acknowledgements of floors, at one replica.
class FenceRunner {
 public:
  struct Batch {
    proto::Floors floors;
    MemberSet recipients;
  };

  struct Progress {
    bool is_finished = false;
    /// When a quorum will have acknowledged. Absent if too few members answer.
    std::optional<TimePoint> end_time;
    std::span<const UserId> parties;
  };

  /// Replaces the user's earlier fence. The first transmission is at `send_time`.
  void add_fence(TimePoint send_time, UserId user, const Fence& fence);
  void erase_fence(UserId user);
  /// They acknowledge every floor. Returns the users whose fence that finishes.
  std::vector<UserId> set_erased_members(const MemberSet& members);
  /// Makes a fence that has not been sent yet due.
  void expedite_fence(TimePoint now, UserId user);
  Progress get_progress(UserId user, const Fence& fence) const;

  /// Returns the due floors, whose reports will have `nonce`. Repeats skip `absent_members`.
  std::optional<Batch> take_due_batch(TimePoint now, std::uint64_t nonce,
                                      const MemberSet& absent_members);
  /// `report` is authentic. Returns the users whose fence it finishes.
  std::vector<UserId> handle_report(TimePoint now, const proto::WitnessReport& report);
  TimePoint poll_timeout() const;

  /// Returns how long the oldest unfinished fence has been sent. Linear in the fences.
  Duration get_oldest_age(TimePoint now) const;
  /// Returns whether fewer than a quorum have answered the repeats of some fence. Linear too.
  bool has_unanswered_fence() const;

 private:
  struct Run {
    Fence fence;
    TimePoint start_time;
    TimePoint due_time;
    int transmission_count = 0;
    MemberSet acknowledgements;
    /// When each member acknowledges, by its own word; no_deadline without an answer.
    std::array<TimePoint, witness::roster_size> ready_times{};
    std::vector<UserId> parties;

    bool is_finished() const { return acknowledgements.count() >= witness::fence_quorum; }
    /// Takes `silent_time` for the ready time of each member that has not answered.
    TimePoint estimate_end_time(TimePoint silent_time = no_deadline) const;
  };

  struct SentBatch {
    TimePoint send_time;
    /// The users and the positions of their fences.
    std::vector<std::pair<UserId, std::uint64_t>> fences;
  };

  void add_erased_members(Run& run) const;
  void schedule_run(UserId user, Run& run, TimePoint due_time);

  MemberSet erased_members_;
  std::map<UserId, Run> runs_;
  absl::btree_set<std::pair<TimePoint, UserId>> schedule_;
  /// By nonce, which ascends.
  std::map<std::uint64_t, SentBatch> sent_batches_;
  TimePoint next_batch_time_ = TimePoint::min();
};

}  // namespace cedarline::directory
