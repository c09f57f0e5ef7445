#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace cedarline::presence {

/// Judges from the offers of its neighbors whether a new member has loaded its group's records.
/// Once that holds after first_offer_timeout, no false offer can take the member out of service.
class LoadTracker {
 public:
  /// An offer with this many unknown users is part of a table transfer.
  static constexpr std::size_t transfer_offer_size_min = 25;

  explicit LoadTracker(TimePoint now) : start_time_(now), end_time_(now + idle_timeout) {}

  void handle_offer(TimePoint now, std::size_t unknown_user_count, std::size_t sender_record_count,
                    std::size_t own_record_count) {
    // While a large table grows, every offer has unknown users, because they are new to all
    // members.
    const bool are_counts_sufficient =
        own_record_count >= large_table_size_min && sender_record_count > 0;
    // The tolerance is for the gossip delay in a growing table.
    const bool lacks_records =
        (unknown_user_count >= transfer_offer_size_min && !are_counts_sufficient) ||
        sender_record_count >= own_record_count + own_record_count / 20 + transfer_offer_size_min;
    if (lacks_records && (is_loading(now) || now < start_time_ + first_offer_timeout)) {
      end_time_ = std::min(now + idle_timeout, start_time_ + duration_max);
    }
  }

  bool is_loading(TimePoint now) const { return now < end_time_; }
  /// Returns whether the member's pollers would be better served by any other member.
  bool is_loading_slowly(TimePoint now) const {
    return is_loading(now + idle_timeout / 2) && now >= start_time_ + idle_timeout;
  }

 private:
  static constexpr std::size_t large_table_size_min = 1000;
  static constexpr Duration idle_timeout = 8s;
  /// In a large pool, a new member takes a while to find its group.
  static constexpr Duration first_offer_timeout = 30s;
  static constexpr Duration duration_max = 10min;

  TimePoint start_time_;
  TimePoint end_time_;
};

}  // namespace cedarline::presence
