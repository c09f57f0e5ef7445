#pragma once

#include <mutex>

#include "directory/store/certificate_rules.hpp"
#include "directory/supervisor/replica_state.hpp"

namespace cedarline::directory {

/// Does not block. Starts a comparison of digests, unless the local member is no voter.
void append_digest_request(const ReplicaState& state);

/// Checks an open store against its checksums and against the log's certificates. Its methods run
/// on different threads, and throw CorruptStoreError.
class StoreChecker {
 public:
  StoreChecker(ReplicaState& state, RocksStore& store) : state_(state), store_(store) {}

  /// Verifies the store at full speed unless it is verified, and then scrubs it periodically.
  void scrub_periodically(const std::stop_token& stop_token);
  void request_digests_periodically(const std::stop_token& stop_token);
  /// Called periodically. Requests a comparison while clients wait for one: after the open, if a
  /// majority can vote, and while another store differs.
  void poll_comparison(TimePoint now, const recovery::ClusterView& view);
  void describe_comparison(recovery::StoreStatus& status) const;

  /// Called in log order by the store's writer. Returns false unless `entry` is a DigestEntry,
  /// whose revision it commits.
  bool apply_digest_entry(const etcd::Entry& entry);

 private:
  /// Returns the own report, if the store is caught up.
  std::optional<DigestEntry> apply_request(std::uint64_t revision, const DigestEntry& request,
                                           const recovery::ClusterView& view);
  void apply_report(const DigestEntry& report, bool is_caught_up);
  bool has_new_certificate() const { return certification_.certified_revision() > open_revision_; }
  bool is_comparison_pending() const;

  ReplicaState& state_;
  RocksStore& store_;
  const std::uint64_t open_revision_ = store_.get_position().revision();
  TimePoint next_request_time_ = TimePoint::min();

  mutable std::mutex mutex_;
  Certification certification_ = store_.get_certification();
  /// The store has been caught up while no majority could vote, so the log's certificate suffices.
  bool is_first_comparison_waived_ = false;
  /// The replicas whose differing report was applied while the store was caught up. The loss of
  /// such a store ends the dispute only after a restart, which is how an operator decides one.
  std::uint32_t live_differences_ = 0;
};

}  // namespace cedarline::directory
