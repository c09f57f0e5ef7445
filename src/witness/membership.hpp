// A witness's state for one roster.
#pragma once

#include <vector>

#include "base/random.hpp"
#include "protocol/witness/roster.hpp"

namespace cedarline::witness {

/// A lease is never stored, so a restart ends it and voids its nonce.
class Lease {
 public:
  /// Returns the nonce that a renewal must name. The lease counts from its first return.
  std::uint64_t offer_nonce(TimePoint now, Random& random);
  /// The lease of a provisional roster ends with its short part.
  void handle_renewal(std::uint64_t nonce, bool is_provisional = false);

  /// Absent before this process's first renewal.
  std::optional<TimePoint> get_expiry() const { return expiry_; }
  Duration get_remaining_time(TimePoint now) const {
    return std::max(expiry_.value_or(now), now) - now;
  }
  bool is_short(TimePoint now) const { return now < short_expiry_; }

 private:
  std::uint64_t nonce_ = 0;
  TimePoint nonce_time_;
  std::optional<TimePoint> expiry_;
  TimePoint short_expiry_ = TimePoint::min();
};

/// Tracks the pages of a table until they cover a range.
class TableDownload {
 public:
  explicit TableDownload(const UserRange& range) : remaining_(range) {}

  /// Returns the lowest position of the pages once they cover the range.
  std::optional<std::uint64_t> add_page(const UserRange& range, std::uint64_t position);
  UserId get_next_user() const { return remaining_.first; }

 private:
  struct Page {
    UserRange range;
    std::uint64_t position = 0;
  };

  UserRange remaining_;
  std::uint64_t position_ = UINT64_MAX;
  /// Those that have overtaken an earlier one.
  std::vector<Page> early_pages_;
};

struct Membership {
  UserRange range;
  /// The table of `range` has every floor through this position.
  std::optional<std::uint64_t> table_position;
  bool has_successor = false;
  /// Some process has had a lease, so the directory has not abandoned the roster at its creation.
  bool was_leased = false;
  /// See Directive.retirement_mark.
  std::uint32_t retirement_mark = 0;

  // The rest is not stored.
  std::optional<TableDownload> download;
  Lease lease;
  TimePoint signature_time = TimePoint::min();
  /// For how long the directory has been reachable without sending a directive.
  Duration silence_duration{};
};

}  // namespace cedarline::witness
