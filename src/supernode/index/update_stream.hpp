#pragma once

#include <absl/container/btree_map.h>

#include "base/lazy.hpp"
#include "protocol/presence/update.hpp"
#include "supernode/index/record_table.hpp"

namespace cedarline::presence {

/// For estimates of a backlog, in bytes.
inline constexpr std::size_t update_size_mean = 250;

/// About 150 complete records for each round trip.
inline constexpr std::uint32_t batches_in_flight_max = 48;

/// The base of a receiver that holds no record, and waits to be told whether there is one.
inline constexpr Version awaited_version = {Epoch{}, 1};

/// The updates that are due to one receiver. It queues users, not records, so any number of changes
/// to one record cost one entry and one update. A round sends each user at most once, and starts
/// when the previous round has been acknowledged, so two updates of one user are never reordered.
class UpdateStream {
 public:
  explicit UpdateStream(Granularity granularity) : granularity_(granularity) {}

  /// Queues `user`, of whom the receiver holds `base` unless an update is already due.
  void mark_changed(UserId user, const Version& base);
  void erase_user(UserId user);
  /// Each queues again what was deferred because the source could not tell whether it was absent.
  void resume_user(UserId user);
  void resume_users();

  std::size_t get_pending_count() const { return queues_->pending.size(); }
  bool is_empty() const { return !queues_.is_allocated(); }
  bool is_round_open() const { return in_flight_count_ > 0; }
  bool can_send() const;
  /// Returns whether the last batch has ended a pass over all queued users.
  bool is_pass_complete() const { return is_pass_complete_; }
  /// Returns whether the next batch begins such a pass.
  bool is_pass_start() const { return is_pass_complete_ && !is_round_open(); }

  /// Returns the next batch, which must be acknowledged unless it is empty. Requires can_send.
  Bytes take_batch(const RecordSource& source);
  void acknowledge_batch() { --in_flight_count_; }
  std::uint32_t get_round() const { return round_; }
  /// Returns the difference between the digests of `source` and of what has been sent.
  Digest compute_unsent_digest(const RecordSource& source) const;

 private:
  /// Disjoint maps to the version that the receiver holds.
  struct Queues {
    absl::btree_map<UserId, Version> pending;
    absl::btree_map<UserId, Version> deferred;

    bool empty() const { return pending.empty() && deferred.empty(); }
  };

  /// Returns false if `batch` has no room for the update.
  bool append_change(Bytes& batch, UserId user, const RecordSource& source, const Version& base);

  Lazy<Queues> queues_;
  UserId last_sent_user_{};
  std::uint32_t round_ = 0;
  std::uint8_t in_flight_count_ = 0;
  bool is_pass_complete_ = true;
  Granularity granularity_;
};

}  // namespace cedarline::presence
