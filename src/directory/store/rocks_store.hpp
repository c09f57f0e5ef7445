#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>

#include <absl/container/flat_hash_map.h>

#include "directory/core/storage.hpp"
#include "directory/recovery/status.pb.h"
#include "directory/store/certification.pb.h"
#include "directory/store/state_digest.hpp"
#include "directory/store/store_media_error.hpp"

namespace rocksdb {
class WriteBatch;
}

namespace cedarline::directory {

struct Database;

/// The KeyValueStore of a replica process. Keys are not empty. A commit survives the death of the
/// process, and a power loss once sync_position has returned it. After an exception, reopen it.
class RocksStore final : public KeyValueStore {
 public:
  static constexpr std::size_t default_cache_size = std::size_t{8} << 20;

  /// Opens a store that StoreBuilder or write_checkpoint made. Throws UncertifiedStoreError if a
  /// commit that applied no log entry has changed a replicated key.
  explicit RocksStore(const std::filesystem::path& directory,
                      std::size_t cache_size = default_cache_size, std::uint32_t thread_count = 1);
  ~RocksStore() override;

  std::optional<Bytes> get_value(ByteView key) override;
  void put_value(ByteView key, ByteView value) override;
  void erase_value(ByteView key) override;
  void scan_prefix(ByteView prefix, const Visitor& visitor) override;
  void commit_revision(Revision revision) override;
  Revision get_revision() const override;

  /// Commits, and records that the state is a prefix of the log of the generation that `position`
  /// names. The revision stays.
  void set_generation(recovery::StorePosition position);

  /// Of the keys and values that all replicas share. Call it while no write is uncommitted.
  std::uint64_t get_digest() const { return digest_.table_sum + digest_.queue_sum; }
  const Certification& get_certification() const { return certification_; }
  /// Takes effect with the next commit.
  void set_certification(Certification certification) { certification_ = std::move(certification); }
  /// Commits that this store is a download of another replica's.
  void mark_as_copy();
  /// Commits, and lets the store open with the changes that were made without a log entry. Only for
  /// a change that each replica makes at the same revision.
  void accept_unlogged_changes();
  /// Calls verify_checksums, and compares the queue with the state digest, as its first scan does.
  bool verify_contents(const std::stop_token& stop_token = {});

  // Any thread may call these.

  recovery::StorePosition get_position() const;
  /// Returns a position that is durable, and deletes the files of the queue that it does not need.
  recovery::StorePosition sync_position();
  /// Runs each check of StoreVerifier. Returns false if it was stopped first.
  bool verify_checksums(const std::stop_token& stop_token = {}, std::int64_t bytes_per_second = 0);
  /// Makes a copy in `directory`, which is on the same file system, from hard links.
  void write_checkpoint(const std::filesystem::path& directory);

 private:
  void write_value(ByteView key, std::optional<Bytes> value);
  /// Returns the hash of each entry.
  std::deque<std::uint64_t> scan_queue(const Visitor& visitor) const;
  void load_queue_hashes(const Visitor& visitor);
  std::deque<std::uint64_t>& get_queue_hashes();
  std::optional<Bytes> read_committed_value(ByteView key) const;
  void update_table_sum();
  void commit_position(const recovery::StorePosition& position);

  std::unique_ptr<Database> database_;
  std::unique_ptr<rocksdb::WriteBatch> uncommitted_writes_;
  /// What get_value needs of them. A commit leaves it to concurrent readers, until the next write.
  absl::flat_hash_map<std::string, std::optional<Bytes>> recent_values_;
  bool are_recent_values_committed_ = false;
  std::string last_erased_queue_key_;
  StateDigest digest_;
  /// As in CommitRecord.
  std::uint64_t expected_digest_ = 0;
  std::uint64_t committed_digest_ = 0;
  Certification certification_;
  /// Of the queue's entries, so that erasing one reads nothing. The first scan loads them.
  std::deque<std::uint64_t> queue_hashes_;
  bool are_queue_hashes_loaded_ = false;
  std::atomic<std::uint64_t> synced_commit_number_ = 0;

  mutable std::mutex position_mutex_;
  recovery::StorePosition position_;
  std::uint64_t commit_number_ = 0;
  /// last_erased_queue_key_ as of position_.
  std::string committed_queue_bound_;
};

}  // namespace cedarline::directory
