// What RocksStore, StoreBuilder and StoreVerifier share.
#pragma once

#include <filesystem>
#include <memory>

#include <rocksdb/db.h>
#include <rocksdb/wal_filter.h>

#include "base/bytes.hpp"
#include "directory/core/storage.hpp"
#include "directory/store/commit_record.hpp"
#include "directory/store/store_media_error.hpp"

namespace cedarline::directory {

inline rocksdb::Slice to_slice(ByteView bytes) { return as_string_view(bytes); }

/// Throws StoreMediaError, CorruptStoreError or std::runtime_error.
void check_status(const rocksdb::Status& status);

inline constexpr const char* commit_record_key = "";

/// In the default family, this key holds the last erased key of the queue, which saves tombstones.
/// In the queue, it is an initial entry that counts as erased.
inline constexpr std::array queue_bound_key{queue_key_prefix};

/// Has two column families: the queue (see queue_key_prefix), and the default one.
/// Each member outlives those below it.
struct Database {
  std::unique_ptr<rocksdb::WalFilter> wal_filter;
  std::unique_ptr<rocksdb::DB> instance;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> queue;
};

rocksdb::Options make_database_options(std::size_t cache_size, std::uint32_t thread_count);

std::unique_ptr<Database> open_database(const std::filesystem::path& directory,
                                        rocksdb::Options options);

/// For reading a store's files a second time: no block comes from a cache.
rocksdb::Options make_inspection_options();

struct FileInspection {
  /// The last commit in the default family's table files.
  std::uint64_t flushed_commit_number = 0;
  /// The last commit after a replay of the WAL.
  std::uint64_t recoverable_commit_number = 0;
};

/// Changes no file, so the store may be open.
FileInspection inspect_files(const std::filesystem::path& directory);

std::unique_ptr<rocksdb::Iterator> create_iterator(rocksdb::DB& instance,
                                                   rocksdb::ColumnFamilyHandle* family,
                                                   const rocksdb::Snapshot* snapshot = nullptr);

CommitRecord read_commit_record(rocksdb::DB& instance, const rocksdb::Snapshot* snapshot = nullptr);

}  // namespace cedarline::directory
