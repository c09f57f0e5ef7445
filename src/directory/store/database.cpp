#include "directory/store/database.hpp"

#include <utility>

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/rate_limiter.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include "base/result.hpp"
#include "directory/store/rocks_store.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

constexpr const char* position_key = "";
constexpr char position_format_version = 2;
constexpr double filter_bits_per_key = 10;
/// Replicas apply the same log, so they all compact at once, and no quorum hides a busy disk.
constexpr std::int64_t write_bytes_per_second_per_job = std::int64_t{24} << 20;
constexpr std::int64_t write_refill_period_us = 10'000;
/// Freeing blocks also delays the log's syncs. Each byte is freed twice: from the WAL, and from a
/// table file.
constexpr std::int64_t deleted_bytes_per_second_per_job = 2 * write_bytes_per_second_per_job;
constexpr std::uint64_t deletion_chunk_size = std::uint64_t{4} << 20;
/// Deletion is not paced while its backlog exceeds this share of the table files' size.
constexpr double deletion_backlog_ratio_max = 1;
/// Absorbs a burst while the paced flushes catch up.
constexpr int write_buffer_count = 4;

constexpr const char* queue_family_name = "queue";
/// A flush of the queue delays the log's syncs, so it is short.
constexpr std::size_t queue_write_buffer_size = std::size_t{16} << 20;
constexpr int queue_write_buffer_count = 16;
/// The queue fills the shared WAL, whose files are kept until the default family is flushed too.
constexpr std::uint64_t wal_size_max = std::uint64_t{256} << 20;

/// Debian's RocksDB has assertions, and its own logger fails one when it writes to a full disk for
/// the second time. Every error also reaches the caller as a status.
class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char*, va_list) override {}
};

/// A power loss can keep a newer WAL file and cut the one before it at a record boundary, which
/// RocksDB takes for that file's end. This ends recovery at such a gap in the sequence numbers.
class WalGapFilter final : public rocksdb::WalFilter {
 public:
  const char* Name() const override { return "WalGapFilter"; }

  WalProcessingOption LogRecordFound(unsigned long long, const std::string&,
                                     const rocksdb::WriteBatch& batch, rocksdb::WriteBatch*,
                                     bool*) override {
    const auto sequence = wire::Reader(as_byte_view(batch.Data())).read<std::uint64_t>();
    if (sequence != next_sequence_.value_or(sequence)) {
      return WalProcessingOption::kStopReplay;
    }
    next_sequence_ = sequence + batch.Count();
    return WalProcessingOption::kContinueProcessing;
  }

 private:
  std::optional<std::uint64_t> next_sequence_;
};

// The queue's table files do not overlap, so a compaction only moves them out of level 0, in which
// DeleteFilesInRange would ignore them.
rocksdb::ColumnFamilyOptions make_queue_options() {
  rocksdb::ColumnFamilyOptions options;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = queue_write_buffer_size;
  options.max_write_buffer_number = queue_write_buffer_count;
  options.num_levels = 2;
  options.level0_file_num_compaction_trigger = 1;
  // The move may wait for a long compaction of the default family, which must not stall writes.
  options.level0_slowdown_writes_trigger = std::numeric_limits<int>::max();
  options.level0_stop_writes_trigger = std::numeric_limits<int>::max();
  return options;
}

// RocksDB 7.8's scans and compactions can skip a table file whose first block is damaged, and
// report no error (journal/recovery.md).
void verify_first_blocks(rocksdb::DB& instance) {
  std::vector<rocksdb::LiveFileMetaData> files;
  instance.GetLiveFilesMetaData(&files);
  for (const rocksdb::LiveFileMetaData& file : files) {
    rocksdb::SstFileReader reader(instance.GetOptions());
    check_status(reader.Open(file.db_path + file.name));
    const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator({}));
    iterator->SeekToFirst();
    check_status(iterator->status());
  }
}

}  // namespace

void check_status(const rocksdb::Status& status) {
  // RocksDB reports a missing CURRENT file as an invalid argument, and a damaged table footer as
  // an unsupported format.
  if (status.IsCorruption() || status.IsNotFound() || status.IsPathNotFound() ||
      status.IsInvalidArgument() || status.IsNotSupported()) {
    throw CorruptStoreError(status.ToString());
  }
  if (!status.ok()) {
    throw std::runtime_error(status.ToString());
  }
}

rocksdb::Options make_database_options(std::size_t cache_size, std::uint32_t thread_count) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = rocksdb::NewLRUCache(cache_size);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  // Most of the data is hashes.
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = static_cast<int>(thread_count) + 1;
  options.rate_limiter.reset(rocksdb::NewGenericRateLimiter(
      write_bytes_per_second_per_job * options.max_background_jobs, write_refill_period_us));
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, nullptr, "", deleted_bytes_per_second_per_job * options.max_background_jobs,
      /*delete_existing_trash=*/false, nullptr, deletion_backlog_ratio_max, deletion_chunk_size));
  options.max_write_buffer_number = write_buffer_count;
  options.max_total_wal_size = wal_size_max;
  // Steady write-back keeps a file's final sync from delaying etcd's on the same disk.
  options.bytes_per_sync = std::uint64_t{1} << 20;
  options.wal_bytes_per_sync = options.bytes_per_sync;
  options.allow_fallocate = false;
  options.track_and_verify_wals_in_manifest = true;
  options.info_log = std::make_shared<NullLogger>();
  return options;
}

std::unique_ptr<Database> open_database(const std::filesystem::path& directory,
                                        rocksdb::Options options) {
  auto database = std::make_unique<Database>();
  database->wal_filter = std::make_unique<WalGapFilter>();
  options.wal_filter = database->wal_filter.get();
  const bool should_compact = !std::exchange(options.disable_auto_compactions, true);
  rocksdb::ColumnFamilyOptions queue_options = make_queue_options();
  queue_options.disable_auto_compactions = true;
  rocksdb::DB* instance = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  check_status(rocksdb::DB::Open(
      options, directory,
      {{rocksdb::kDefaultColumnFamilyName, options}, {queue_family_name, queue_options}}, &families,
      &instance));
  // The instance has its own handle of the default family.
  delete families[0];
  database->instance.reset(instance);
  database->queue.reset(families[1]);
  verify_first_blocks(*instance);
  check_status(instance->EnableAutoCompaction({database->queue.get()}));
  if (should_compact) {
    check_status(instance->EnableAutoCompaction({instance->DefaultColumnFamily()}));
  }
  return database;
}

void put_position(rocksdb::WriteBatch& batch, const recovery::StorePosition& position) {
  check_status(batch.Put(position_key, position_format_version + position.SerializeAsString()));
}

recovery::StorePosition read_position(rocksdb::DB& database) {
  std::string value;
  check_status(database.Get({}, position_key, &value));
  recovery::StorePosition position;
  if (!value.starts_with(position_format_version) || !position.ParseFromString(value.substr(1))) {
    throw InputError(fmt::format("{}: the store's format version is not {:d}", database.GetName(),
                                 position_format_version));
  }
  return position;
}

}  // namespace cedarline::directory
