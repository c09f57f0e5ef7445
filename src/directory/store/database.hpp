// What RocksStore and StoreBuilder share.
#pragma once

#include <filesystem>
#include <memory>

#include <rocksdb/db.h>
#include <rocksdb/wal_filter.h>

#include "base/bytes.hpp"
#include "directory/core/storage.hpp"
#include "directory/recovery/status.pb.h"

namespace cedarline::directory {

inline rocksdb::Slice to_slice(ByteView bytes) { return as_string_view(bytes); }

/// Throws CorruptStoreError or std::runtime_error.
void check_status(const rocksdb::Status& status);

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

void put_position(rocksdb::WriteBatch& batch, const recovery::StorePosition& position);
recovery::StorePosition read_position(rocksdb::DB& database);

}  // namespace cedarline::directory
