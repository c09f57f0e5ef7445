#include "directory/store/wal_gap_filter.hpp"

#include "directory/store/commit_record.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

struct CommitRecordReader final : rocksdb::WriteBatch::Handler {
  rocksdb::Status PutCF(std::uint32_t, const rocksdb::Slice& key,
                        const rocksdb::Slice& value) override {
    if (key.empty()) {
      record_value = value.ToStringView();
    }
    return rocksdb::Status::OK();
  }

  /// Absent in the empty batch that RocksDB writes after a recovery.
  std::optional<std::string_view> record_value;
};

}  // namespace

rocksdb::WalFilter::WalProcessingOption WalGapFilter::LogRecordFound(
    unsigned long long, const std::string&, const rocksdb::WriteBatch& batch, rocksdb::WriteBatch*,
    bool*) {
  const auto sequence = wire::Reader(as_byte_view(batch.Data())).read<std::uint64_t>();
  if (sequence != next_sequence_.value_or(sequence)) {
    return WalProcessingOption::kStopReplay;
  }
  next_sequence_ = sequence + batch.Count();
  if (CommitRecordReader reader; batch.Iterate(&reader).ok() && reader.record_value) {
    last_commit_number_ = get_commit_number(*reader.record_value);
    first_commit_number_ = first_commit_number_.value_or(last_commit_number_);
  }
  if (!flushed_commit_number_) {
    return WalProcessingOption::kIgnoreCurrentRecord;
  }
  return has_gap_after(*flushed_commit_number_) ? WalProcessingOption::kStopReplay
                                                : WalProcessingOption::kContinueProcessing;
}

std::uint64_t WalGapFilter::get_recoverable_commit_number(
    std::uint64_t flushed_commit_number) const {
  return has_gap_after(flushed_commit_number)
             ? flushed_commit_number
             : std::max(flushed_commit_number, last_commit_number_);
}

}  // namespace cedarline::directory
