#pragma once

#include <optional>

#include <rocksdb/wal_filter.h>
#include <rocksdb/write_batch.h>

namespace cedarline::directory {

/// RocksDB replays its WAL across a gap: a power loss can keep a newer file and cut the one before
/// it at a record boundary, and a truncated MANIFEST omits the table file that precedes the WAL.
/// This ends the replay at a gap, so that the store is at an earlier commit.
class WalGapFilter final : public rocksdb::WalFilter {
 public:
  /// `flushed_commit_number` is that of the table files. Without it, no record is applied.
  explicit WalGapFilter(std::optional<std::uint64_t> flushed_commit_number = std::nullopt)
      : flushed_commit_number_(flushed_commit_number) {}

  const char* Name() const override { return "WalGapFilter"; }
  WalProcessingOption LogRecordFound(unsigned long long, const std::string&,
                                     const rocksdb::WriteBatch& batch, rocksdb::WriteBatch*,
                                     bool*) override;

  /// Returns the commit to which the records so far lead from `flushed_commit_number`.
  std::uint64_t get_recoverable_commit_number(std::uint64_t flushed_commit_number) const;

 private:
  bool has_gap_after(std::uint64_t commit_number) const {
    return first_commit_number_.value_or(0) > commit_number + 1;
  }

  std::optional<std::uint64_t> flushed_commit_number_;
  std::optional<std::uint64_t> next_sequence_;
  std::optional<std::uint64_t> first_commit_number_;
  std::uint64_t last_commit_number_ = 0;
};

}  // namespace cedarline::directory
