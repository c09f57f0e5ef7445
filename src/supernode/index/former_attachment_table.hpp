#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "protocol/presence/record.hpp"

namespace cedarline::presence {

using Leases = std::array<Lease, attachments_max>;

/// The leases of users whose records have been erased. A device that restarts attaches to one of
/// its former supernodes, so an invite can wait for it there.
class FormerAttachmentTable {
 public:
  /// Covers the restart of a machine that installs a patch.
  static constexpr Duration retention = 10min;
  /// In about 2.5 MB, half of a group at 30 million users. Past it, the oldest entry goes.
  static constexpr std::size_t entries_max = 16'384;

  void add_leases(TimePoint now, UserId user, const Leases& leases) {
    entries_[user] = {leases, now + retention};
    expiries_.emplace_back(now + retention, user);
    erase_expired(now);
  }

  void erase_leases(UserId user) { entries_.erase(user); }

  Leases find_leases(UserId user) const {
    const auto entry = entries_.find(user);
    return entry != entries_.end() ? entry->second.leases : Leases{};
  }

  void erase_expired(TimePoint now) {
    while (!expiries_.empty() &&
           (expiries_.front().first <= now || expiries_.size() > entries_max)) {
      const auto [expiry, user] = expiries_.front();
      expiries_.pop_front();
      if (const auto entry = entries_.find(user);
          entry != entries_.end() && entry->second.expiry == expiry) {
        entries_.erase(entry);
      }
    }
  }

 private:
  struct Entry {
    Leases leases{};
    TimePoint expiry;
  };

  absl::flat_hash_map<UserId, Entry> entries_;
  /// The oldest first.
  std::deque<std::pair<TimePoint, UserId>> expiries_;
};

}  // namespace cedarline::presence
