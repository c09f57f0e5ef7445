#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>

#include <absl/container/flat_hash_map.h>

#include "directory/core/corrupt_store_error.hpp"
#include "directory/core/storage.hpp"
#include "directory/recovery/status.pb.h"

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

  /// Opens a store that StoreBuilder or write_checkpoint made.
  explicit RocksStore(const std::filesystem::path& directory,
                      std::size_t cache_size = default_cache_size, std::uint32_t thread_count = 1);
  ~RocksStore() override;

  std::optional<Bytes> get_value(ByteView key) override;
  void put_value(ByteView key, ByteView value) override;
  void erase_value(ByteView key) override;
  void scan_prefix(ByteView prefix, const Visitor& visitor) override;
  void commit_revision(Revision revision) override;
  Revision get_revision() const override;

  /// Commits, and records that the state is a prefix of this generation's log.
  void set_generation(std::uint64_t generation_id);

  // Any thread may call these.

  recovery::StorePosition get_position() const;
  /// Returns a position that is durable, and deletes the files of the queue that it does not need.
  recovery::StorePosition sync_position();
  /// Reads every block. Returns false if it was stopped first.
  bool verify_checksums(const std::stop_token& stop_token = {});
  /// Makes a copy in `directory`, which is on the same file system, from hard links.
  void write_checkpoint(const std::filesystem::path& directory);

 private:
  void write_value(ByteView key, std::optional<Bytes> value);
  void scan_queue(const Visitor& visitor);
  void commit_position(const recovery::StorePosition& position);

  std::unique_ptr<Database> database_;
  std::unique_ptr<rocksdb::WriteBatch> uncommitted_writes_;
  /// What get_value needs of them. A commit leaves it to concurrent readers, until the next write.
  absl::flat_hash_map<std::string, std::optional<Bytes>> recent_values_;
  bool are_recent_values_committed_ = false;
  std::string last_erased_queue_key_;

  mutable std::mutex position_mutex_;
  recovery::StorePosition position_;
  /// last_erased_queue_key_ as of position_.
  std::string committed_queue_bound_;
};

}  // namespace cedarline::directory
