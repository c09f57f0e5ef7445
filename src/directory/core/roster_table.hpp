// The live rosters and the unfinished fences, as a function of the log.
//
//   created --first renewal--> leased --start_retirement--> retiring --quorum--> ended
//      |                         |                             |
//      +---- expiry, at once     +------- expiry, after the lease wait -------+
//
// Invariants (models/witnesses):
// - A fence covers each roster that has its user in range and was live at its floor's position.
// - An expiry applies only if no renewal has followed the one that it names, and nothing renews an
//   ended roster.
// - A history renews no roster of an earlier one. In a range that it has not settled, it finishes
//   no fence and creates no roster.
#pragma once

#include <map>

#include <absl/container/btree_map.h>

#include "directory/core/floor_journal.hpp"

namespace cedarline::directory {

struct Fence {
  std::uint32_t login_epoch = 0;
  std::uint64_t position = 0;
  /// See Floor.
  std::uint32_t installation_tag = 0;
};

/// A resume that has kept its login.
struct Resume {
  UserId user{};
  Epoch epoch{};
};

/// What one log entry has done, for the parts of a replica that keep timers.
struct RosterEvents {
  struct Renewal {
    std::uint64_t roster_position = 0;
    std::uint64_t proposal_id = 0;
  };

  bool has_roster_change = false;
  std::vector<Renewal> renewals;
  /// The users whose fence has started or ended.
  std::vector<UserId> fence_users;
  std::vector<Resume> resumes;
  /// The positions that query_quorum and confirm_quorum have named.
  std::vector<std::uint64_t> quorum_queries;
  std::vector<std::uint64_t> quorum_confirmations;

  bool is_empty() const {
    return !has_roster_change && fence_users.empty() && resumes.empty() && quorum_queries.empty() &&
           quorum_confirmations.empty();
  }
};

class RosterTable {
 public:
  /// By position, so successors follow their predecessors.
  using Rosters = std::map<std::uint64_t, proto::LiveRoster>;

  /// `history_number` is the epoch floor.
  RosterTable(KeyValueStore& store, std::uint32_t history_number);

  /// Follows each rise of a login epoch, which is the floor. It replaces an unfinished fence.
  void start_fence(const Floor& floor, bool is_first_login);
  /// Follows a revocation or an `invisible`. Only a rolled-back device needs the witnesses for it.
  void add_detail(const Floor& floor);
  /// Changes no state.
  void add_resume(const Resume& resume) {
    if (!rosters_.empty()) {
      events_.resumes.push_back(resume);
    }
  }
  /// Returns whether the command has taken effect.
  bool apply_command(const proto::RosterCommand& command);
  RosterEvents take_events() { return std::exchange(events_, {}); }

  std::uint32_t get_history_number() const { return history_number_; }
  std::uint64_t get_last_roster_position() const { return summary_.last_roster_position(); }
  bool has_only_provisional_rosters() const { return summary_.has_only_provisional_rosters(); }
  const Rosters& get_rosters() const { return rosters_; }
  const FloorJournal& get_journal() const { return journal_; }
  const absl::btree_map<UserId, Fence>& get_fences() const { return fences_; }
  const Fence* find_fence(UserId user) const;

  bool is_current(const proto::LiveRoster& roster) const {
    return roster.history_number() == history_number_;
  }
  /// Returns the rosters of this history that have `user` in range and precede `position`.
  std::vector<const proto::LiveRoster*> list_covering_rosters(
      UserId user, std::uint64_t position = UINT64_MAX) const;
  std::vector<const proto::LiveRoster*> list_predecessors(const proto::LiveRoster& roster) const;
  /// Where a roster of an earlier history may still sign.
  const std::vector<UserRange>& get_unsettled_ranges() const { return unsettled_ranges_; }
  bool is_settled(const UserRange& range) const;
  bool is_settled(UserId user) const { return is_settled(UserRange{user, user}); }
  /// Returns whether the adoption is of an unsettled range, and later than that range's rosters.
  bool is_news(const proto::RosterAdoption& adoption) const;

 private:
  std::uint64_t add_position();
  void adopt_rosters(const proto::RosterAdoption& adoption);
  bool create_roster(const proto::RosterCreation& creation);
  bool apply_roster_command(proto::LiveRoster& roster, const proto::RosterCommand& command);
  void renew_lease(proto::LiveRoster& roster, const proto::LeaseRenewal& renewal);
  void erase_roster(std::uint64_t position);
  /// Ends the earlier histories' rosters in `range`, except the one at `kept_position`.
  void settle_range(const UserRange& range, std::uint64_t kept_position = 0);
  bool is_fence_needed(UserId user, std::uint64_t position) const;
  void erase_unneeded_fences(const UserRange& range);
  void erase_fence(UserId user);
  void update_unsettled_ranges();
  void store_record(std::uint64_t number, const google::protobuf::MessageLite& record);

  KeyValueStore& store_;
  const std::uint32_t history_number_;
  FloorJournal journal_;
  proto::RosterSummary summary_;
  Rosters rosters_;
  absl::btree_map<UserId, Fence> fences_;
  std::vector<UserRange> unsettled_ranges_;
  RosterEvents events_;
};

}  // namespace cedarline::directory
