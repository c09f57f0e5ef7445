#pragma once

#include <array>
#include <atomic>

#include "directory/store/digest_comparison.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// A copy of an unconfirmed store must not count as a second vote for its digest. With this mark it
/// reports none, until a majority of the others has that digest, or no other store could differ.
void mark_unconfirmed_copy(const std::filesystem::path& store_path);

/// Checks an open store against its checksums and against the other replicas. Its methods run on
/// different threads, and throw CorruptStoreError.
class StoreChecker {
 public:
  StoreChecker(ReplicaState& state, RocksStore& store);

  /// Verifies the store at full speed unless it is verified, and then scrubs it periodically.
  void scrub_periodically(const std::stop_token& stop_token);
  void request_digests_periodically(const std::stop_token& stop_token);
  /// Called periodically. Requests the first comparison of digests, for which clients wait. A
  /// majority may have no store, so the wait times out, but resumes if a digest differs.
  void poll_first_comparison(TimePoint now, const recovery::ClusterView& view);
  void describe_comparison(recovery::StoreStatus& status) const;

  /// Called in log order by the store's writer. Returns false unless `entry` is a DigestEntry,
  /// whose revision it commits.
  bool apply_digest_entry(const etcd::Entry& entry);

 private:
  /// Whether each other replica has reported the own digest, or has no store that could outvote it.
  bool is_undisputed(const recovery::ClusterView& view) const;
  void remove_copy_mark();
  void track_agreement(const DigestEntry& report, DigestVerdict verdict,
                       std::uint32_t majority_size);
  bool is_comparison_pending() const;
  bool has_mismatch() const { return has_live_mismatch_ || replayed_mismatches_ != 0; }
  void record_mismatch(const DigestEntry& report);
  void clear_replayed_mismatch(std::uint64_t replica_index);

  ReplicaState& state_;
  RocksStore& store_;
  DigestComparison comparison_;
  std::atomic<bool> is_unconfirmed_copy_;
  std::atomic<bool> is_confirmed_ = false;
  bool has_timed_out_ = false;
  /// A differing report was applied while the store was caught up.
  std::atomic<bool> has_live_mismatch_ = false;
  /// One bit for each replica whose differing report was applied during a catch-up. An operator may
  /// have removed that store since, so the bit lasts only while its replica may still have it.
  std::atomic<std::uint32_t> replayed_mismatches_ = 0;
  // As in StoreStatus.
  std::array<std::atomic<std::uint64_t>, peer_address_count_max> agreed_revisions_{};
  std::atomic<std::uint32_t> differing_replicas_ = 0;
  TimePoint comparison_deadline_ = no_deadline;
  TimePoint next_request_time_ = TimePoint::min();
};

}  // namespace cedarline::directory
