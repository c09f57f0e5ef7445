#pragma once

#include <map>

#include "directory/core/member_selection.hpp"
#include "directory/core/roster_monitor.hpp"

namespace cedarline::directory {

/// By the position of their roster.
using RosterMonitors = std::map<std::uint64_t, RosterMonitor>;

/// Decides which roster to create next: for a range without one, to replace members, or to split a
/// shard. One replica does so at a time. No safety rule depends on its choices.
class RosterPlanner {
 public:
  /// A shard splits above either. The first keeps a witness under 50 kbit/s during an outage.
  static constexpr double shard_online_max = 80'000;
  static constexpr double shard_rows_max = 1'000'000;

  /// The caller holds the state's lock. Returns a creation, or the end of a roster that cannot be
  /// kept.
  std::optional<proto::RosterCommand> plan_change(TimePoint now, const ReplicatedState& state,
                                                  const RosterMonitors& monitors);

 private:
  struct View {
    TimePoint now;
    const ReplicatedState& state;
    const RosterMonitors& monitors;
  };

  void track_unleased_rosters(TimePoint now, const RosterMonitors& monitors);
  std::optional<proto::RosterCommand> plan_new_roster(const View& view, UserRange range);
  std::optional<proto::RosterCommand> review_roster(const View& view, const RosterMonitor& monitor,
                                                    const UserRange& own_range);
  std::optional<proto::RosterCommand> review_unleased_roster(const View& view,
                                                             const RosterMonitor& monitor);
  /// Returns the available peers that are in no roster that is to stay, and the members of
  /// `predecessor`, which may be null. Unproven peers are options only if `is_provisional`.
  std::vector<MemberOption> list_options(const View& view, const UserRange& range,
                                         const RosterMonitor* predecessor,
                                         bool is_provisional) const;

  /// Until when each account is not chosen, because it has failed as a member.
  std::map<crypto::PublicKey, TimePoint> exclusions_;
  std::uint64_t last_reviewed_position_ = 0;
  bool is_urgent_turn_ = false;
  std::vector<std::uint64_t> unleased_positions_;
  /// Of the rosters that have ended without a lease since the last that got one.
  int failure_count_ = 0;
  TimePoint next_creation_time_ = TimePoint::min();
  /// Since when only unproven peers could complete a roster for a range without one.
  std::optional<TimePoint> shortage_time_;
};

/// Returns the parts of the roster's range that no later roster for which `counts` holds has.
std::vector<UserRange> list_own_ranges(const RosterMonitors& monitors, const RosterMonitor& monitor,
                                       const std::function<bool(const RosterMonitor&)>& counts);

}  // namespace cedarline::directory
