#pragma once

#include <algorithm>
#include <bit>

#include <absl/container/flat_hash_map.h>

#include "directory/core/uptime_record.hpp"

namespace cedarline::directory {

/// For each account, the time that this replica has seen it report as a candidate or supernode.
/// No claim of the peer enters it, and it cannot exceed the account's age. The store has each
/// uptime to within a factor of two, and to within an hour.
class UptimeTable {
 public:
  /// Candidates report at least every 75 s. A longer gap is downtime.
  static constexpr Duration report_gap_max = 90s;
  /// An absence of this length erases the account's uptime.
  static constexpr Duration entry_lifetime = 24h;
  /// About 200 MB. Further accounts have no uptime until entries expire.
  static constexpr std::size_t entries_max = 4'000'000;

  /// With a null `store`, a restart loses the uptimes.
  explicit UptimeTable(KeyValueStore* store = nullptr) : store_(store) {
    if (store != nullptr) {
      store->scan_prefix(
          std::array{to_underlying(KeyPrefix::uptime)}, [this](ByteView key, ByteView value) {
            entries_[UserId{get_key_number(key)}] = {-2 * report_gap_max, decode_uptime(value)};
          });
    }
  }

  /// Returns the account's uptime, this report included.
  Duration add_report(Duration time, UserId user) {
    if (entries_.size() >= entries_max && !entries_.contains(user)) {
      return {};
    }
    Entry& entry = entries_.try_emplace(user, Entry{time}).first->second;
    const Duration gap = time - std::exchange(entry.report_time, time);
    const std::int64_t previous_step = get_storage_step(entry.uptime);
    entry.uptime += gap <= report_gap_max ? gap : Duration{};
    if (store_ != nullptr && get_storage_step(entry.uptime) != previous_step) {
      store_->put_value(make_uptime_key(user), encode_uptime(entry.uptime));
    }
    return entry.uptime;
  }

  Duration get_uptime(UserId user) const {
    const auto entry = entries_.find(user);
    return entry == entries_.end() ? Duration{} : entry->second.uptime;
  }

  void erase_entry(UserId user) {
    if (const auto node = entries_.extract(user);
        node && store_ != nullptr && get_storage_step(node.mapped().uptime) > 0) {
      store_->erase_value(make_uptime_key(user));
    }
  }
  /// Linear in the table's size.
  void erase_expired_entries(Duration time) {
    std::vector<UserId> users;
    for (const auto& [user, entry] : entries_) {
      if (time - entry.report_time > entry_lifetime) {
        users.push_back(user);
      }
    }
    std::ranges::sort(users);
    std::ranges::for_each(users, std::bind_front(&UptimeTable::erase_entry, this));
  }

 private:
  struct Entry {
    Duration report_time{};
    Duration uptime{};
  };

  /// Rises at 1, 2, 4 and so on to 32 minutes, and then each hour.
  static std::int64_t get_storage_step(Duration uptime) {
    const auto minutes = static_cast<std::uint64_t>(std::min<Duration>(uptime, 1h) / 1min);
    return static_cast<std::int64_t>(std::bit_width(minutes)) + uptime / 1h;
  }

  KeyValueStore* store_;
  absl::flat_hash_map<UserId, Entry> entries_;
};

}  // namespace cedarline::directory
