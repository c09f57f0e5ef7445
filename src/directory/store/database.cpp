#include "directory/store/database.hpp"

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/rate_limiter.h>
#include <rocksdb/table.h>

#include "base/result.hpp"
#include "directory/store/rocks_store.hpp"

namespace cedarline::directory {
namespace {

constexpr const char* position_key = "";
constexpr char position_format_version = 1;
constexpr double filter_bits_per_key = 10;
/// Replicas apply the same log, so they all compact at once, and no quorum hides a busy disk.
constexpr std::int64_t write_bytes_per_second_per_job = std::int64_t{24} << 20;
constexpr std::int64_t write_refill_period_us = 10'000;
/// Absorbs a burst while the paced flushes catch up.
constexpr int write_buffer_count = 4;

/// Debian's RocksDB has assertions, and its own logger fails one when it writes to a full disk for
/// the second time. Every error also reaches the caller as a status.
class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char*, va_list) override {}
};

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
  options.max_write_buffer_number = write_buffer_count;
  // Steady write-back keeps a file's final sync from delaying etcd's on the same disk.
  options.bytes_per_sync = std::uint64_t{1} << 20;
  options.wal_bytes_per_sync = options.bytes_per_sync;
  options.allow_fallocate = false;
  options.track_and_verify_wals_in_manifest = true;
  options.info_log = std::make_shared<NullLogger>();
  return options;
}

std::unique_ptr<rocksdb::DB> open_database(const std::filesystem::path& directory,
                                           const rocksdb::Options& options) {
  rocksdb::DB* database = nullptr;
  check_status(rocksdb::DB::Open(options, directory, &database));
  return std::unique_ptr<rocksdb::DB>(database);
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
