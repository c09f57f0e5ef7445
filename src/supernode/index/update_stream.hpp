#pragma once

#include <absl/container/btree_map.h>

#include "base/lazy.hpp"
#include "protocol/presence/record_pool.hpp"
#include "protocol/presence/update.hpp"

namespace cedarline::presence {

/// Leaves room for the other fields of the response to a poll.
inline constexpr std::size_t small_batch_updates_max = 2;

class RecordSource {
 public:
  virtual ~RecordSource() = default;
  /// Returns null if the record is absent.
  virtual const Record* find_record(UserId user) const = 0;
  /// Requires that the record is present.
  virtual SharedRecord get_shared_record(UserId user) const {
    return SharedRecord(*find_record(user));
  }
  /// Returns whether the absent record of `user` has lapsed at `version` or a higher one.
  virtual bool is_lapsed(UserId /*user*/, const Version& /*version*/) const { return false; }
  /// Returns whether an absent record may only be late, so that it must not be reported yet.
  virtual bool is_incomplete() const { return false; }
};

/// The updates that are due to one receiver. It queues users, not records, so any number of changes
/// to one record cost one entry and one update.
class UpdateStream {
 public:
  /// Omits the changes of leases alone, except in the record of `client`, which is the receiver.
  void set_client(UserId client) { client_ = client; }

  /// Queues `user`, whose record had `previous_version` before it changed.
  void mark_changed(UserId user, const Version& previous_version);
  void erase_user(UserId user);
  /// Queues the absences that were not reported while the source was incomplete.
  void queue_unreported_absences();

  bool is_empty() const { return get_pending_count() == 0; }
  std::size_t get_pending_count() const { return queues_->pending.size(); }
  bool is_idle() const { return is_empty() && in_flight_count_ == 0; }
  bool can_send() const;
  /// Returns whether nothing is in flight, and the queued updates fill at most part of one batch.
  bool has_only_small_batch() const;

  /// Returns the next batch, which must be acknowledged unless it is empty. Requires can_send.
  Bytes take_batch(const RecordSource& source);
  void acknowledge_batch();
  /// Returns the round of the latest batch. A round has at most one update of each user.
  std::uint64_t get_round() const { return round_; }

 private:
  struct Queues {
    /// The version that the receiver holds of each queued user.
    absl::btree_map<UserId, Version> pending;
    /// The same, of each user that has been reported absent.
    absl::btree_map<UserId, Version> absent;
    /// The same, of each user that an incomplete source lacked. Disjoint from `pending`.
    absl::btree_map<UserId, Version> unreported;

    bool empty() const { return pending.empty() && absent.empty() && unreported.empty(); }
  };

  bool needs_record(const Record& record, const Version& base) const;
  /// Returns false if `batch` has no room for the update.
  bool append_change(Bytes& batch, UserId user, const RecordSource& source, const Version& base);

  /// Allocated only while one of them has an entry.
  Lazy<Queues> queues_;
  /// The last user of the batches in flight. Only later users may join them, so two updates of one
  /// user are never reordered.
  UserId last_sent_user_{};
  UserId client_{};          ///< 0 if the receiver is a supernode.
  std::uint32_t round_ = 0;  ///< At one for each round trip, it outlasts any stream.
  std::uint8_t in_flight_count_ = 0;
  bool is_wrapped_batch_in_flight_ = false;
};

}  // namespace cedarline::presence
