// Keeps a witness's key and state in two records: a snapshot, and the changes since. One write is
// in progress at a time, and covers all changes that precede it. If either record is lost, damaged
// or copied, the key is discarded with the state: the witness would otherwise be rolled back.
#pragma once

#include <deque>

#include "overlay/environment.hpp"
#include "witness/witness_state.hpp"

namespace cedarline::witness {

/// Returns the key in `records`, whether or not its state is usable.
std::optional<crypto::Key> load_key_seed(overlay::StateStore& records);

class WitnessStore {
 public:
  using SyncCallback = std::function<void()>;

  /// Loads the records, or derives a new key from `new_seed`, which is secret.
  WitnessStore(const overlay::Environment& environment, const crypto::Key& new_seed);

  const crypto::SigningKeyPair& get_keys() const { return keys_; }
  /// Returns the seed of a key that this process has discarded, if it was stored at this location.
  /// The original of a copy from another location may still sign.
  const std::optional<crypto::Key>& get_erased_seed() const { return erased_seed_; }
  /// Returns whether this process has synced the key, and its last write has succeeded.
  bool is_writable() const { return is_writable_; }

  WitnessState& get_state() { return state_; }

  /// Call after each change of the state that a later sync must cover.
  void mark_changed() { ++change_count_; }
  /// Changes are numbered from 1.
  std::uint64_t get_next_change_number() const { return change_count_ + 1; }
  bool is_synced(std::uint64_t change_number) const { return change_number <= synced_count_; }
  /// Calls `callback`, perhaps at once, when all marked changes are durable. It is dropped if the
  /// write fails, or if too many wait.
  void sync_changes(TimePoint now, SyncCallback callback);

 private:
  struct Waiter {
    std::uint64_t change_count = 0;
    SyncCallback callback;
  };

  bool load_records(const proto::StoredState& changes);
  void discard_records(const proto::StoredState& changes);
  void start_write(TimePoint now);
  void commit_changes(TimePoint now, const proto::StoredState& changes, std::uint64_t change_count);
  void commit_record(TimePoint now, overlay::StateKey key, const proto::StoredState& record,
                     const std::function<void(TimePoint)>& on_durable);

  overlay::StateStore& records_;
  crypto::SigningKeyPair keys_;
  std::optional<crypto::Key> erased_seed_;
  WitnessState state_;
  std::uint64_t generation_ = 0;
  /// The loaded records may not be durable yet, so the start counts as a change.
  std::uint64_t change_count_ = 1;
  std::uint64_t synced_count_ = 0;
  std::deque<Waiter> waiters_;
  TimePoint retry_time_ = TimePoint::min();
  bool is_writable_ = false;
  bool is_writing_ = false;
  /// A snapshot that has failed may still be written, and then supersedes the changes.
  bool is_snapshot_open_ = false;
};

}  // namespace cedarline::witness
