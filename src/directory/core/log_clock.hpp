#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "directory/core/log_entry.hpp"
#include "directory/core/storage.hpp"

namespace cedarline::directory {

struct ProcessIdentity {
  /// See DirectoryConfig.
  std::uint64_t boot_clock_id = 0;
  /// That of this process's batches.
  std::uint64_t proposer_id = 0;
};

/// A clock that the replicas share to within the log's latency: the highest time in any batch, plus
/// the local time since. It dates cookies, retry slots and logins; epochs and the permit wait do
/// not depend on it.
///
/// Within an *era* it misses no time. A replica whose host has rebooted knows only a lower bound,
/// until a replica with an exact clock commits a batch after its own first. If none does, it starts
/// the next era, and an unknown time is missing between the two. A replica that returns later
/// with an exact clock of the earlier era reports that time through the log. Thread-safe.
class LogClock {
 public:
  LogClock(TimePoint now, KeyValueStore& store, const ProcessIdentity& identity);

  void restore_snapshot(TimePoint now, const proto::PoolSnapshot& snapshot, bool is_own);
  void fill_snapshot(proto::PoolSnapshot& snapshot);
  bool is_snapshot_outdated() const { return is_snapshot_outdated_; }

  /// Returns by how much the batch advances the log's time.
  Duration apply_header(TimePoint now, const BatchHeader& header);
  void stamp_header(TimePoint now, BatchHeader& header) const;
  /// Returns the header of the ClockStatus::earlier_era batch that is to follow `header`, if any.
  std::optional<BatchHeader> stamp_earlier_era(TimePoint now, const BatchHeader& header) const;

  Duration get_time(TimePoint now) const { return now - origin_.load(); }
  /// Returns nothing while this replica knows only a lower bound.
  std::optional<LogDate> find_exact_date(TimePoint now) const;
  /// Returns how much time is missing between `era` and the current one, if that is known.
  std::optional<Duration> find_missed_time(ClockEra era) const;
  /// Returns false while the applied batches are old, or may be.
  bool is_log_current(TimePoint now) const;
  /// Returns whether some replica waits for further batches to get an exact clock.
  bool is_exact_clock_needed() const;
  /// A function of the log alone.
  ClockEra get_era() const { return era_; }

 private:
  struct EarlierClock {
    ClockEra era = 0;
    TimePoint origin;
  };

  void begin_era(TimePoint now, const BatchHeader& header);
  void record_missed_time(const BatchHeader& header);
  void set_exact(bool is_exact);

  KeyValueStore& store_;
  const ProcessIdentity identity_;
  std::atomic<TimePoint> origin_;
  std::atomic<ClockEra> era_;
  std::atomic<bool> is_snapshot_outdated_ = false;

  mutable std::mutex mutex_;
  bool is_exact_ = false;
  Duration last_batch_time_{};
  std::optional<TimePoint> last_own_batch_time_;
  /// How long this process's batches have committed without an exact one among them.
  Duration search_duration_{};
  /// The last exact clock that a new era has replaced.
  std::optional<EarlierClock> earlier_clock_;
  BatchHeader last_header_;
  std::map<ClockEra, Duration> missed_times_;
};

}  // namespace cedarline::directory
