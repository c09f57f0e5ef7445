#pragma once

#include <functional>

#include <absl/functional/function_ref.h>

#include "base/shared_rate_limiter.hpp"
#include "supernode/index/feed.hpp"
#include "supernode/index/former_attachment_table.hpp"
#include "supernode/index/membership.hpp"

namespace cedarline::presence {

/// About 60 records each at 8 million users, so the versions of a bucket fit in one message.
inline constexpr std::size_t bucket_count = 256;

/// A member's copy of its group's records, with a digest of the live ones in each of bucket_count
/// equal parts of the hosted range. A user's first record is verified only before its use; one
/// that replaces another is verified at once, so a forged record never displaces a true one.
class ReplicaStore {
 public:
  using TakeoverHandler = std::function<void(TimePoint now, const crypto::Ticket& newer_ticket)>;

  /// `feed` is told of every change, and `handle_takeover` of each newer session that replaces the
  /// live record of one of this supernode's own clients.
  ReplicaStore(overlay::Context& context, const Membership& membership, Feed& feed,
               TakeoverHandler handle_takeover)
      : context_(context),
        membership_(membership),
        feed_(feed),
        handle_takeover_(std::move(handle_takeover)) {}

  const RecordTable& get_records() const { return records_; }
  /// Verifies the held record, and discards it if it is forged.
  const RecordEntry* find_verified_entry(UserId user);

  /// For pollers and lookups. An invisible user appears to have signed out when it turned
  /// invisible, whatever it has published since.
  const RecordEntry* find_visible_entry(UserId user) const;

  /// Returns the leases of the last record of `user` if that was visible, and is detached or
  /// erased. They may be forged.
  Leases find_former_leases(UserId user) const;

  /// Stores the record in `update` if it is newer, applicable and not found forged. `sender` is
  /// charged for the verification; account 0 for a repair, which this member has requested.
  bool store_record(TimePoint now, const Sender& sender, Update update,
                    bool may_defer_verification);
  /// Returns false too if `sender` has used up its verifications.
  bool try_verify_update(TimePoint now, const Sender& sender, const Update& update);
  /// Sets the detached bit of the record of `user`, unless that is newer than `version`.
  bool detach_record(UserId user, const Version& version);
  /// Applies a batch from another member of the group. `unused_counts` may be empty.
  void apply_batch(TimePoint now, const Sender& sender, ByteView batch,
                   std::span<const std::uint32_t> unused_counts);

  /// The hosted range as of the last sweep.
  Range get_range() const { return range_; }
  std::size_t get_bucket_index(UserId user) const {
    return (get_position(user) - range_.first) / get_bucket_width();
  }
  Range get_bucket_range(std::size_t index) const;
  Digest get_bucket_digest(std::size_t index) const { return digests_[index]; }

  /// Computes the digests anew, and calls `visit_live_record`. If `is_aging`, which must be so once
  /// in each sweep_interval, it first hides the records that have lapsed and erases unused ones.
  void sweep_records(TimePoint now, bool is_aging,
                     absl::FunctionRef<void(const Record&)> visit_live_record);

 private:
  using Digests = std::array<Digest, bucket_count>;

  Position get_bucket_width() const { return (range_.last - range_.first) / bucket_count + 1; }
  void toggle_digest(Digests& digests, UserId user, const Version& state) const;
  /// `previous` and `current` may be null.
  void handle_change(UserId user, const RecordEntry* previous, const RecordEntry* current);
  void update_lapse(RecordEntry& entry);
  /// Returns whether `entry` is to be erased.
  bool age_entry(TimePoint now, RecordEntry& entry);

  overlay::Context& context_;
  const Membership& membership_;
  Feed& feed_;
  TakeoverHandler handle_takeover_;
  RecordTable records_;
  /// The records that invisible ones have replaced, hidden, until they expire like detached ones.
  RecordTable last_visible_records_;
  FormerAttachmentTable former_attachments_;
  Range range_;
  Digests digests_{};
  SharedRateLimiter verification_limiter_;
};

}  // namespace cedarline::presence
