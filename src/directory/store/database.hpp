// What RocksStore and StoreBuilder share.
#pragma once

#include <filesystem>
#include <memory>

#include <rocksdb/db.h>

#include "base/bytes.hpp"
#include "directory/recovery/status.pb.h"

namespace cedarline::directory {

inline rocksdb::Slice to_slice(ByteView bytes) { return as_string_view(bytes); }

/// Throws CorruptStoreError or std::runtime_error.
void check_status(const rocksdb::Status& status);

rocksdb::Options make_database_options(std::size_t cache_size, std::uint32_t thread_count);

std::unique_ptr<rocksdb::DB> open_database(const std::filesystem::path& directory,
                                           const rocksdb::Options& options);

void put_position(rocksdb::WriteBatch& batch, const recovery::StorePosition& position);
recovery::StorePosition read_position(rocksdb::DB& database);

}  // namespace cedarline::directory
