#pragma once

#include "supernode/index/replica_store.hpp"

namespace cedarline::presence {

/// Keeps a member's records equal to its group's, whatever broadcasts it has missed. It compares
/// bucket digests twice with a random partner, pulls the buckets that differed both times, and
/// draws another partner. A new member loads the group's records in the same way.
class AntiEntropy {
 public:
  AntiEntropy(Random& random, Messenger& messenger, Membership& membership, ReplicaStore& store)
      : random_(random), messenger_(messenger), membership_(membership), store_(store) {}

  void run_maintenance(TimePoint now);
  /// Requests a part of the bucket that has been unconfirmed for longest. Returns false if none is
  /// due.
  bool send_repair(TimePoint now);

  pb::Response handle_comparison(const pb::RangeQuery& query) const;
  pb::Response handle_repair(TimePoint now, const pb::RangeQuery& query, bool is_sender_loading);

  /// Returns how overdue the confirmation of the oldest bucket is; loading_delay before the first.
  Duration get_staleness() const { return staleness_; }
  /// The same for the bucket of `user`.
  Duration get_staleness(UserId user) const;
  /// Returns whether this member has started without a loaded partner, so recently that clients may
  /// not have published again.
  bool is_cold_start() const {
    return !has_loaded_source_ && membership_.is_handover_open(maintenance_time_);
  }
  void end_cold_start() { has_loaded_source_ = true; }

 private:
  struct Bucket {
    /// When it last held all that a partner did.
    TimePoint confirmation_time = TimePoint::min();
    /// The part from its first position that the current repair has covered.
    Position repaired_width = 0;
    std::uint8_t mismatch_count = 0;
    bool is_request_in_flight = false;
  };

  bool is_loading() const { return staleness_ >= loading_delay; }
  Duration compute_staleness(TimePoint confirmation_time) const;
  Lease select_source(TimePoint now);
  void send_comparison(TimePoint now);
  void handle_digests(TimePoint request_time, std::uint32_t salt, ByteView digests);
  void handle_repair_response(TimePoint now, std::size_t index, Range range,
                              const pb::Response* response);
  std::uint16_t compute_short_digest(std::size_t index, std::uint32_t salt) const;
  static void confirm_bucket(Bucket& bucket, TimePoint time);

  Random& random_;
  Messenger& messenger_;
  Membership& membership_;
  ReplicaStore& store_;
  std::array<Bucket, bucket_count> buckets_{};
  Range range_;
  Lease partner_{};
  bool has_loaded_source_ = false;
  /// The answered comparisons with partner_.
  int comparison_count_ = 0;
  TimePoint comparison_time_ = TimePoint::min();
  TimePoint maintenance_time_;
  Duration staleness_ = loading_delay;
  /// Grows by one with each answered repair, and halves at a refusal.
  std::size_t window_size_ = 1;
  std::size_t in_flight_count_ = 0;
  /// Set until the next maintenance, by a refusal or when no repair is due.
  bool is_paused_ = false;
  /// For answers to loaded members and to loading ones, so that a load delays no repair.
  std::array<RateLimiter, 2> repair_limiters_;
};

}  // namespace cedarline::presence
