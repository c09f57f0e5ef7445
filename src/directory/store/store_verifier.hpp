#pragma once

#include <stop_token>

#include <rocksdb/rate_limiter.h>

#include "directory/store/database.hpp"

namespace cedarline::directory {

/// Reads a whole store, which may be written meanwhile. Each method throws CorruptStoreError, and
/// returns early if a stop is requested.
class StoreVerifier {
 public:
  /// With a `bytes_per_second` other than 0, reads are paced, and table files are read past the
  /// page cache, which would hide a damaged sector.
  explicit StoreVerifier(rocksdb::DB& instance, std::stop_token stop_token = {},
                         std::int64_t bytes_per_second = 0);

  /// Verifies that a restart would recover `synced_commit_number` from CURRENT, MANIFEST and WAL.
  void verify_recovery(std::uint64_t synced_commit_number) const;
  /// Verifies the checksum of each block.
  void verify_table_files() const;
  /// Compares the default column family with its stored digest.
  void verify_table_sum() const;

  /// Computes StateDigest::table_sum at `snapshot`, which may be null if nothing writes.
  std::uint64_t compute_table_sum(const rocksdb::Snapshot* snapshot = nullptr) const;

 private:
  std::vector<rocksdb::LiveFileMetaData> list_table_files() const;

  rocksdb::DB& instance_;
  std::stop_token stop_token_;
  /// Null without a limit.
  std::shared_ptr<rocksdb::RateLimiter> rate_limiter_;
};

}  // namespace cedarline::directory
