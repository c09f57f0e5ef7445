#include "directory/store/database.hpp"

#include <utility>

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>

#include "directory/disk/media_error.hpp"
#include "directory/store/pacing_rate_limiter.hpp"
#include "directory/store/page_checksums.hpp"
#include "directory/store/table_footer.hpp"
#include "directory/store/wal_gap_filter.hpp"

namespace cedarline::directory {
namespace {

constexpr double filter_bits_per_key = 10;
/// Most reads are of keys that no memtable holds. This gives a login time about 10 bits.
constexpr double memtable_filter_size_ratio = 0.02;
/// Replicas apply the same log, so they all compact at once, and no quorum hides a busy disk.
constexpr std::int64_t write_bytes_per_second_per_job = std::int64_t{24} << 20;
constexpr Duration write_burst_duration = 10ms;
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
/// With a limit, RocksDB opens table files on demand.
constexpr int inspection_open_files_max = 32;

/// Debian's RocksDB has assertions, and its own logger fails one when it writes to a full disk for
/// the second time. Every error also reaches the caller as a status.
class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char*, va_list) override {}
};

rocksdb::BlockBasedTableOptions make_table_options() {
  rocksdb::BlockBasedTableOptions table_options;
  // RocksDB 9 defaults to 6, which a replica on Debian 12 could not read from a checkpoint.
  table_options.format_version = 5;
  return table_options;
}

void set_table_format(rocksdb::Options& options, std::shared_ptr<rocksdb::Cache> block_cache) {
  rocksdb::BlockBasedTableOptions table_options = make_table_options();
  table_options.no_block_cache = block_cache == nullptr;
  table_options.block_cache = std::move(block_cache);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.env = get_page_checksum_environment();
  options.verify_sst_unique_id_in_manifest = true;
}

// The queue's table files do not overlap, so a compaction only moves them out of level 0, in which
// DeleteFilesInRange would ignore them.
rocksdb::ColumnFamilyOptions make_queue_options() {
  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options()));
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

}  // namespace

void check_status(const rocksdb::Status& status) {
  if (status.IsIOError() && is_media_error(status.ToString())) {
    throw StoreMediaError(status.ToString());
  }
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
  rocksdb::Options options;
  set_table_format(options, rocksdb::NewLRUCache(cache_size));
  // Most of the data is hashes.
  options.compression = rocksdb::kNoCompression;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = memtable_filter_size_ratio;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = static_cast<int>(thread_count) + 1;
  options.rate_limiter = std::make_shared<PacingRateLimiter>(
      write_bytes_per_second_per_job * options.max_background_jobs, write_burst_duration,
      rocksdb::RateLimiter::Mode::kWritesOnly);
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
  database->wal_filter = std::make_unique<WalGapFilter>(
      options.create_if_missing ? 0 : inspect_files(directory).flushed_commit_number);
  options.wal_filter = database->wal_filter.get();
  rocksdb::DB* instance = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  check_status(rocksdb::DB::Open(
      options, directory,
      {{rocksdb::kDefaultColumnFamilyName, options}, {queue_family_name, make_queue_options()}},
      &families, &instance));
  // The instance has its own handle of the default family.
  delete families[0];
  database->instance.reset(instance);
  database->queue.reset(families[1]);
  return database;
}

rocksdb::Options make_inspection_options() {
  rocksdb::Options options;
  set_table_format(options, nullptr);
  options.max_open_files = inspection_open_files_max;
  options.max_file_opening_threads = 1;
  options.track_and_verify_wals_in_manifest = true;
  options.info_log = std::make_shared<NullLogger>();
  return options;
}

FileInspection inspect_files(const std::filesystem::path& directory) {
  check_table_footers(directory);
  WalGapFilter filter;
  rocksdb::Options options = make_inspection_options();
  options.wal_filter = &filter;
  rocksdb::DB* instance = nullptr;
  check_status(rocksdb::DB::OpenForReadOnly(options, directory, &instance));
  std::string value;
  check_status(std::unique_ptr<rocksdb::DB>(instance)->Get({}, commit_record_key, &value));
  const std::uint64_t flushed_commit_number = get_commit_number(value);
  return {flushed_commit_number, filter.get_recoverable_commit_number(flushed_commit_number)};
}

std::unique_ptr<rocksdb::Iterator> create_iterator(rocksdb::DB& instance,
                                                   rocksdb::ColumnFamilyHandle* family,
                                                   const rocksdb::Snapshot* snapshot) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.fill_cache = false;
  // The store has none. RocksDB 7.8.3's code for them drops the error from a table file's first
  // block, and the scan then omits the rest of that level (journal/decisions/store-integrity.md).
  options.ignore_range_deletions = true;
  return std::unique_ptr<rocksdb::Iterator>(instance.NewIterator(options, family));
}

CommitRecord read_commit_record(rocksdb::DB& instance, const rocksdb::Snapshot* snapshot) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  std::string value;
  check_status(instance.Get(options, commit_record_key, &value));
  return decode_commit_record(value);
}

}  // namespace cedarline::directory
