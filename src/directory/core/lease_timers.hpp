#pragma once

#include <map>

#include "directory/core/roster_table.hpp"

namespace cedarline::directory {

/// How long ago this replica applied each roster's latest renewal, and the start of the history.
/// It uses only its own clock, and stores the elapsed times, so a restart loses at most its
/// downtime and store_interval. Another replica's stored times are lower bounds too.
class LeaseTimers {
 public:
  static constexpr Duration store_interval = 1min;

  LeaseTimers(TimePoint now, KeyValueStore& store, const RosterTable& table);

  /// Follows each log entry.
  void update_timers(TimePoint now, bool has_roster_change);

  /// Both return the rest of the lease wait, which is 0 once it is over. For provisional rosters it
  /// is that of the short leases.
  Duration get_roster_wait(TimePoint now, std::uint64_t position) const;
  Duration get_history_wait(TimePoint now) const { return get_roster_wait(now, history_position); }
  /// The same for the short leases.
  Duration get_short_wait(TimePoint now, std::uint64_t position) const;
  Duration get_short_history_wait(TimePoint now) const {
    return get_short_wait(now, history_position);
  }

 private:
  static constexpr std::uint64_t history_position = 0;

  struct Timer {
    /// The renewal count, or the history number.
    std::uint32_t version = 0;
    TimePoint start_time;
  };

  void match_table(TimePoint now);
  Duration compute_remaining_wait(TimePoint now, std::uint64_t position, Duration wait) const;

  KeyValueStore& store_;
  const RosterTable& table_;
  std::map<std::uint64_t, Timer> timers_;
  TimePoint store_time_;
};

}  // namespace cedarline::directory
