#pragma once

#include <atomic>

#include "directory/store/digest_comparison.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Checks an open store against its checksums and against the other replicas. Its methods run on
/// different threads, and throw CorruptStoreError.
class StoreChecker {
 public:
  StoreChecker(ReplicaState& state, RocksStore& store) : state_(state), store_(store) {}

  /// Verifies the store at full speed unless it is verified, and then scrubs it periodically.
  void scrub_periodically(const std::stop_token& stop_token);
  void request_digests_periodically(const std::stop_token& stop_token);
  /// Called periodically. Returns whether clients must wait for the first comparison of digests,
  /// which it requests. A majority may have no store, so the wait times out unless a digest
  /// differs.
  bool poll_first_comparison(TimePoint now, const recovery::ClusterView& view);

  /// Called in log order by the store's writer. Returns false unless `entry` is a DigestEntry,
  /// whose revision it commits.
  bool apply_digest_entry(const etcd::Entry& entry);

 private:
  ReplicaState& state_;
  RocksStore& store_;
  DigestComparison comparison_;
  std::atomic<bool> is_comparison_pending_ = true;
  std::atomic<bool> has_mismatch_ = false;
  TimePoint comparison_deadline_ = no_deadline;
  TimePoint next_request_time_ = TimePoint::min();
};

}  // namespace cedarline::directory
