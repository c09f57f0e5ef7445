#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace cedarline::directory {

/// For each account, the time that this replica has seen it report as a candidate or supernode.
/// No claim of the peer enters it, and it cannot exceed the account's age.
class UptimeTable {
 public:
  /// Candidates report at least every 75 s. A longer gap is downtime.
  static constexpr Duration report_gap_max = 90s;
  /// An absence of this length erases the account's uptime.
  static constexpr Duration entry_lifetime = 24h;
  /// About 50 MB. Further accounts have no uptime until entries expire.
  static constexpr std::size_t entries_max = 1'000'000;

  /// Returns the account's uptime, this report included.
  Duration add_report(Duration time, UserId user) {
    if (entries_.size() >= entries_max && !entries_.contains(user)) {
      return {};
    }
    Entry& entry = entries_.try_emplace(user, Entry{time}).first->second;
    const Duration gap = time - std::exchange(entry.report_time, time);
    entry.uptime += gap <= report_gap_max ? gap : Duration{};
    return entry.uptime;
  }

  Duration get_uptime(UserId user) const {
    const auto entry = entries_.find(user);
    return entry == entries_.end() ? Duration{} : entry->second.uptime;
  }

  void erase_entry(UserId user) { entries_.erase(user); }
  /// Linear in the table's size.
  void erase_expired_entries(Duration time) {
    absl::erase_if(entries_, [&](const auto& entry) {
      return time - entry.second.report_time > entry_lifetime;
    });
  }

 private:
  struct Entry {
    Duration report_time{};
    Duration uptime{};
  };

  absl::flat_hash_map<UserId, Entry> entries_;
};

}  // namespace cedarline::directory
